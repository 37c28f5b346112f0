# Three intact machines of five do not serve after clean stops

**Found by** the model that added [seals](../seals.md#the-price). It is **open,** and costs only time.

**How it shows.** All five hosts stop cleanly, and three start again with whole disks. The group does not serve until a fourth is back. `status` says whom they wait for.

**Cause.** A host that has left a seal opens no links until three of its four referees know of its start.

**Why it stays.** With two referees, [two old seals could count](two-old-seals-undo-a-trust.md), and confirmed writes would be lost. `old_disks = 1` or less rules that out, and then the three serve.

**Test.** `TestThreeOfFiveServeAfterCleanStops` in `ops/cluster` is expected to fail.
