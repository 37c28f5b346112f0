# A scan of a machine's strings meets one that the trial put there

**Found by** a tester of [the refusal of foreign strings](a-string-of-another-slot-reads-as-absent.md), with 18 small machines.

**How it shows.** A machine stores only integers, and counts `{k \in DOMAIN s.strings : ToInt(s.strings[k]) > 0 /\ ClusterSlot(k) = ClusterSlot(c.key)}`.
`build` refuses it with `expected the text of an integer, but the value is "{k}"`. No command stores that value.

**Cause.** `Trial.tla` marked `s.strings` with an entry that held the command's key, and a scan saw that entry.

**Fix.** The trial has no mark any more. The compiler follows the function instead, as it does for nodes.

**Test.** `TestAScanMayUseAValueBeforeItTestsTheSlot`, in `internal/selftest/machines`.
