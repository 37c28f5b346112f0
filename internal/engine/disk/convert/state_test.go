package convert

import (
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync"
	"testing"

	"instep/internal/selftest/known"
	"instep/runtime/schema"
	"instep/runtime/wire"
)

func designOf(migrations []schema.Migration, vars ...schema.Var) *schema.Schema {
	return &schema.Schema{Nodes: make([]schema.Node, 1), Roles: []schema.Role{{Vars: vars}}, Migrations: migrations}
}

func storedAs(s *schema.Schema, state string) Stored {
	return storedIn(s, len(state), func() io.Reader { return strings.NewReader(state) })
}

func storedIn(s *schema.Schema, size int, source func() io.Reader) Stored {
	open := func() *wire.Reader { return new(wire.NewStream(source(), size)) }
	return Stored{s, open(), func(read func(*wire.Reader) error) error { return read(open()) }}
}

var (
	textType  = &schema.Type{Kind: schema.Bytes}
	intType   = &schema.Type{Kind: schema.Int}
	tableVar  = schema.Var{Name: "data", Durable: true, Type: &schema.Type{Kind: schema.Func, Key: textType, Elem: textType}}
	numberVar = schema.Var{Name: "n", Durable: true, Type: intType}
)

func tableOf(keys int) string {
	table := wire.AppendUint(nil, uint64(keys))
	for i := range keys {
		table = wire.AppendString(wire.AppendString(table, fmt.Sprint(i)), strings.Repeat("v", 1000))
	}
	return string(table)
}

func liveBytes() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// peak is the most live memory that has been seen.
type peak struct {
	sync.Mutex
	bytes int
}

func (p *peak) sample() {
	p.Lock()
	defer p.Unlock()
	p.bytes = max(p.bytes, liveBytes())
}

// sampled is a stored state that takes a sample as each MiB of it is read.
type sampled struct {
	*strings.Reader
	most *peak
}

func (s sampled) Read(into []byte) (int, error) {
	before := s.Len()
	n, err := s.Reader.Read(into)
	if before>>20 != s.Len()>>20 {
		s.most.sample()
	}
	return n, err
}

// The store takes writes until its data fills three quarters of its host's budget, so a third as much again is all the room there is.
// That holds in every pass over the stored state.
func TestAConversionFitsInTheRoomThatTheStoreLeaves(t *testing.T) {
	text := string(wire.AppendString(nil, strings.Repeat("v", 16<<20)))
	seven := string(wire.AppendInt(nil, 7))
	fields := []schema.Migration{{Name: "more", Fields: schema.Fields{"f": {byte(schema.TagTrue)}}}}
	for name, c := range map[string]struct {
		of          *schema.Type
		data, first string
	}{
		"a table":        {tableVar.Type, tableOf(16 << 10), "\x00"},
		"a string":       {textType, text, "\x00"},
		"a boxed string": {boxedType, string([]byte{byte(schema.TagString)}) + text, string([]byte{byte(schema.TagTrue)})},
	} {
		large := schema.Var{Name: "data", Durable: true, Type: c.of}
		designs := []*schema.Schema{designOf(nil, large, numberVar), designOf(fields, numberVar, large)}
		states := []string{c.data + seven, seven + c.data}
		initials := []string{c.first + "\x00", "\x00" + c.first}
		for from, state := range states {
			to := 1 - from
			var most peak
			before := liveBytes()
			stored := storedIn(designs[from], len(state), func() io.Reader { return sampled{strings.NewReader(state), &most} })
			err := transfer{from: designs[from], to: designs[to]}.load(stored, initials[to], func(in *wire.Reader) error {
				for rest := states[to]; rest != ""; {
					size := min(len(rest), 1<<20)
					if in.Left() != len(rest) || in.Take(size) != rest[:size] {
						return errors.New("the state has changed")
					}
					rest = rest[size:]
					most.sample()
				}
				return nil
			})
			if taken := most.bytes - before; err != nil || taken > len(c.data)/3 {
				t.Errorf("converting %s of %d MiB took %d MiB more; error: %v", name, len(c.data)>>20, taken>>20, err)
			}
		}
		runtime.KeepAlive(states) // freeing an input would hide as much
		runtime.KeepAlive(c.data)
	}
}

func TestALargeVariableIsConvertedAsASmallOneIs(t *testing.T) {
	record := func(names ...string) *schema.Type {
		var shape []schema.Field
		for _, name := range names {
			shape = append(shape, schema.Field{Name: name, Type: intType})
		}
		return &schema.Type{Kind: schema.Record, Shapes: [][]schema.Field{shape}}
	}
	holding := func(kind schema.Kind, elem *schema.Type) schema.Var {
		return schema.Var{Name: "data", Durable: true, Type: &schema.Type{Kind: kind, Elem: elem}}
	}
	const items = 400_000
	state := wire.AppendUint(nil, items)
	for i := range items {
		state = wire.AppendInt(state, int64(i))
	}
	adds := []schema.Migration{{Name: "more", Fields: schema.Fields{"b": {byte(schema.TagInt), 2}}}}
	for _, kind := range []schema.Kind{schema.Seq, schema.Set} {
		from := designOf(nil, holding(kind, record("a")))
		for _, to := range []*schema.Schema{
			designOf(adds, holding(kind, record("a", "b"))),
			designOf(nil, holding(kind, boxedType)),
			designOf(nil, holding(kind, record("c"))),
			designOf([]schema.Migration{{Name: "less", Drops: []string{"data"}}}, numberVar),
			designOf(nil, numberVar),
		} {
			change := transfer{from: from, to: to}
			want, wantErr := change.state(string(state), "\x00")
			var got string
			err := change.load(storedAs(from, string(state)), "\x00", func(in *wire.Reader) error {
				got = in.Take(in.Left())
				return nil
			})
			if got != want || fmt.Sprint(err) != fmt.Sprint(wantErr) {
				t.Errorf("%d bytes and the error %v, in place of %d and %v", len(got), err, len(want), wantErr)
			}
		}
	}
}

func TestAReadErrorEndsAConversion(t *testing.T) {
	design := designOf(nil, tableVar)
	for failing := range 3 {
		s := storedAs(design, tableOf(2<<10))
		again, passes := s.Again, 0
		s.Again = func(read func(*wire.Reader) error) error {
			if passes++; passes > failing {
				return io.ErrUnexpectedEOF
			}
			return again(read)
		}
		err := transfer{from: design, to: design}.load(s, "\x00", func(in *wire.Reader) error {
			in.Rest()
			return nil
		})
		if !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("an error in pass %d gives %v", failing, err)
		}
	}
}

// state converts a state that is held whole.
func (t transfer) state(state, initial string) (string, error) {
	stored, err := split(varsOf(t.from, t.index), state)
	if err != nil {
		return "", err
	}
	fresh, err := t.variables(stored, initial)
	if err != nil {
		return "", err
	}
	var converted strings.Builder
	err = writeAll(&converted, fresh)
	return converted.String(), err
}

// emptying is a rule that gives an empty function, whatever it reads.
type emptying struct {
	Versions
	read *int
}

func (e emptying) Rule(_ *schema.Schema, _ int, read string) (string, error) {
	*e.read = len(read)
	return string([]byte{byte(schema.TagFunc), 0}), nil
}

func TestARuleReadsALargeVariableWithinTheBudget(t *testing.T) {
	table := tableOf(4 << 10)
	from := designOf(nil, tableVar)
	to := designOf([]schema.Migration{{Name: "anew", Forward: []schema.Rule{{Var: "data", Reads: []string{"data"}}}}}, tableVar)
	var read int
	err := transfer{from: from, to: to, versions: emptying{read: &read}}.load(storedAs(from, table), "\x00", func(in *wire.Reader) error {
		in.Rest()
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	var wrong error
	if read > len(table)/3 {
		wrong = fmt.Errorf("the rule got all %d MiB at once", read>>20)
	}
	known.Issue(t, "a-rule-reads-a-large-variable-whole", wrong)
}
