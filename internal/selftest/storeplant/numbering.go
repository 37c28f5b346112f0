package storeplant

// numbering has the mistakes of sessions, and of snapshots that leave a variable out.
var numbering = []Plant{
	{
		Name:   "last-number-runs-again",
		Edits:  []Edit{{"if (final <= used)", "if (final < used)"}},
		Config: "resend.cfg",
	},
	{
		Name:   "resent-sets-run-again",
		Edits:  []Edit{{"Max(used - prior, 0) + 1", "1"}},
		Config: "resend.cfg",
	},
	{
		Name:   "sets-span-a-gap",
		Edits:  []Edit{{"<<prior.id, NumberOf(prior)>> = <<c.id, NumberOf(c) - Span(prior)>>", "prior.id = c.id"}},
		Config: "runs.cfg",
	},
	{
		Name:   "skipped-number-says-ok",
		Edits:  []Edit{{"if (prior > used) { AddNote(c.id, used + 1, prior, Skipped); };", ""}},
		Config: "numbers.cfg",
	},
	{
		Name:   "settled-number-can-run",
		Edits:  []Edit{{"sessions[name].last := Max(sessions[name].last, n);", ""}},
		Config: "numbers.cfg",
	},
	{
		Name:   "resend-is-refused-outside-the-log",
		Edits:  []Edit{{"refusal)) { GatherInSession(r, other);", "refusal)) { QueueRead(r, other, behind, round + 1);"}},
		Config: "ending.cfg",
	},
	{
		Name:   "replies-have-no-bound",
		Edits:  []Edit{{"{ MakeRoom(); }", "{ skip; }"}},
		Config: "ending.cfg",
	},
	{
		Name:   "session-outlives-trust",
		Edits:  []Edit{{"if (BeginsEra(log, baseTerm, applied)) { EndSessions(); };", ""}},
		Config: "ending.cfg",
	},
	{
		Name:   "session-outlives-a-restore",
		Edits:  []Edit{{"loaded |-> 0];\n            EndSessions();", "loaded |-> 0];"}},
		Config: "numbers.cfg",
	},
	{
		Name:   "session-opens-below-its-level",
		Edits:  []Edit{{"logLevel < SessionLevel", "logLevel < Edition"}},
		Config: "ending.cfg",
	},
	{
		Name:   "added-variable-is-not-sent",
		Edits:  []Edit{addedVariable},
		Config: "marked.cfg",
	},
	{
		Name:   "added-variable-is-not-installed",
		Edits:  []Edit{addedVariable, {"turns |-> turns,", "turns |-> turns, horizon |-> horizon,"}},
		Config: "marked.cfg",
	},
}

// addedVariable is one that no check ever changes.
var addedVariable = Edit{"onceBytes = 0;", "horizon = 0, \\* @lazy\n        onceBytes = 0;"}
