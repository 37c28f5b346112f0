package verify

import (
	"errors"
	"math/big"
	"slices"

	"instep/internal/front/diag"
	"instep/internal/front/ir"
	"instep/internal/front/value"
	"instep/internal/model/project"
)

// This file puts together a history of which each node holds what it has added itself.

var errSumOverflows = errors.New("the sum of the nodes' counts overflows")

// sumOfShares is the value of a Summed variable in the states of a group's nodes.
func sumOfShares(a *value.Arena, nodes []*node, v *ir.Var, initial value.Value) (sum value.Value, err error) {
	sum = initial
	for _, n := range nodes {
		for _, at := range n.slotsOf(v) {
			if sum, err = withShare(a, sum, initial, n.state.Slots[at].Value); err != nil {
				return value.None, err
			}
		}
	}
	return sum, nil
}

// withShare adds to sum what share has beyond initial.
func withShare(a *value.Arena, sum, initial, share value.Value) (value.Value, error) {
	sum, initial, share = sum.Plain(), initial.Plain(), share.Plain()
	switch {
	case value.Equal(share, initial):
		return sum, nil
	case share.Kind() == value.KindSet && initial.Kind() == value.KindSet:
		return a.Union(sum, share), nil
	case share.IsInt() && initial.IsInt():
		total := big.NewInt(sum.Int())
		if total.Add(total, big.NewInt(share.Int())).Sub(total, big.NewInt(initial.Int())); !total.IsInt64() {
			return value.None, errSumOverflows
		}
		return value.Int(total.Int64()), nil
	case !share.IsFunc() || !initial.IsFunc() || !value.Equal(a.Domain(share), a.Domain(initial)):
		return value.None, errors.New("a node's share of a history has the form of another version's")
	}
	parts := make([]value.Value, share.Len())
	for i, item := range share.Items() {
		var err error
		if parts[i], err = withShare(a, sum.Items()[i], initial.Items()[i], item); err != nil {
			return value.None, err
		}
	}
	return a.Func(slices.Clone(a.Domain(share).Items()), parts), nil
}

// unrecordedError says why an invariant over v cannot be judged.
func unrecordedError(text string, v *ir.Var) error {
	err := diag.Errorf(v.Pos, "the invariant %s needs %s, which no recording holds", text, v.Name)
	switch {
	case v.FromShare:
		return err.Notef(diag.Pos{}, "each node computes it from its own share of a private history, so its value is not the model's; state the invariant of the history itself")
	case v.Summed:
		return err.Notef(diag.Pos{}, `nodes can record this history: in %s, take it out of ghosts, and put kind = "private" under [resource.%s]`, project.FileName, v.Name)
	case v.Private && v.Boxes == nil:
		return err.Notef(diag.Pos{}, "the nodes' shares give a history's value only if steps just add to its sets and counts, and never read it; the order of a sequence is lost")
	}
	return err.Notef(diag.Pos{}, "an invariant of a run can use the nodes' own state, but no ghost or resource")
}
