package coverage

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"instep/internal/checker/compiled"
	"instep/internal/checker/promise"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/front/syntax"
	"instep/internal/model/layout"
	"instep/internal/model/plain"
	"instep/internal/model/project"
)

// Hole is something that no check of a design covers.
type Hole struct {
	diag.Pos
	// Name is what a waiver calls it. Edits elsewhere in the design do not change it.
	Name    string `json:"name"`
	Message string `json:"message"`
	Hint    string `json:"hint"`
	// Waiver is the text that waives it, at the end of instep.toml, once its reason is filled in.
	Waiver string `json:"waiver"`
}

// Report is what a design's checks do not cover.
type Report struct {
	Holes []Hole // those that are not waived
	// Notes tell of waivers and checks that have no effect.
	Notes []string
}

// String says what to add for each hole, and how to waive it.
func (r *Report) String() string {
	var b strings.Builder
	for i, h := range r.Holes {
		fmt.Fprintln(&b, diag.Errorf(h.Pos, "%s", h.Message))
		if i+1 == len(r.Holes) || r.Holes[i+1].Hint != h.Hint {
			fmt.Fprintf(&b, "    hint: %s\n", h.Hint)
		}
	}
	fmt.Fprintf(&b, "To leave any of these unchecked, add its lines to the end of %s, and give the reason:\n", project.FileName)
	for _, h := range r.Holes {
		b.WriteString(h.Waiver)
	}
	return b.String()
}

// finder compares a design, as it is compiled, with what its checks did.
type finder struct {
	project  *project.Project
	design   *ir.Design
	source   *compiled.Source
	happened map[event]bool
	holes    []Hole
	notes    []string
}

// Find gives the holes of p, as production lowers it. judgeLinks says what the design's own macros on some links promise.
func Find(p *project.Project, production lower.Options, checks []Evidence, judgeLinks func([]promise.Link) []promise.Promise) (*Report, error) {
	// Real clients choose among the branches of the design's own text, so those are what the checks must cover.
	unserved := p.Plain()
	unserved.Clients = nil
	production.Adapt = func(d *lower.Loaded) error { return plain.Compile(d, unserved) }
	design, err := lower.Load(production)
	if err != nil {
		return nil, err
	}
	placed, err := layout.Of(design, p.Settings)
	if err != nil || len(placed.Roles) == 0 {
		return &Report{}, err
	}
	f := &finder{project: p, design: design, happened: map[event]bool{}}
	f.source, err = compiled.SourceOf(design)
	if err != nil {
		return nil, err
	}
	checks = f.relevant(checks)
	for _, c := range checks {
		for _, e := range c.happened() {
			f.happened[e] = true
		}
	}
	f.findRestarts(placed, checks)
	f.findLostDisks(placed, checks)
	f.findFoundings(placed, checks)
	f.findUnspent(checks)
	f.findBreaks(placed, checks)
	f.findSilenced(checks)
	f.findPromises(placed, checks, judgeLinks(promise.OwnLinks(placed)))
	f.addStall(placed.FindStall(design))
	if err := f.findFullBoxes(production, checks); err != nil {
		return nil, err
	}
	f.findBranches()
	return f.waive(), nil
}

func (f *finder) add(pos diag.Pos, name, message, hint string) {
	if !slices.ContainsFunc(f.holes, func(h Hole) bool { return h.Name == name }) {
		f.holes = append(f.holes, newHole(pos, name, message, hint))
	}
}

func newHole(pos diag.Pos, name, message, hint string) Hole {
	waiver := fmt.Sprintf("\n[[waive]]\nname = %s\nreason = \"\"\n", project.Quote(name))
	return Hole{Pos: pos, Name: name, Message: message, Hint: hint, Waiver: waiver}
}

func (a Hole) compare(b Hole) int {
	return cmp.Or(cmp.Compare(a.File, b.File), cmp.Compare(a.Line, b.Line), cmp.Compare(a.Col, b.Col), cmp.Compare(a.Name, b.Name))
}

// config is the file to which a hint says to add something.
func (f *finder) config(checks []Evidence) string {
	if len(checks) == 0 {
		return filepath.Base(f.project.Config())
	}
	return checks[0].config
}

// relevant leaves the checks that run the design's nodes and have a property. If
// none has, that is a hole, and all that run the nodes are left.
func (f *finder) relevant(checks []Evidence) []Evidence {
	steps := map[event]bool{}
	for _, p := range compiled.Processes(f.design, f.project.Settings) {
		for _, step := range p.Steps {
			steps[branchEvent(compiled.Branch{Pos: step.Pos, Kind: compiled.Step})] = true
		}
	}
	checks = slices.DeleteFunc(slices.Clone(checks), func(c Evidence) bool { return !c.isAlone && !c.ranNodes(steps) })
	if !slices.ContainsFunc(checks, func(c Evidence) bool { return c.hasProperty }) {
		f.add(diag.Pos{File: f.project.Module}, "property", "no check that runs the design's nodes has a property, so any behaviour would pass",
			"define what must always be true of the variables, as `Safe == ...`, and add the line `INVARIANT Safe` to "+f.config(checks))
		return checks
	}
	return slices.DeleteFunc(checks, func(c Evidence) bool {
		if !c.hasProperty {
			f.notes = append(f.notes, c.config+" has no INVARIANT or PROPERTY, so what it runs does not count as checked")
		}
		return !c.hasProperty
	})
}

func (f *finder) findRestarts(placed *layout.Layout, checks []Evidence) {
	hint := "add the line `CONSTANT MaxCrashes = 1` to " + f.config(checks)
	if !slices.ContainsFunc(f.design.Defs, func(d *ir.Def) bool { return d.Name == "MaxCrashes" }) {
		hint = "add Instep to the module's EXTENDS, and the line `CONSTANT MaxCrashes = 1` to " + f.config(checks)
	} else if slices.ContainsFunc(checks, func(c Evidence) bool { return len(c.faults) > 0 }) {
		hint = "the checks have a budget of faults: see that MayFail, the constraints and the next-state action let these nodes fail"
	} else {
		hint += ", and keep any MaxFaults above 0"
	}
	for _, role := range placed.Roles {
		// A node of plain processes stays down, or comes back exactly as it was.
		if !role.Processes[0].Placed && !f.happened[event{restart: role.Name}] {
			f.add(role.Processes[0].Pos, "restart of "+role.Name,
				fmt.Sprintf("no check restarted a node of %s, which then forgets all that is not marked @durable", role.Name), hint)
		}
	}
}

func (f *finder) findPromises(placed *layout.Layout, checks []Evidence, ofLinks []promise.Promise) {
	var models []promise.Model
	for _, c := range checks {
		models = append(models, c.promises)
	}
	for _, p := range slices.Concat(ofLinks, promise.Find(f.design, placed, models...), promise.Replaced(f.design, f.project.Settings)) {
		f.add(p.Pos, p.Name, p.Message, p.Hint)
	}
}

func (f *finder) findUnspent(checks []Evidence) {
	for _, c := range checks {
		for _, spent := range c.faults {
			if !f.happened[spent] {
				_, fault, _ := strings.Cut(spent.fault, c.config+": ")
				f.add(diag.Pos{File: f.project.Path(c.config)}, spent.fault,
					fmt.Sprintf("the %s has a budget, but never happened", fault),
					"remove the budget, or let it happen: MayFail and the constraints must allow it, and a wipe or a rollback needs a node with Boot, or three of one kind")
			}
		}
	}
}

// findBranches leaves out what lies behind a branch that never ran.
func (f *finder) findBranches() {
	first := len(f.holes)
	hint := "widen a bound in a .cfg file, or let a process of the model send what leads there"
	if f.project.Sample.Scope != "" {
		hint = "give the machine an example that leads there, or " + hint
	}
	enter := func(b compiled.Branch, idle bool) (bool, *ir.Expr) {
		name, written := nameOf(f.source, b)
		if !written || idle || slices.Contains(f.design.Tried, b.Pos) || f.happened[branchEvent(b)] {
			return true, nil
		}
		f.add(b.Pos, name, "this never ran in any check: "+name, hint)
		return false, nil
	}
	compiled.Rewriter{
		Enter: enter,
		Stmt:  f.findBatch,
		Expr:  f.findFallback,
		Constant: func(e *ir.Expr) {
			for _, b := range constantArms(f.design, e) {
				enter(b, false)
			}
		},
	}.Rewrite(f.design, f.project.Settings)
	slices.SortFunc(f.holes[first:], Hole.compare)
}

// findBatch notes a read of batches that never gave two requests. It leaves s as it is.
func (f *finder) findBatch(s ir.Stmt) []ir.Stmt {
	read := batchRead(s, f.project.Settings)
	if read != nil && !f.happened[batchEvent(read)] {
		f.add(read.Pos, "batch from "+read.View.Param,
			fmt.Sprintf("no check read a batch of more than one request from %s", read.View.Param),
			"let a client of the model send two requests before it waits, or add a second client, and keep MaxBatch above 1")
	}
	return []ir.Stmt{s}
}

// nameOf describes a branch, if it is one that the user wrote.
func nameOf(source *compiled.Source, b compiled.Branch) (name string, written bool) {
	stmt, isStmt := source.Stmts[b.Pos]
	switch b.Kind {
	case compiled.Step:
		label, ok := source.Labels[b.Pos]
		return label.Name("step " + label.Text), ok
	case compiled.Either:
		return stmt.Name("branch " + stmt.Text), isStmt
	case compiled.For:
		return stmt.Name(stmt.Text), isStmt
	case compiled.If:
		if !isStmt || stmt.Syntax.Kind != syntax.StmtIf && stmt.Syntax.Kind != syntax.StmtWhile {
			return "", false
		} else if b.Index == 0 {
			return stmt.Name(stmt.Text), true
		} else if stmt.Syntax.Kind == syntax.StmtWhile {
			return stmt.Name("the end of " + stmt.Text), true
		}
		return stmt.Name("the else of " + stmt.Text), true
	}
	e, ok := source.Exprs[b.Pos]
	switch {
	case !ok || e.Syntax.Kind != syntax.If && e.Syntax.Kind != syntax.Case:
		return "", false
	case e.Syntax.Kind == syntax.If && b.Index == 0:
		return e.Name("IF " + e.Text), true
	case e.Syntax.Kind == syntax.If:
		return e.Name("the ELSE of IF " + e.Text), true
	case 2*b.Index+1 == len(e.Syntax.Args):
		return e.Name("the OTHER of CASE " + e.Text), true
	}
	arm := source.Arms[e.Syntax.Args[2*b.Index]]
	return arm.Name("CASE " + arm.Text), true
}

func (f *finder) waive() *Report {
	for _, w := range f.project.Waivers {
		if i := slices.IndexFunc(f.holes, func(h Hole) bool { return h.Name == w.Name }); i >= 0 {
			f.holes = slices.Delete(f.holes, i, i+1)
		} else if !strings.HasPrefix(w.Name, project.EditsWaiver) && !strings.HasPrefix(w.Name, splitsPrefix) {
			f.notes = append(f.notes, fmt.Sprintf("%s waives what needs no waiver: %s", project.FileName, w.Name))
		}
	}
	return &Report{f.holes, f.notes}
}
