package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"instep/gateway/redis"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/ops/resp"
	"instep/runtime/declare"
)

// Options says which cluster to work on, and how.
type Options struct {
	Cluster *deploy.Cluster
	// Port counts the design's ports for clients, from 0, up to the one that declares the backup.
	Port int
	// Holds says that the design can fix one moment for all groups.
	Holds bool
	// Audits asks a backup to list its flaws.
	Audits bool
	// Migrations asks the hosts which migrations have rewritten their data. It gives nil if that is not known, and fails if they differ.
	Migrations func(context.Context) ([]string, error)
	// Stated is the migrations that a file's data has been through, by the operator's word. It is nil without that.
	Stated []string
	// Abilities says what the cluster's design can take, and Tables gives the shape of each table that it has or had.
	// Declared names those that it has. They are nil if that is not known.
	Abilities *Abilities
	Tables    map[string]string
	Declared  []string
	// TablesNow asks the hosts for those two anew. A backup uses it in their place, unless it is nil.
	TablesNow func(context.Context) (tables map[string]string, declared []string, err error)
	// StatedTables gives the shapes of a file's rows, and StatedDeclared the tables of its design, by the operator's word.
	StatedTables   map[string]string
	StatedDeclared []string
	// ClaimsTime says that the hosts take a time with a claim. UndatedMessages says that a group would run a file's messages in 1970.
	ClaimsTime, UndatedMessages bool
	// InUpgrade says that some replicas may know less than Abilities says.
	InUpgrade bool
	// HasChanged asks the hosts whether an upgrade has gone further since all this was told. It may be nil.
	HasChanged func(context.Context) (bool, error)
	// HasUpgradeBegun asks them whether one is under way, even if it has changed none of them yet. It may be nil.
	HasUpgradeBegun func(context.Context) (bool, error)
	// KeepTables makes the cluster remember further shapes. It fails during an upgrade.
	KeepTables func(map[string]string) error
	// Patience is how long a group may go without answering.
	Patience time.Duration
	// Progress shows a line.
	Progress func(format string, args ...any)

	restores bool // connections log in for a restore's steps
}

// Result is what a backup or a restore did.
type Result struct {
	Keys  int64 `json:"keys"`
	Bytes int64 `json:"bytes"` // of the file
	// Messages counts those that were under way between groups.
	Messages int64 `json:"messages,omitempty"`
	// Unsettled says that messages were still under way when a restore had waited for them as long as it may.
	Unsettled bool `json:"unsettled,omitempty"`
	// Strays counts a backup's keys that lay in a group which does not own their slot, and Stray is one of them.
	Strays int64  `json:"strays,omitempty"`
	Stray  string `json:"stray,omitempty"`
	// Unfit is why a restore would refuse a backup, if it would. Such a file replaces no other, and File is its name.
	Unfit string `json:"unfit,omitempty"`
	File  string `json:"file,omitempty"`
	// Flaws is what an audit has found.
	Flaws []Flaw `json:"flaws,omitempty"`
}

// errFull says that a group had no room for a write.
var errFull = errors.New("the memory or the disk of one of its hosts is full\n" +
	"    hint: that host's log says which. Raise the budget with --memory or --disk of \"instep up\", or with " +
	"memory_mib or disk_mib, and run \"instep restart\"; or restore into more machines")

// notEnabled begins the reply of a group that waits to hear that all its nodes know a command: at its founding, or in an upgrade.
const notEnabled = "ERR command is not enabled"

// ErrUnavailable says that a group could not be served in time. Another try may succeed.
var ErrUnavailable = errors.New("it did not take a request in time")

const (
	// attemptTimeout is how long a node has before the next is tried. One that is not stopped answers in much less.
	attemptTimeout = 5 * time.Second
	retryPause     = 50 * time.Millisecond
)

// group is a connection to whichever node leads a group.
type group struct {
	*Options
	id    int
	node  int    // the index of the one to ask
	first string // the cursor of its first page
	conn  net.Conn
	in    *bufio.Reader
	// probe is a small write that changes nothing, or nil. A node records even the requests that it refuses,
	// so one that is full is sent only this until it has room.
	probe []byte

	firstPage *resp.Reply // if it has been read ahead
	cutOn     net.Conn    // the connection on which it took a cut, if it did
	silent    []net.Conn  // those that have timed out since. A leader that is only slow would end the cut if they closed.

	transit *transit // that of all groups
	strays  int64    // keys of other groups in its pages
	stray   string   // the last of those
}

func (o *Options) groups() []*group {
	groups := make([]*group, o.Cluster.Groups)
	t := &transit{ran: map[way]int64{}}
	for id := range groups {
		groups[id] = &group{Options: o, id: id, first: "0", transit: t}
	}
	return groups
}

// each works on up to limit groups at a time, until one fails.
func each(ctx context.Context, groups []*group, limit int, work func(context.Context, *group) error) error {
	all, ctx := errgroup.WithContext(ctx)
	all.SetLimit(limit)
	for _, g := range groups {
		all.Go(func() error {
			if err := work(ctx, g); err != nil {
				return fmt.Errorf("group %d: %w", g.id, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// rejection is an error reply that another try would get too.
type rejection string

func (r rejection) Error() string { return strings.TrimPrefix(string(r), "ERR ") }

// ask is send for one command.
func (g *group) ask(ctx context.Context, words ...string) (resp.Reply, error) {
	return g.send(ctx, resp.AppendCommand(nil, words), 1)
}

// send repeats a pipeline of commands until a leader has answered them all, and gives the last reply. Each must be harmless to repeat.
func (g *group) send(ctx context.Context, commands []byte, count int) (resp.Reply, error) {
	deadline := time.Now().Add(g.Patience)
	wasFull := false
	for try := 0; ctx.Err() == nil; try++ {
		var reply resp.Reply
		var err error
		if wasFull && g.probe != nil {
			_, err = g.attempt(ctx, g.probe, 1)
		}
		if err == nil {
			reply, err = g.attempt(ctx, commands, count)
		}
		if err == nil {
			return reply, nil
		}
		g.close()
		text, isReply := errors.AsType[rejection](err)
		refusal, addr := resp.Classify(string(text))
		isFull := strings.HasPrefix(string(text), "OOM")
		isEarly := strings.HasPrefix(string(text), notEnabled)
		wasFull = wasFull || isFull
		switch isLate := time.Now().After(deadline); {
		case isReply && refusal == resp.Rejected && !isEarly:
			return reply, err
		case isLate && wasFull:
			return reply, fmt.Errorf("%w: %w", ErrUnavailable, errFull)
		case isLate:
			return reply, fmt.Errorf("%w: %s", ErrUnavailable, err.Error())
		case !isFull && !isEarly:
			g.turnTo(addr)
		}
		if try > 0 {
			_ = machine.Sleep(ctx, retryPause) // the loop's condition has its error
		}
	}
	return resp.Reply{}, ctx.Err()
}

// turnTo chooses the node that a redirect names, or else the next.
func (g *group) turnTo(addr string) {
	nodes := g.Cluster.Group(g.id)
	named := slices.IndexFunc(nodes, func(n deploy.Node) bool { return g.Cluster.AnnouncedAddr(n, g.Port) == addr })
	g.node = (g.node + 1) % len(nodes)
	if named >= 0 {
		g.node = named
	}
}

func (g *group) attempt(ctx context.Context, commands []byte, count int) (reply resp.Reply, err error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	if g.conn == nil {
		if err := g.connect(ctx); err != nil {
			return reply, err
		}
	}
	reply, err = g.exchange(ctx, commands, count)
	if g.cutOn != nil && errors.Is(err, os.ErrDeadlineExceeded) {
		g.silent, g.conn = append(g.silent, g.conn), nil
	}
	return reply, err
}

// connect logs in at the node to ask, and makes sure that it is that node.
func (g *group) connect(ctx context.Context) (err error) {
	node := g.Cluster.Group(g.id)[g.node]
	g.conn, err = g.Cluster.DialClient(ctx, node.ClientAddr(g.Port))
	if err != nil {
		return err
	}
	g.in = bufio.NewReaderSize(g.conn, 64<<10)
	say := func(words ...string) (resp.Reply, error) { return g.exchange(ctx, resp.AppendCommand(nil, words), 1) }
	// A machine that has missed a rotation takes only the last password.
	for _, password := range g.Cluster.Logins() {
		_, err = say("AUTH", password)
		if _, refused := errors.AsType[rejection](err); !refused {
			break
		}
	}
	if err != nil {
		return err
	}
	// A machine that has left the cluster may now serve another, at the same address and with the same password.
	if name, err := say("CLUSTER", "MYID"); err != nil {
		return err
	} else if content(name) != redis.NodeName(g.Cluster, node.ID) {
		return fmt.Errorf("what answers at %s is not node %d of this cluster", node.ClientAddr(g.Port), node.ID)
	}
	if !g.restores {
		return nil
	}
	// A host of an earlier release knows no such user, and needs none. Any other then refuses the claim.
	_, err = say("AUTH", deploy.RestoreUser, g.Cluster.RestorePassword())
	if _, refused := errors.AsType[rejection](err); refused {
		return nil
	}
	return err
}

func (g *group) exchange(ctx context.Context, commands []byte, count int) (reply resp.Reply, err error) {
	conn := g.conn
	stop := context.AfterFunc(ctx, func() { _ = conn.SetDeadline(time.Now()) })
	defer stop()
	if _, err := conn.Write(commands); err != nil {
		return reply, err
	}
	for range count {
		reply, err = resp.ReadReply(g.in)
		if err != nil {
			return reply, err
		} else if text, failed := strings.CutPrefix(reply.Text, "-"); failed {
			return reply, rejection(text)
		}
	}
	return reply, nil
}

func (g *group) close() {
	if g.conn != nil {
		_ = g.conn.Close()
		g.conn = nil
	}
}

// leave closes all its connections.
func (g *group) leave() {
	g.close()
	for _, conn := range g.silent {
		_ = conn.Close()
	}
	g.cutOn, g.silent = nil, nil
}

func closeAll(groups []*group) {
	for _, g := range groups {
		g.leave()
	}
}

// state is a group's reply to declare.Backup.State.
type state struct {
	keys, mark int64
	time       int64 // in Unix milliseconds, or 0
	run        string
	loading    bool
}

// atOnce is how many groups are asked a small question at a time.
const atOnce = 256

func statesOf(ctx context.Context, groups []*group) ([]state, error) {
	states := make([]state, len(groups))
	return states, each(ctx, groups, atOnce, func(ctx context.Context, g *group) error {
		reply, err := g.ask(ctx, declare.StateCommand)
		if err != nil {
			return err
		} else if len(reply.Items) != 4 && len(reply.Items) != 5 {
			return fmt.Errorf("the design's state is %.100s, and not an array of four or five", reply)
		}
		keys, badKeys := number(reply.Items[0])
		mark, badMark := number(reply.Items[1])
		states[g.id] = state{keys: keys, mark: mark, run: content(reply.Items[2]), loading: content(reply.Items[3]) == "loading"}
		if len(reply.Items) == 5 {
			states[g.id].time, err = number(reply.Items[4])
		}
		return errors.Join(badKeys, badMark, err)
	})
}

// content is a reply without the mark of its type.
func content(r resp.Reply) string { return r.Text[1:] }

func number(r resp.Reply) (int64, error) {
	n, err := strconv.ParseInt(content(r), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("the design answered %.100s in place of a number", r)
	}
	return n, nil
}
