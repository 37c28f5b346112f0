package subject

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"instep/internal/checker/coverage"
	"instep/internal/front/lower"
	"instep/internal/model/project"
	"instep/internal/ops/sequential"
	"instep/internal/ops/workload"
	"instep/runtime/declare"
	"instep/runtime/node"
)

// This file says what some runs of clients reached, and whether that is enough for a pass.

// Command is what became of the requests of one kind.
type Command struct {
	Name string `json:"name"`
	Sent int    `json:"sent"`
	// Answered counts the results, and Errors those of them that are errors.
	Answered int `json:"answered"`
	Errors   int `json:"errors"`
	// Judged counts the results that the specification gives too, and Changed those of them that change its state.
	Judged  int `json:"judged"`
	Changed int `json:"changed"`

	declared *declare.Command // nil for JSON
}

// Reach is what the clients of some runs sent, and what that made the design do.
type Reach struct {
	Requests int `json:"requests"`
	Answered int `json:"answered"`
	// Specification names the operator against which Judged of the answers were held.
	// It allowed any reply in place of Free more, and the search for an order did not get to the Unjudged ones.
	Specification string `json:"specification,omitempty"`
	Judged        int    `json:"judged"`
	Free          int    `json:"free"`
	Unjudged      int    `json:"unjudged"`

	Commands []*Command `json:"commands"`
	// Surplus has the replies that are in no attempt, and so were not judged.
	Surplus workload.Surpluses `json:"-"`
	// MayDisable says that someone else runs the cluster, and may keep a command refused, as during an upgrade.
	MayDisable bool `json:"-"`
	// Branches has the design's labels and branches of statements, and Arms the arms of IF and CASE
	// in the specification.
	Branches []coverage.Branch `json:"branches,omitempty"`
	Arms     []coverage.Branch `json:"specification_branches,omitempty"`

	// runs counts those that were added, and silent those of them in which the design all but stopped answering.
	runs, silent int
	kinds        sequential.Kinds
	answersOn    map[int]int // by port
}

// Add counts the attempts of one run, and the verdict on them if there is a specification.
func (r *Reach) Add(attempts []workload.Attempt, v sequential.Verdict) {
	r.runs++
	r.Requests += len(attempts)
	r.kinds.Add(v.Kinds)
	r.Free += v.Free
	r.Unjudged += v.Unjudged
	var owed []workload.Attempt
	for i := range attempts {
		a := &attempts[i]
		if !v.Unowed[a] {
			owed = append(owed, *a)
		}
		c := r.command(a.Command)
		c.Sent++
		if a.Outcome == workload.Answered {
			r.Answered++
			r.answersOn[a.Port]++
			c.Answered++
			if c.declared != nil && strings.HasPrefix(a.Reply, "-") {
				c.Errors++
			}
		}
	}
	if fellSilent(owed) {
		r.silent++
	}
	for name, n := range v.Judged {
		r.Judged += n
		r.command(name).Judged += n
		r.command(name).Changed += v.Changed[name]
	}
}

// fellSilent reports whether a run got too few answers, in all or in its later half.
// A run ends without faults, and its clients then go on until they have enough answers or give up.
func fellSilent(attempts []workload.Attempt) bool {
	const triesForEach = 20
	late := attempts[len(attempts)/2:]
	return answers(attempts) < min(workload.SpareAnswers, len(attempts)/2) || answers(late)*triesForEach < len(late)
}

func answers(attempts []workload.Attempt) (n int) {
	for i := range attempts {
		if attempts[i].Outcome == workload.Answered {
			n++
		}
	}
	return n
}

func (r *Reach) command(name string) *Command {
	if i := slices.IndexFunc(r.Commands, func(c *Command) bool { return c.Name == name }); i >= 0 {
		return r.Commands[i]
	}
	r.Commands = append(r.Commands, &Command{Name: name})
	return r.Commands[len(r.Commands)-1]
}

// NewReach lists the declared commands, none of which has been sent.
func (s *Subject) NewReach() *Reach {
	r := &Reach{Commands: []*Command{}, Surplus: workload.Surpluses{}, kinds: sequential.NewKinds(), answersOn: map[int]int{}}
	if s.Specification != nil {
		r.Specification = s.Specification.Name
	}
	for _, p := range s.Description.Ports {
		for _, c := range p.Declared.Commands {
			r.command(c.Syntax).declared = &c
		}
	}
	return r
}

// Conclude adds the branches to r, and gives the reasons why it is not enough for a pass.
// entered is nil if no recording was read.
func (s *Subject) Conclude(r *Reach, entered *coverage.Tally) (lacks []string, err error) {
	served := false
	// A gateway may keep a branch from ever running, so commands are judged one by one instead.
	var forJSON []string
	for _, p := range s.Description.Ports {
		served = served || p.IsServed()
		if p.IsServed() && !p.TakesCommands() {
			forJSON = append(forJSON, p.Name)
		}
	}
	if entered != nil {
		design, err := lower.Load(s.production)
		if err != nil {
			return nil, err
		}
		r.Branches, err = entered.Branches(design, s.Project.Settings, forJSON)
		if err != nil {
			return nil, err
		}
	}
	if s.Specification != nil {
		r.Arms, err = s.Specification.Branches()
	}
	switch {
	case r.Answered == 0 && served:
		return []string{"no request was answered"}, err
	case 2*r.silent > r.runs:
		lacks = append(lacks, fmt.Sprintf("the design stopped answering: in %d of %d runs, "+
			"most requests got no reply, a refusal or an unknown outcome", r.silent, r.runs))
	case r.Unjudged > 0:
		lacks = append(lacks, fmt.Sprintf("%d answers were not judged: the search for an order gave up before them. "+
			"They may be wrong, or follow too many unknown outcomes, for which a `key` in the specification helps. "+
			"Or the specification has lost track, as of a machine that stores the time", r.Unjudged))
	case r.Judged == 0 && s.Specification != nil:
		lacks = append(lacks, "no answer was judged")
	case served && s.Specification == nil && s.Project.Specification == nil:
		lacks = append(lacks, "no reply was judged, since the design has no specification. Give `init` and `apply` "+
			"under [specification] in instep.toml,\nor put `none = true` there if no single server could stand for it")
	}
	lacks = append(lacks, s.otherPorts(r)...)
	invalid := r.lackOfValid()
	if s.Specification != nil && r.Unjudged == 0 {
		invalid = append(invalid, s.Specification.Unmet(r.kinds)...)
		lacks = append(lacks, s.Specification.Unanswered(r.kinds, r.MayDisable)...)
	}
	if invalid != nil {
		lacks = append(append(lacks, invalid...),
			"To supply valid requests, list some as `requests` under the port's [resource] in instep.toml")
	}
	return lacks, err
}

// otherPorts names each port with replies that the specification is not for or has no place for, unless the settings excuse it and it answered.
func (s *Subject) otherPorts(r *Reach) (lacks []string) {
	settings := cmp.Or(s.Project.Specification, new(project.Specification))
	for nth, p := range s.Description.Ports {
		switch surplus := r.Surplus[nth]; {
		case surplus.Count > 0 && s.Specification != nil && s.Specification.Port() == nth && !slices.Contains(settings.Unjudged, p.Name):
			lacks = append(lacks, fmt.Sprintf("%d replies on the port %s were not judged, since the specification gives one to each request:\n  %s\n"+
				"To pass with only the first ones judged, put `unjudged = [%[2]q]` under [specification] in instep.toml", surplus.Count, p.Name, surplus.Example))
		case !p.IsServed() || p.Kind != node.KindPort || p.Write == nil:
		case r.answersOn[nth] == 0:
			lacks = append(lacks, "no request on the port "+p.Name+" was answered")
		case s.Specification != nil && s.Specification.Port() != nth && !slices.Contains(settings.Unjudged, p.Name):
			lacks = append(lacks, fmt.Sprintf("no reply on the port %s was judged, since the specification is for another. "+
				"To pass without that, put `unjudged = [%[1]q]` under [specification] in instep.toml", p.Name))
		}
	}
	return lacks
}

// lackOfValid names each sign that the clients drew no valid request of some kind.
func (r *Reach) lackOfValid() (signs []string) {
	// A specification that has run whole may have no state to change.
	mayChange := r.Unjudged == 0 && len(unrun(r.Arms)) > 0
	changed := 0
	for _, c := range r.Commands {
		changed += c.Changed
		switch d := c.declared; {
		case d == nil || d.Refuse != "" || c.Sent == 0 && workload.WritesToGroup(*d):
		case r.MayDisable && c.Sent > 0 && c.Answered == 0:
		case c.Answered == c.Errors:
			signs = append(signs, fmt.Sprintf("%s got no answer but an error, in %d tries", c.Name, c.Sent))
		case mayChange && !d.Reads && c.Judged > 0 && c.Changed == 0:
			signs = append(signs, c.Name+" never changed the specification's state, and lacks `reads = true`")
		}
	}
	if mayChange && r.Judged > 0 && changed == 0 {
		signs = append(signs, "no request changed the specification's state")
	} else if r.Unjudged == 0 && changed > 0 && 2*changed < r.runs {
		signs = append(signs, fmt.Sprintf("the specification's state changed only %d times in %d runs", changed, r.runs))
	}
	for _, b := range unrun(r.Branches) {
		if b.Due {
			signs = append(signs, fmt.Sprintf("%s: no request led to this branch: %s", b.Pos, b.Name))
		}
	}
	return signs
}

func unrun(branches []coverage.Branch) []coverage.Branch {
	return slices.DeleteFunc(slices.Clone(branches), func(b coverage.Branch) bool { return b.Ran })
}

func (r *Reach) String() string {
	var b strings.Builder
	fmt.Fprintf(&b, "requests: %d sent, %d answered\n", r.Requests, r.Answered)
	if len(r.Commands) > 0 {
		table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
		_, _ = fmt.Fprintln(table, "SENT\tANSWERED\tERRORS\tJUDGED\t  COMMAND")
		for _, c := range r.Commands {
			_, _ = fmt.Fprintf(table, "%d\t%d\t%d\t%d\t  %s\n", c.Sent, c.Answered, c.Errors, c.Judged, c.Name)
		}
		_ = table.Flush() // into memory
	}
	if r.Specification == "" && r.Requests > 0 {
		b.WriteString("history: not judged, since the design has no specification\n")
	} else if r.Specification != "" {
		fmt.Fprintf(&b, "history: %d answers are linearizable under %s\n", r.Judged, r.Specification)
	}
	if r.Free > 0 {
		fmt.Fprintf(&b, "  it allows any reply in place of %d more\n", r.Free)
	}
	writeBranches(&b, "the design", r.Branches)
	writeBranches(&b, "the specification", r.Arms)
	return strings.TrimSuffix(b.String(), "\n")
}

func writeBranches(b *strings.Builder, whose string, branches []coverage.Branch) {
	const shown = 10
	if branches == nil {
		return
	}
	missed := unrun(branches)
	fmt.Fprintf(b, "branches of %s: %d of %d ran\n", whose, len(branches)-len(missed), len(branches))
	for _, branch := range missed[:min(len(missed), shown)] {
		fmt.Fprintf(b, "  %s: never ran: %s\n", branch.Pos, branch.Name)
	}
	if len(missed) > shown {
		fmt.Fprintf(b, "  and %d more; --json lists them all\n", len(missed)-shown)
	}
}
