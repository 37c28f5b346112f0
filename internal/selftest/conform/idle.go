package conform

import (
	"fmt"
	"slices"
	"strings"

	"instep/internal/front/value"
	"instep/internal/model/eval"
)

// enabled describes a fair step that the model can take while the real nodes are idle, if there is one.
func (f *follower) enabled(idle *event, p position) (complaint string, err error) {
	f.wanted = nil
	states, err := f.reach(p.state, f.background, all)
	if err != nil {
		return "", err
	}
	for _, s := range states {
		for _, peek := range idle.orders {
			if next, err := f.successors(f.client, f.ordered(s, peek), all); len(next) > 0 || err != nil {
				return fmt.Sprintf("a reply waits for connection %d", peek.conn), err
			}
		}
		for node := range f.nodes {
			for process := range f.nodes[node].processes {
				if change, err := f.change(node, process, s, p.doubtful); change != "" || err != nil {
					return fmt.Sprintf("process %s can step to%s", f.nodes[node].ids[process], change), err
				}
			}
		}
	}
	return "", nil
}

// reach lists s and the states that follow it by the actions, through states that pass keep.
func (m *model) reach(s eval.State, actions []*eval.Action, keep func(eval.State) bool) ([]eval.State, error) {
	states := []eval.State{s}
	seen := map[uint64]bool{digest(s): true}
	for i := 0; i < len(states); i++ {
		for _, action := range actions {
			next, err := m.successors(action, states[i], func(s eval.State) bool {
				isNew := !seen[digest(s)]
				seen[digest(s)] = true
				return isNew && keep(s)
			})
			if err != nil {
				return nil, err
			}
			states = append(states, next...)
		}
	}
	return states, nil
}

// change describes what a process can do to its variables, after any steps that move only its label.
// It passes over the steps that the design excuses, and those that read a message which may have been lost.
func (f *follower) change(node, process int, s eval.State, doubtful []int64) (change string, err error) {
	n := &f.nodes[node]
	id := n.ids[process]
	_, err = f.reach(s, n.processes[process:process+1], func(next eval.State) (onlyLabel bool) {
		var changes string
		for _, v := range n.variables[process] {
			x := own(next, v, id).Int()
			isNew := x != own(s, v, id).Int()
			if isNew && strings.HasPrefix(v.Name, excuseVar) || strings.HasPrefix(v.Name, heardVar) && slices.Contains(doubtful, x) && f.readsLink(s, next) {
				return false
			}
			if isNew {
				changes += fmt.Sprint(" ", v.Name, "=", x)
			}
		}
		if changes != "" {
			change = changes
		}
		return changes == "" && !value.Equal(own(s, f.PC, id), own(next, f.PC, id))
	})
	return change, err
}

// readsLink reports whether a step has taken a message from a lossy link.
func (f *follower) readsLink(s, next eval.State) bool {
	left := f.onLossyLinks(next)
	for _, m := range f.onLossyLinks(s) {
		i := slices.Index(left, m)
		if i < 0 {
			return true
		}
		left = slices.Delete(left, i, i+1)
	}
	return false
}

// onLossyLinks lists the messages that are on their way on links that can lose them.
func (f *follower) onLossyLinks(s eval.State) (messages []int64) {
	for _, l := range f.design.links {
		if !l.reliable {
			messages = append(messages, f.messages(l, s)...)
		}
	}
	return messages
}

// messages lists those that are on their way on a link, however the model keeps them.
func (f *follower) messages(l *link, s eval.State) (messages []int64) {
	var collect func(v value.Value)
	collect = func(v value.Value) {
		if v.IsInt() && v.Int() >= firstMessage {
			messages = append(messages, v.Int())
		} else if v.IsFunc() {
			for _, item := range v.Items() {
				collect(item)
			}
		}
	}
	collect(s[f.vars[l.name].Index])
	return messages
}
