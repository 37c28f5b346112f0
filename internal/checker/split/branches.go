package split

import (
	"slices"
	"strconv"

	"instep/internal/checker/coverage"
	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/model/fault"
)

// Any branch of a node can set up the state in which a split shows. So the comparisons must have run them all.

// mostReplicas is the largest group that a stamp vouches for unasked.
const mostReplicas = 9

func describe(splits []fault.Declaration) (texts []string) {
	for _, s := range splits {
		texts = append(texts, string(s.Kind)+" "+s.Name)
	}
	return texts
}

// unrun gives what the comparisons left out of a compiled design, which is used up.
func (j *judge) unrun(d *ir.Design) (holes []coverage.Hole, waived int, err error) {
	return coverage.Unrun(d, j.project.Settings, describe(j.declared), j.evidence)
}

// requireBranches takes the pass back if the comparisons left out some of the compiled design, which is used up.
func (j *judge) requireBranches(d *ir.Design) error {
	unrun, waived, err := j.unrun(d)
	if waived > 0 {
		j.Notes = append(j.Notes, "waived, and so not compared: "+diag.Count(waived, "way")+" through the compiled code")
	}
	if len(unrun) > 0 {
		j.Unrun = unrun
		code := "some compiled code"
		if j.opts.Replicas != "" {
			code += " of a group of " + j.opts.Replicas
		}
		j.giveUp(code + " ran in no comparison that reached a hard case; widen the configurations, or list more under split_configs")
	}
	return err
}

// passedReplicas lists the sizes of group whose compiled code the comparisons have run too. "" is the size that the settings give.
func (j *judge) passedReplicas() []string {
	passed := []string{j.opts.Replicas}
	sizes := []string{""}
	for n := range mostReplicas {
		sizes = append(sizes, strconv.Itoa(n+1))
	}
	for _, size := range sizes {
		if j.project.Replicas == "" || size == j.opts.Replicas {
			continue
		}
		d, l, err := load(j.project, Options{Lib: j.opts.Lib, Replicas: size})
		if err != nil || !slices.Equal(describe(fault.Declarations(d, l)), describe(j.declared)) {
			continue
		}
		if holes, _, err := j.unrun(d); err == nil && len(holes) == 0 {
			passed = append(passed, size)
		}
	}
	slices.Sort(passed)
	return passed
}
