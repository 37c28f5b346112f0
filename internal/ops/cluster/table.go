package cluster

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// RestoreAdvice explains the groups that a Status counts as Restoring.
const RestoreAdvice = "a restore is loading the cluster, and must be run again if it was interrupted"

func (s *Status) summary() string {
	text := fmt.Sprintf("%d of %d groups serve", s.Serving, s.Groups)
	if s.Restoring > 0 {
		text += "; " + RestoreAdvice
	}
	if s.isMixed() {
		text += "; an upgrade is not finished, so hosts run two versions of the design"
	}
	if s.table != nil && s.table.IsResizing() {
		text += "; a resize is not finished"
	}
	text += s.unusualMachines()
	counts := map[string]int{}
	for _, n := range s.Nodes {
		if !n.Up() {
			counts[n.Role]++
		} else if n.Unsure {
			counts["unsure"]++
		}
	}
	for _, state := range slices.Sorted(maps.Keys(counts)) {
		text += fmt.Sprintf("; %d of %d nodes are %s", counts[state], len(s.Nodes), state)
	}
	return text
}

// The most nodes that String lists in full, and the most items in any list of what is wrong.
const (
	mostNodes  = 50
	mostListed = 12
)

// someOf joins the first few of some items, and counts the rest.
func someOf[Item any](items []Item) string {
	var texts []string
	for _, item := range items[:min(len(items), mostListed)] {
		texts = append(texts, fmt.Sprint(item))
	}
	if rest := len(items) - mostListed; rest > 0 {
		return fmt.Sprintf("%s and %d more", strings.Join(texts, ", "), rest)
	}
	return strings.Join(texts, ", ")
}

// String is a table of the nodes, and a line that sums it up. Of a large cluster it gives only what is wrong, unless ListsAll is set.
func (s *Status) String() string {
	var text strings.Builder
	outages := s.Outages
	if s.ListsAll || len(s.Nodes) <= mostNodes {
		writeTable(&text, s.Nodes)
	} else {
		s.writeTroubles(&text)
		outages = outages[:min(len(outages), mostListed)]
	}
	var all Recording
	for _, r := range s.Recordings {
		all.Recorded += r.Recorded
		all.Checked += r.Checked
	}
	fmt.Fprintf(&text, "%s; %.1f of %.1f MB of recording checked", s.summary(), float64(all.Checked)/1e6, float64(all.Recorded)/1e6)
	for _, o := range outages {
		fmt.Fprintf(&text, "\nto open %d of the groups: %s", len(o.Groups), o.Remedy)
	}
	if s.DepartedSecret {
		text.WriteString("\nthe secret of a machine that has left still works, so no folder can enrol for the next one: " +
			`run "instep rotate finish", and then copy cluster.toml to your other folders`)
	}
	if s.Verdict != nil {
		fmt.Fprintf(&text, "\n%s", s.Verdict)
	}
	return text.String()
}

// writeTroubles lists one node for each trouble of a host, those that a step has stopped first, and then the groups at risk.
func (s *Status) writeTroubles(text io.Writer) {
	type trouble struct {
		host          int
		role, problem string
	}
	seen := map[trouble]bool{}
	var failed, others []Node
	unwell := 0
	for _, n := range s.Nodes {
		if n.Well() && n.Problem == "" {
			continue
		}
		unwell++
		if t := (trouble{n.Host, n.Role, n.Problem}); seen[t] {
			continue
		} else if seen[t] = true; n.failed {
			failed = append(failed, n)
		} else {
			others = append(others, n)
		}
	}
	if shown := append(failed, others...); len(shown) > 0 {
		writeTable(text, shown[:min(len(shown), mostListed)])
	}
	_, _ = fmt.Fprintf(text, "%d of %d nodes are well; --all lists every node\n", len(s.Nodes)-unwell, len(s.Nodes))
	if len(s.Down) > 0 {
		_, _ = fmt.Fprintln(text, "groups that do not serve:", someOf(s.Down))
	}
	if len(s.AtRisk) > 0 {
		_, _ = fmt.Fprintln(text, "groups with no node to spare:", someOf(s.AtRisk))
	}
}

func writeTable(text io.Writer, nodes []Node) {
	table := tabwriter.NewWriter(text, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NODE\tGROUP\tHOST\tPID\tADDRESS\tROLE\tLAG\tSTATE")
	for _, n := range nodes {
		host := fmt.Sprint(n.Host)
		state := n.Problem + " "
		if n.Machine != "" {
			host += " on " + n.Machine
		}
		for _, name := range slices.Sorted(maps.Keys(n.Vars)) {
			if name != n.roleVar {
				state += fmt.Sprintf("%s=%v ", name, n.Vars[name])
			}
		}
		_, _ = fmt.Fprintf(table, "%d\t%d\t%s\t%d\t%s\t%s\t%d\t%s\n", n.ID, n.Group, host, n.Pid, n.Addr, n.Role, n.Lag, strings.TrimSpace(state))
	}
	_ = table.Flush() // into memory
}
