// Package page shows a verdict as HTML, with a space-time diagram around the bad event.
package page

import (
	"cmp"
	"context"
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"slices"
	"strings"

	"instep/internal/trace/verify"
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
	*verify.Result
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
	verify.Event
	X, Y      int
	ID, Label string
	Bad       bool
}

type arrow struct {
	From, To *dot
	Early    bool
}

// Write writes a result as one HTML page that needs no other file and runs no script.
func Write(ctx context.Context, w io.Writer, d *verify.Design, recording verify.Recording, result *verify.Result, redact bool) error {
	p := &page{Result: result}
	if f := result.FirstBad; f != nil && f.Layer != verify.LayerLog {
		p.quote(d, f)
		p.draw(f, verify.Neighbourhood(ctx, d, recording, f, redact))
	}
	return pageTemplate.Execute(w, p)
}

func (p *page) quote(d *verify.Design, f *verify.Failure) {
	for _, source := range d.Sources() {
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

func (p *page) draw(f *verify.Failure, events []verify.Event) {
	var nodes []int
	for _, e := range events {
		nodes = append(nodes, e.Node)
	}
	slices.Sort(nodes)
	for i, node := range slices.Compact(nodes) {
		p.Lanes = append(p.Lanes, lane{node, margin + i*laneWidth})
	}
	p.Width = margin + len(p.Lanes)*laneWidth
	p.Height = 2*margin + len(events)*rowHeight
	p.Dots = make([]dot, len(events))
	type message struct {
		sender      int
		verify.Peer // the receiver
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
				m.Node = e.Node
				if sent[m] != nil {
					p.Arrows = append(p.Arrows, arrow{sent[m], d, from.Early})
				}
			}
		}
	}
}
