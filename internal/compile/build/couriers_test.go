package build

import (
	"fmt"
	"slices"
	"testing"

	"instep/internal/selftest/known"
)

// A durable node's outboxes and counters are functions on the couriers' ids.
func TestAProcessOfTheModelLeavesTheCouriersTheirIDs(t *testing.T) {
	idsWith := func(auditor string) []string {
		return must(generate(Options{Project: written(t, map[string]string{"pair.tla": `---- MODULE pair ----
EXTENDS Sequences
(* --algorithm pair {
    variables inbox = <<>>;
    process (A = 1) { send: inbox := Append(inbox, 1); }
    process (B = 2) { take: await inbox # <<>>; inbox := Tail(inbox); }
    process (Auditor = ` + auditor + `) { audit: skip; }
} *)
====`, "instep.toml": "durable = true\nmodel_only = ['Auditor']\n[mailbox.inbox]\nkind = 'sequence'\n"})})).Schema.Nodes[0].IDs
	}
	var wrong error
	if before, after := idsWith("10"), idsWith("20"); !slices.Equal(before, after) {
		wrong = fmt.Errorf("the first node's ids change from %v to %v", before, after)
	}
	known.Issue(t, "a-model-only-id-blocks-a-plain-upgrade", wrong)
}
