package convert

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"instep/runtime/node"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

// This file converts a large variable on its way from the checkpoint into the node, so that only the node holds it.
// A stream must know its size, so the variable is converted twice. The first time finds any error.

const (
	// mostHeld is the size above which a variable is not held in memory, unless a migration needs it whole.
	mostHeld = 1 << 20
	// chunk is how many bytes are passed on at a time.
	chunk = 32 << 10
)

// Source has a function read a stored state from its start.
type Source func(read func(*wire.Reader) error) error

// Stored is a node's state as another design has written it.
type Stored struct {
	Schema *schema.Schema
	State  *wire.Reader
	Again  Source
}

// Load re-encodes the state of node index for the design d, and has load read it. Durable variables are
// migrated, and then matched by name. The others, and new ones, get their initial values.
// It fails if that would lose data which no migration gives up.
func Load(s Stored, d *node.Design, index int, versions Versions, load func(*wire.Reader) error) error {
	t, initial, err := begin(s.Schema, d, index, versions)
	if err != nil {
		return err
	}
	return t.load(s, initial, load)
}

func (t transfer) load(s Stored, initial string, load func(*wire.Reader) error) error {
	stored, err := t.survey(s)
	if err != nil {
		return err
	}
	fresh, err := t.variables(stored, initial)
	if err != nil {
		return err
	}
	size := 0
	for _, v := range fresh {
		size += len(v.encoded) + v.flow.size
	}
	from, to := io.Pipe()
	var writer errgroup.Group
	writer.Go(func() error {
		err := writeAll(to, fresh)
		to.CloseWithError(err)
		return err
	})
	state := wire.NewStream(from, size)
	err = load(&state)
	from.CloseWithError(errUnread)
	if cause := writer.Wait(); !errors.Is(cause, errUnread) {
		return cmp.Or(cause, err)
	}
	return cmp.Or(err, errUnread)
}

var errUnread = errors.New("its state was not read to the end")

func writeAll(w io.Writer, vars []variable) error {
	for _, v := range vars {
		var err error
		if v.flow.write != nil {
			err = v.flow.write(w)
		} else if v.encoded != "" {
			_, err = io.Copy(w, strings.NewReader(v.encoded))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// flow is a converted variable that is not in memory. The zero value is none.
type flow struct {
	size  int
	write func(io.Writer) error
}

// survey cuts a stored state into its variables, and leaves the large ones where they are.
func (t transfer) survey(s Stored) ([]variable, error) {
	vars := varsOf(t.from, t.index)
	total := s.State.Left()
	if total <= mostHeld {
		return split(vars, s.State.Rest())
	}
	offsets := []int{0}
	for _, v := range vars {
		v.Type.Skip(s.State)
		offsets = append(offsets, total-s.State.Left())
	}
	if s.State.Bad() || s.State.Left() > 0 {
		return nil, errMisfit
	}
	stored := make([]variable, len(vars))
	return stored, s.Again(func(in *wire.Reader) error {
		for i, v := range vars {
			stored[i].Var = v
			size := offsets[i+1] - offsets[i]
			if v.Durable && (size <= mostHeld || t.needsWhole(v) || t.isRenumbered(v)) {
				stored[i].encoded = in.Take(size)
				continue
			}
			in.Skip(size)
			stored[i].source = func(read func(*wire.Reader) error) error {
				return s.Again(func(in *wire.Reader) error {
					in.Skip(offsets[i])
					return read(in)
				})
			}
		}
		return nil
	})
}

// needsWhole reports whether a rule reads a variable, or the way back must compare it to see that nothing is lost.
func (t transfer) needsWhole(v schema.Var) bool {
	shared := min(len(t.from.Migrations), len(t.to.Migrations))
	isBack := t.from.IsAfter(t.to)
	target := varsOf(t.to, t.index)
	i := slices.IndexFunc(target, func(o schema.Var) bool { return o.Durable && o.Name == v.Name })
	uses := func(r schema.Rule) bool { return slices.Contains(r.Reads, v.Name) || isBack && r.Var == v.Name }
	return isBack && i < 0 || slices.ContainsFunc(slices.Concat(t.from.Migrations[shared:], t.to.Migrations[shared:]), func(m schema.Migration) bool {
		return slices.ContainsFunc(m.Forward, uses) || isBack && slices.ContainsFunc(m.Back, uses) ||
			isBack && len(m.Fields) > 0 && (v.Type.HasRecords() || target[i].Type.HasRecords())
	})
}

// flowOf converts a variable that is not in memory, and gives the means to do so again.
func (c *converter) flowOf(v variable, to *schema.Type) (flow, error) {
	write := func(w io.Writer) error {
		return v.source(func(in *wire.Reader) error {
			own := converter{from: c.from, to: c.to, fields: c.fields, route: c.route, in: *in, sink: w}
			own.value(v.Type, to)
			own.flush(0)
			if own.in.Bad() {
				own.fail("a value is malformed")
			}
			return own.err
		})
	}
	var size counter
	err := write(&size)
	return flow{int(size), write}, err
}

// flush passes on what has been written, if that is more than some bytes and no keySet will look at it again.
func (c *converter) flush(above int) {
	if c.sink == nil || len(c.out) <= above || c.watching > 0 || c.in.Bad() {
		return
	}
	if _, err := c.sink.Write(c.out); err != nil {
		c.fail("%w", err)
	}
	c.out = c.out[:0]
}

// counter counts the bytes that are written to it.
type counter int

func (c *counter) Write(p []byte) (int, error) {
	*c += counter(len(p))
	return len(p), nil
}
