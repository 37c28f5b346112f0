package storeplant

import "slices"

const (
	ownCopy  = "own = IF Flushed(sent).term = term THEN Flushed(sent).index ELSE 0"
	appended = "log := LogConcat(log, m.entries);"
	voted    = "nonce |-> nonces[self], blank |-> blank];\n        };\n    }\n\n    macro OnVote"
	noted    = "Note(m);\n        };\n    }\n\n    \\* A node votes only"
)

// All is every mistake that the store's tests must be able to find.
var All = slices.Concat(assorted, overtaking, stalling, numbering)

var assorted = []Plant{
	// A backup's hold.
	{
		Name:   "hold-lets-writes-pass",
		Edits:  []Edit{{` /\ ~holding;`, ";"}},
		Config: "sweep.cfg",
	},
	{
		Name: "release-after-expiry",
		Edits: []Edit{
			{"{ EndBackup(); }\n        else if (extensions", "{ holding := FALSE; }\n        else if (extensions"},
			{`holding /\ backup.conn = r.conn`, "backup.conn = r.conn"},
		},
		Config: "sweep.cfg",
	},
	{
		Name:   "hold-outlives-its-term",
		Edits:  []Edit{{"bulky := 0;\n        InheritBackup();", "bulky := 0;"}},
		Config: "hold.cfg",
	},
	{
		Name:   "only-the-tools-node-keeps-old-values",
		Edits:  []Edit{{"if (backup.pages > 0) { Preserve(table, saved, added, {e.key}); }", "if (backup.conn > 0) { Preserve(table, saved, added, {e.key}); }"}},
		Config: "cut.cfg",
	},
	{
		Name:   "cut-misses-the-messages-of-its-entry",
		Edits:  []Edit{{"WrapParcels(); };\n            BeginBackup(0);", "skip; };\n            BeginBackup(0);"}},
		Config: "tour-cuts.cfg", Breaks: "CutsEndTheirEntry",
	},
	{
		Name:   "page-without-a-round",
		Edits:  []Edit{{`/\ Head(reads).round <= confirmed`, `/\ (isBackup \/ Head(reads).round <= confirmed)`}},
		Config: "hold.cfg",
	},
	// Commands, request ids and replies.
	{
		Name:   "incr-subtracts",
		Edits:  []Edit{{"ToInt(old) + by", "ToInt(old) - by"}},
		Config: "commands.cfg",
	},
	{
		Name:   "exists-counts-a-key-once",
		Edits:  []Edit{{`{i \in 1..Words(c) : HasString(s, Word(c, i))}`, `{k \in Keys(c) : HasString(s, k)}`}},
		Config: "commands.cfg",
	},
	{
		Name:   "ticket-off-by-one",
		Edits:  []Edit{{"c.ticket < LogBase(ids)", "c.ticket + 1 < LogBase(ids)"}},
		Config: "once.cfg",
	},
	{
		Name:   "apply-passes-pipelined-read",
		Edits:  []Edit{{`await later = <<>> \/ Head(later).index > applied;`, ""}},
		Config: "pipeline.cfg",
	},
	{
		Name:   "read-passes-pipelined-read",
		Edits:  []Edit{{`await later = <<>> \/ Head(later).round > confirmed \/ Head(later).index > applied;`, ""}},
		Config: "pipeline.cfg",
	},
	{
		Name:   "redirect-does-not-bar",
		Edits:  []Edit{{`if (r.conn \in DOMAIN conns) { conns[r.conn] := Barred; };`, ""}},
		Config: "pipeline.cfg",
	},
	{
		Name:   "timed-out-write-says-moved",
		Edits:  []Edit{{"await Expired(patience); DropEntry(FALSE);", "await Expired(patience); DropEntry(TRUE);"}},
		Config: "pipeline.cfg",
	},
	{
		Name:   "retry-is-refused-for-memory",
		Edits:  []Edit{{`noRoom /\ (r.body.id = "" \/ IsNewId(r.body, replies, ids, restore, log, applied))`, "noRoom"}},
		Config: "full.cfg",
	},
	{
		Name:   "set-moved-across-a-command",
		Edits:  []Edit{{"{ Pack(); gathered := Append(gathered, c); }", "{ gathered := Append(gathered, c); }"}},
		Config: "batch.cfg",
	},
	{
		Name:   "set-dropped-across-a-command",
		Edits:  []Edit{{"lastSet := <<>>;\n        };\n    }\n\n    macro Weigh", "};\n    }\n\n    macro Weigh"}},
		Config: "batch.cfg",
	},
	{
		Name:   "read-misses-its-own-batch",
		Edits:  []Edit{{"if (behind > LogLast(log) /\\ gatheredBytes > 0) { Ride(r, c); }", "if (FALSE) { Ride(r, c); }"}},
		Config: "batch.cfg",
	},
	{
		Name:   "read-rides-with-a-refused-write",
		Edits:  []Edit{{`/\ ~noRoom /\ ~holding`, `/\ ~holding`}},
		Config: "ahead.cfg",
	},

	// Replication, reads and snapshots.
	{
		Name:   "read-quorum-of-two",
		Edits:  []Edit{{"Cardinality(quick) + 1 >= Majority", "Cardinality(quick) >= 1"}},
		Config: "walk5.cfg", Five: true,
	},
	{
		Name:   "half-is-a-majority",
		Edits:  []Edit{{`Replicas \div 2 + 1`, `(Replicas + 1) \div 2`}},
		Config: "walk4.cfg",
	},
	{
		Name:   "follower-commits-past-match",
		Edits:  []Edit{{"Min(m.commit, last)", "Min(m.commit, LogLast(log))"}},
		Config: "elections.cfg",
	},
	{
		Name:   "snapshot-merged-into-table",
		Edits:  []Edit{{"table := <<>>;", ""}},
		Config: "catchup.cfg",
	},
	{
		Name:   "snapshot-misses-an-increment",
		Edits:  []Edit{{`\cup Noted(changes, i, "strings")`, ""}},
		Config: "catchup.cfg",
	},
	{
		Name:   "snapshot-keeps-a-dropped-row",
		Edits:  []Edit{{"TakeRows(m.changedRows, m.goneRows);", "TakeRows(m.changedRows, {});"}},
		Config: "links.cfg",
	},
	{
		Name:   "piece-lacks-a-changed-string",
		Edits:  []Edit{{"changed |-> Present(table, written)", "changed |-> Present(table, {})"}},
		Config: "transfer.cfg", Breaks: "MessagesAreHonest",
	},
	{
		Name:   "piece-lacks-a-changed-row",
		Edits:  []Edit{{"changedRows |-> Present(rows, writtenRows)", "changedRows |-> Present(rows, {})"}},
		Config: "links.cfg", Breaks: "MessagesAreHonest",
	},
	{
		Name:   "changes-forgotten-too-soon",
		Edits:  []Edit{{"ForgetChanges(mark);", "ForgetChanges(applied);"}},
		Config: "transfer.cfg",
	},
	{
		Name:   "backup-shows-a-later-row",
		Edits:  []Edit{{"Preserve(rows, savedRows, addedRows, {e.key});", "skip;"}},
		Config: "rows.cfg",
	},
	{
		Name:   "trust-keeps-its-term",
		Edits:  []Edit{{"EnterTerm(Max(term + 1, unusedTerm));", ""}},
		Config: "trust.cfg",
	},
	{
		Name:   "an-era-is-entered-sure",
		Edits:  []Edit{{"{ MissTrust(m); };", "{ lineage := m.lineage; };"}},
		Config: "eras.cfg",
	},
	{
		Name:   "an-era-is-entered-with-an-armed-witness",
		Edits:  []Edit{{"boot[self] := FALSE;", ""}},
		Config: "eras.cfg",
	},
	{
		Name: "second-trust-votes-for-any-log",
		Edits: []Edit{{
			`applied = Hollow \/ UpToDate`,
			`applied = Hollow \/ (LastTerm(log, baseTerm) >= EraTerms /\ m.term - LastTerm(log, baseTerm) >= EraTerms) \/ UpToDate`,
		}},
		Config: "trust.cfg",
	},
	{
		Name:   "loading-group-calls-an-id-new",
		Edits:  []Edit{{`~restore.loading /\ c.ticket <= LogLast(ids)`, "c.ticket <= LogLast(ids)"}},
		Config: "epoch.cfg",
	},
	{
		Name:   "restored-group-calls-a-foreign-id-new",
		Edits:  []Edit{{`~restore.loading /\ c.ticket <= LogLast(ids)`, "~restore.loading"}},
		Config: "epoch.cfg",
	},
	{
		Name:   "any-higher-era-is-entered",
		Edits:  []Edit{{"if (IsForeign(m, term, lineage)) { skip; }", "if (FALSE) { skip; }"}},
		Config: "eras.cfg",
	},
	{
		Name:   "ids-are-shed-below-their-level",
		Edits:  []Edit{{`serving /\ logLevel >= Edition`, "serving"}},
		Config: "shed.cfg",
	},
	{
		Name:   "ids-are-shed-with-memory-to-spare",
		Edits:  []Edit{{`(pressure = MemoryFull \/ crowded # {}) /\ onceBytes >`, "onceBytes >"}},
		Config: "shed.cfg",
	},
	{
		Name:   "higher-era-is-entered-after-a-lost-disk",
		Edits:  []Edit{{"if (IsForeign(m, term, lineage)) { skip; }", "if (FALSE) { skip; }"}},
		Config: "unrelated.cfg",
	},
	{
		Name:   "one-era-is-taken-for-one-history",
		Edits:  []Edit{{`m.lineage # lineage /\ ~(IF`, `m.term \div EraTerms # term \div EraTerms /\ ~(IF`}},
		Config: "unrelated.cfg",
	},
	{
		Name:   "tags-are-ignored",
		Edits:  []Edit{{`lineage = <<>> /\ IsUntied(m.term, term)`, "FALSE"}},
		Config: "tags.cfg",
	},
	{
		Name:   "snapshot-drops-its-changes",
		Edits:  []Edit{{"table := m.changed @@ table;", "skip;"}},
		Config: "transfer.cfg",
	},
	{
		Name: "snapshot-that-waited-never-goes-on",
		Edits: []Edit{
			{"(reserve = MemoryFull) { TakeChanges(m); }", "(reserve = MemoryFull) { TakeChanges(m); grace := -1; }"},
			{"{ AskForPiece(m); }\n            else { Ack(m, FALSE, commit); };", "{ if (grace >= 0) { AskForPiece(m); }; } else { Ack(m, FALSE, commit); };"},
		},
		Config: "transfer.cfg",
	},
	{
		Name:   "shed-ids-leave-their-tickets-good",
		Edits:  []Edit{{"{ ForgetOldest(); }; };", "{ replies := Remove(replies, LogAt(ids, i)); }; };"}},
		Config: "shed.cfg",
	},
	{
		Name: "given-up-history-is-kept",
		Edits: []Edit{
			{"if (Contradicts(m, log, baseTerm, commit))", "if (FALSE)"},
			{`isSent \/ TermAt(log, baseTerm, commit) = term`, "TRUE"},
		},
		Config: "trust.cfg",
	},
	{
		Name:   "commit-an-older-term",
		Edits:  []Edit{{`stored[p] > commit /\ stored[p] >= first`, "stored[p] > commit"}},
		Config: "walk3.cfg",
	},
	{
		Name:   "read-before-first-commit",
		Edits:  []Edit{{`~serving /\ applied = LogLast(log)`, "~serving"}},
		Config: "pipeline.cfg",
	},
	{
		Name:   "read-without-a-round",
		Edits:  []Edit{{`reads # <<>> /\ Head(reads).round <= confirmed`, "reads # <<>>"}},
		Config: "pipeline.cfg",
	},
	{
		Name:   "read-on-an-earlier-round",
		Edits:  []Edit{{"later) ELSE round + 1", "later) ELSE round"}},
		Config: "walk3.cfg",
	},
	{
		Name:   "fence-of-a-minority",
		Edits:  []Edit{{"Cardinality(batch.seen) >= Majority", "Cardinality(batch.seen) >= Majority - 1"}},
		Config: "three.cfg",
	},
	{
		Name:   "fence-keeps-an-old-term",
		Edits:  []Edit{{"if (t > term) { EnterTerm(t); };", "if (t > term) { term := t; };"}},
		Config: "leaders.cfg",
	},
	{
		Name:   "unsure-node-in-a-fence",
		Edits:  []Edit{{"if (sure) { fence := term; };", "fence := term;"}},
		Config: "walk3.cfg",
	},
	{
		Name:   "fenced-read-passes-a-write",
		Edits:  []Edit{{`slim /\ behind <= applied`, "slim"}},
		Config: "pipeline.cfg",
	},
	{
		Name:   "fenced-read-passes-a-read",
		Edits:  []Edit{{` /\ reads = <<>> /\ ~IsDue`, ` /\ ~IsDue`}},
		Config: "pipeline.cfg",
	},
	{
		Name:   "fenced-read-passes-a-pipelined-read",
		Edits:  []Edit{{` /\ ~IsDue(later, applied)`, ""}},
		Config: "pipeline.cfg",
	},
	{
		Name:   "late-append-cuts",
		Edits:  []Edit{{`last > m.index /\ ~HasEntry(log, baseTerm, last, m.entries[Len(m.entries)].term)`, "last > m.index"}},
		Config: "elections.cfg",
	},
	{
		Name:   "late-snapshot-cuts",
		Edits:  []Edit{{`else if (applied # Hollow /\ HasEntry(log, baseTerm, m.index, m.logTerm)) { Ack(m, TRUE, m.index); }`, ""}},
		Config: "catchup.cfg",
	},
	{
		Name:   "ids-missing-from-snapshot",
		Edits:  []Edit{{"replies |-> replies, asked |-> asked, ids |-> ids, bytes |-> onceBytes", "replies |-> <<>>, asked |-> <<>>, ids |-> NewLog(LogBase(ids)), bytes |-> 0"}},
		Config: "catchup.cfg", Simulated: true,
	},

	// The rule for old and empty disks, with one part left out.
	{
		Name:   "empty-disks-elect",
		Edits:  []Edit{{`nodes = Node /\ Cardinality(blanks) < Majority`, "nodes = Node"}},
		Config: "blank.cfg",
	},
	{
		Name:   "trusting", // a restarted node is sure at once
		Edits:  []Edit{{`state = "founded" \/ state = "intact"`, "TRUE"}},
		Config: "walk3.cfg",
	},
	{
		Name:   "nobarrier", // a committed entry makes it sure without naming it
		Edits:  []Edit{{`e.term = term /\ e.cmd.args[self] = FromInt(nonce)`, "e.term = term"}},
		Config: "walk3.cfg",
	},
	{
		Name: "uncommitted", // the entry that names it need not be committed
		Edits: []Edit{{appended, appended + ` with (e = m.entries[Len(m.entries)]) {
			if (~sure /\ e.cmd.op = "join" /\ e.term = term /\ e.cmd.args[self] = FromInt(nonce)) { BecomeSure(); }; };`}},
		Config: "walk3.cfg",
	},
	{
		Name:   "unnamed", // an unsure node votes in a campaign that did not name it
		Edits:  []Edit{{`sure \/ m.names[self] = nonce`, "TRUE"}},
		Config: "reboots.cfg", Five: true,
	},
	{
		Name: "reask", // it tells the candidate its new nonce, and is asked again in the same term
		Edits: []Edit{
			{voted, "nonce |-> nonces[self], blank |-> blank]; }\n else if (~sure /\\ m.names[self] # nonce) { Support(m); }; }\n macro OnVote"},
			{noted, `Note(m); } else if (role = "candidate" /\ m.from \notin votes /\ m.nonce # nonces[m.from]) {
				Note(m);
				net[m.from] := [type |-> "ask", from |-> self, term |-> term, lineage |-> lineage, boot |-> nonce,
				                index |-> LogLast(log), logTerm |-> LastTerm(log, baseTerm), names |-> nonces];
			}; } \* A node votes only`},
		},
		Config: "walk3.cfg", Five: true,
	},
	{
		Name:   "anyentry", // its acknowledgement counts for an entry that does not name it
		Edits:  []Edit{{` /\ nonces[q] \in {0, named[q]}`, ""}},
		Config: "reboots.cfg", Five: true,
	},
	{
		Name:   "vote-from-before-restart",
		Edits:  []Edit{{`role = "candidate" /\ m.boot = nonce`, `role = "candidate"`}},
		Config: "reboots.cfg",
	},
	{
		Name:   "unsure-node-confirms-a-read",
		Edits:  []Edit{{"ok |-> sure]", "ok |-> TRUE]"}},
		Config: "walk3.cfg",
	},

	// Splits: each is harmless if every step is flushed at once.
	{
		Name:   "early-vote",
		Edits:  []Edit{{`net[m.from] := [type |-> "vote"`, `early[m.from] := [type |-> "vote"`}},
		Config: "walk3.cfg", Split: true,
	},
	{
		Name:   "early-acknowledgement",
		Edits:  []Edit{{`net[m.from] := [type |-> "ack"`, `early[m.from] := [type |-> "ack"`}},
		Config: "walk3.cfg", Split: true,
	},
	{
		Name:   "leader-counts-unflushed",
		Edits:  []Edit{{ownCopy, "own = sent.index"}},
		Config: "walk3.cfg", Split: true,
	},
	{
		Name:   "leader-counts-overwritten",
		Edits:  []Edit{{ownCopy, "own = Flushed(sent).index"}},
		Config: "leaders.cfg", Split: true,
	},
}
