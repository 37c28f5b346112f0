package storeplant

const (
	ownCopy  = "own = IF Flushed(sent).term = term THEN Flushed(sent).index ELSE 0"
	appended = "log := LogConcat(log, m.entries);"
	voted    = "nonce |-> nonces[self], blank |-> blank];\n        };\n    }\n\n    macro OnVote"
	noted    = "Note(m);\n        };\n    }\n\n    \\* A node votes only"
)

// All is every mistake that the store's tests must be able to find.
var All = []Plant{
	// Replication, reads and snapshots.
	{
		Name:   "commit-an-older-term",
		Edits:  []Edit{{`stored[p] > commit /\ stored[p] >= first`, "stored[p] > commit"}},
		Config: "late.cfg", Breaks: "NothingCommittedIsLost",
	},
	{
		Name:   "read-before-first-commit",
		Edits:  []Edit{{`~serving /\ applied = LogLast(log)`, "~serving"}},
		Config: "leaders.cfg", Breaks: "HistoryIsLinearizable",
	},
	{
		Name:   "read-without-a-round",
		Edits:  []Edit{{`reads # <<>> /\ Head(reads).round <= confirmed`, "reads # <<>>"}},
		Config: "rejoin3.cfg", Breaks: "HistoryIsLinearizable",
	},
	{
		Name:   "read-on-an-earlier-round",
		Edits:  []Edit{{"round |-> round + 1, cmd", "round |-> round, cmd"}},
		Config: "rejoin3.cfg", Breaks: "HistoryIsLinearizable",
	},
	{
		Name:   "late-append-cuts",
		Edits:  []Edit{{`last > m.index /\ ~HasEntry(log, baseTerm, last, m.entries[Len(m.entries)].term)`, "last > m.index"}},
		Config: "late.cfg", Breaks: "CommittedEntriesAreKept",
	},
	{
		Name:   "late-snapshot-cuts",
		Edits:  []Edit{{`else if (applied # Hollow /\ HasEntry(log, baseTerm, m.index, m.logTerm)) { Ack(m, TRUE, m.index); }`, ""}},
		Config: "catchup.cfg", Breaks: "LogsOnlyGrow",
	},
	{
		Name:   "ids-missing-from-snapshot",
		Edits:  []Edit{{"replies |-> replies, ids |-> ids, bytes |-> onceBytes", "replies |-> <<>>, ids |-> NewLog(LogBase(ids)), bytes |-> 0"}},
		Config: "snapshot.cfg", Breaks: "TablesFollowTheLog", Simulated: true,
	},

	// The rule for old and empty disks, with one part left out.
	{
		Name:   "trusting", // a restarted node is sure at once
		Edits:  []Edit{{`state = "founded" \/ state = "intact"`, "TRUE"}},
		Config: "rejoin3.cfg", Breaks: "CommittedEntriesAreKept",
	},
	{
		Name:   "nobarrier", // a committed entry makes it sure without naming it
		Edits:  []Edit{{`e.term = term /\ e.cmd.args[self] = FromInt(nonce)`, "e.term = term"}},
		Config: "rejoin3.cfg", Breaks: "NothingCommittedIsLost",
	},
	{
		Name: "uncommitted", // the entry that names it need not be committed
		Edits: []Edit{{appended, appended + ` with (e = m.entries[Len(m.entries)]) {
			if (~sure /\ e.cmd.op = "join" /\ e.term = term /\ e.cmd.args[self] = FromInt(nonce)) { BecomeSure(); }; };`}},
		Config: "rejoin3.cfg", Breaks: "NothingCommittedIsLost",
	},
	{
		Name:   "unnamed", // an unsure node votes in a campaign that did not name it
		Edits:  []Edit{{`sure \/ m.names[self] = nonce`, "TRUE"}},
		Config: "rejoin5.cfg", Breaks: "LogsMatch", Five: true,
	},
	{
		Name: "reask", // it tells the candidate its new nonce, and is asked again in the same term
		Edits: []Edit{
			{voted, "nonce |-> nonces[self], blank |-> blank]; }\n else if (~sure /\\ m.names[self] # nonce) { Support(m); }; }\n macro OnVote"},
			{noted, `Note(m); } else if (role = "candidate" /\ m.from \notin votes /\ m.nonce # nonces[m.from]) {
				Note(m);
				net[m.from] := [type |-> "ask", from |-> self, term |-> term, boot |-> nonce,
				                index |-> LogLast(log), logTerm |-> LastTerm(log, baseTerm), names |-> nonces];
			}; } \* A node votes only`},
		},
		Config: "rejoin5.cfg", Breaks: "LogsMatch", Five: true,
	},
	{
		Name:   "anyentry", // its acknowledgement counts for an entry that does not name it
		Edits:  []Edit{{` /\ (nonces[q] = 0 \/ nonces[q] = named[q])`, ""}},
		Config: "rejoin5.cfg", Breaks: "CommittedEntriesAgree", Five: true,
	},
	{
		Name:   "vote-from-before-restart",
		Edits:  []Edit{{`role = "candidate" /\ m.boot = nonce`, `role = "candidate"`}},
		Config: "late.cfg", Breaks: "NothingCommittedIsLost",
	},
	{
		Name:   "unsure-node-confirms-a-read",
		Edits:  []Edit{{"ok |-> sure]", "ok |-> TRUE]"}},
		Config: "walk3.cfg", Breaks: "MessagesAreHonest",
	},

	// Splits: each is harmless if every step is flushed at once.
	{
		Name:   "early-vote",
		Edits:  []Edit{{`net[m.from] := [type |-> "vote"`, `early[m.from] := [type |-> "vote"`}},
		Config: "leaders.cfg", Breaks: "OneLeaderPerTerm", Split: true,
	},
	{
		Name:   "early-acknowledgement",
		Edits:  []Edit{{`net[m.from] := [type |-> "ack"`, `early[m.from] := [type |-> "ack"`}},
		Config: "leaders.cfg", Breaks: "CommittedEntriesAreKept", Split: true,
	},
	{
		Name:   "leader-counts-unflushed",
		Edits:  []Edit{{ownCopy, "own = sent.index"}},
		Config: "leaders.cfg", Breaks: "CommittedEntriesAreKept", Split: true,
	},
	{
		Name:   "leader-counts-overwritten",
		Edits:  []Edit{{ownCopy, "own = Flushed(sent).index"}},
		Config: "leaders.cfg", Breaks: "CommittedEntriesAreKept", Split: true,
	},
}
