package verify

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"math"
	"runtime"
	"slices"
	"strings"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("page").Parse(pageSource))

// The diagram's sizes are in pixels.
const (
	laneWidth = 200
	rowHeight = 22
	margin    = 48
	// sourceLines is how many lines of the design are shown on each side of the failing one.
	sourceLines = 6
)

// page is what the template shows.
type page struct {
	*Result
	Source        []sourceLine
	Width, Height int
	Lanes         []lane
	Dots          []dot
	Arrows        []arrow
}

type sourceLine struct {
	Number int
	Text   string
	Bad    bool
}

type lane struct{ Node, X int }

type dot struct {
	Event
	X, Y      int
	ID, Label string
	Bad       bool
}

type arrow struct {
	From, To *dot
	Early    bool
}

// WritePage writes a result as one HTML page that needs no other file and runs no script.
func WritePage(ctx context.Context, w io.Writer, d *Design, recording Recording, result *Result, redact bool) error {
	p := &page{Result: result}
	if f := result.FirstBad; f != nil && f.Layer != LayerLog {
		p.quote(d, f)
		p.draw(f, neighbourhood(ctx, d, recording, f, redact))
	}
	return pageTemplate.Execute(w, p)
}

func (p *page) quote(d *Design, f *Failure) {
	for _, source := range d.loaded.Design.Sources {
		if source.Name != f.File {
			continue
		}
		for i, text := range strings.Split(source.Text, "\n") {
			if n := i + 1; f.Line-sourceLines <= n && n <= f.Line+sourceLines {
				p.Source = append(p.Source, sourceLine{n, text, n == f.Line})
			}
		}
	}
}

// neighbourhood is the failure's trail and the last events of its group's other
// nodes up to then, in a causal order. A log that cannot be read adds nothing.
func neighbourhood(ctx context.Context, d *Design, recording Recording, f *Failure, redact bool) []Event {
	lanes := make([][]Event, recording.Replicas)
	parallel(runtime.GOMAXPROCS(0), len(lanes), func(_, i int) {
		q := Query{Node: f.Group*recording.Replicas + i, From: math.MaxInt64, Redact: redact, Limit: brief, clock: f.Clock, until: f.Clock}
		if q.Node == f.Node {
			q.To = f.Event
		} else if n, err := trace(ctx, d, recording, q, nil); err == nil {
			q.To = n.events
		}
		if q.until = 0; q.To > 0 {
			lanes[i], _, _ = recent(ctx, d, recording, q)
		}
	})
	// Of the other nodes' events, the last few are shown, and the last few that talk. So is the sending of whatever is read.
	events := slices.Clone(f.Trail)
	for i, lane := range lanes {
		if i != f.Node%recording.Replicas {
			events = append(events, telling(lane, 2, 4)...)
		}
	}
	for _, e := range events {
		for _, effect := range e.Effects {
			if from := effect.From; from != nil {
				to := *from
				to.Node = e.Node
				lane := lanes[from.Node%recording.Replicas]
				if i := slices.IndexFunc(lane, func(e Event) bool { return e.sends(to) }); i >= 0 {
					events = append(events, lane[i])
				}
			}
		}
	}
	slices.SortFunc(events, func(a, b Event) int {
		return cmp.Or(cmp.Compare(a.Clock, b.Clock), a.Node-b.Node, cmp.Compare(a.Event, b.Event))
	})
	return slices.CompactFunc(events, func(a, b Event) bool { return a.Node == b.Node && a.Event == b.Event })
}

func (e Event) sends(to Peer) bool {
	return slices.ContainsFunc(e.Effects, func(effect Effect) bool { return slices.Contains(effect.To, to) })
}

func (p *page) draw(f *Failure, events []Event) {
	var nodes []int
	for _, e := range events {
		nodes = append(nodes, e.Node)
	}
	slices.Sort(nodes)
	for i, node := range slices.Compact(nodes) {
		p.Lanes = append(p.Lanes, lane{node, margin + i*laneWidth})
	}
	p.Width, p.Height = margin+len(p.Lanes)*laneWidth, 2*margin+len(events)*rowHeight
	p.Dots = make([]dot, len(events))
	type message struct {
		sender int
		Peer   // the receiver
	}
	sent := map[message]*dot{}
	for row, e := range events {
		d := &p.Dots[row]
		*d = dot{
			Event: e, X: margin + slices.Index(nodes, e.Node)*laneWidth, Y: margin + row*rowHeight,
			ID: fmt.Sprintf("n%de%d", e.Node, e.Event), Bad: e.Node == f.Node && e.Event == f.Event,
			Label: cmp.Or(e.Branch, e.Step, strings.TrimSpace(e.Kind+" "+e.Detail)),
		}
		for _, effect := range e.Effects {
			for _, to := range effect.To {
				sent[message{e.Node, to}] = d
			}
			if from := effect.From; from != nil {
				m := message{from.Node, *from}
				if m.Node = e.Node; sent[m] != nil {
					p.Arrows = append(p.Arrows, arrow{sent[m], d, from.Early})
				}
			}
		}
	}
}
