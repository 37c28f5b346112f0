package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"instep/internal/trace/feed"
	"instep/internal/trace/verify"
)

type logCmd struct {
	recordingFlags
	Node  int     `required:"" placeholder:"N" help:"The node, as status numbers it."`
	From  int64   `default:"1" help:"The first event."`
	To    int64   `placeholder:"N" help:"The last event. The default is the end of the log."`
	At    int64   `placeholder:"EVENT" help:"Only this event."`
	Clock *uint64 `placeholder:"N" help:"Read the log that the node had at this clock, such as first_bad.clock of verify --json; 0 is its last log."`
	Eval  string  `placeholder:"EXPR" help:"Add the value of a TLA+ expression on the node's variables after each event."`
}

func (c *logCmd) Run(ctx context.Context, out *Output) error {
	q := verify.Query{Node: c.Node, From: c.From, To: c.To, Expr: c.Eval, Redact: c.Redact, RequiresVersion: c.Design == ""}
	if c.At != 0 {
		q.From = c.At
		q.To = c.At
	}
	if q.From < 1 || q.To != 0 && q.To < q.From {
		return errors.New("events count from 1, and the last cannot come before the first")
	}
	design, err := c.open(ctx)
	if err != nil {
		return err
	}
	node, err := c.cluster.Node(c.Node)
	if err != nil {
		return err
	}
	recording := c.recordingOf(node.Group)
	if q.Clock, err = c.chooseLog(&recording, node.Host, q); err != nil {
		return err
	}
	buffered := bufio.NewWriter(out.Stdout)
	events := []verify.Event{}
	lines := json.NewEncoder(buffered)
	shown := 0
	lines.SetEscapeHTML(false)
	failure, err := verify.Events(ctx, design, recording, q, func(e verify.Event) error {
		shown++
		if !out.JSON {
			return lines.Encode(e)
		} else if shown > maxListed {
			return errors.New("too many events for one JSON object: give a range, or leave out --json to get a line for each")
		}
		events = append(events, e)
		return nil
	})
	if err == nil && failure == nil && shown == 0 {
		err = errors.New("the node's log has no such event")
	} else if err == nil && out.JSON {
		err = lines.Encode(listing{events, failure})
	}
	err = errors.Join(err, buffered.Flush())
	if err != nil || failure == nil {
		return err
	}
	out.Progress("%v", failure)
	return Violation
}

// chooseLog gives the query's Clock. Numbers begin again on each disk, so those alone may not say which events are meant.
func (c *logCmd) chooseLog(recording *feed.Recording, host int, q verify.Query) (uint64, error) {
	if c.Clock != nil {
		return *c.Clock, nil
	}
	ends, err := recording.EarlierLogs(host)
	if len(ends) > 0 && (q.From > 1 || q.To != 0) {
		err = fmt.Errorf("node %d has had several logs, each with its own numbers: give --clock with first_bad.clock of `instep verify --json`, "+
			"with one of %v for an earlier log, or with 0 for the last", c.Node, ends)
	}
	return 0, err
}

// maxListed bounds the events that log holds in memory for --json.
const maxListed = 100_000

// listing is the result of log with --json.
type listing struct {
	Events   []verify.Event  `json:"events"`
	FirstBad *verify.Failure `json:"first_bad"`
}
