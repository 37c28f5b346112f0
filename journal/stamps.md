# What a stamp depends on

**Problem.** `splits.sum` digested the sources and a chosen few settings. `never` was not among them, so taking it away built an
unsafe early send on the old stamp. A changed comment, meanwhile, reran the store's checks for over a minute, and the tool was a
number that someone had to remember to raise.

**The design.** Digesting tokens was the first idea. It needs a second account of which comments mean something: the algorithm is
one, and so are `@durable` and `@type`. The lowered design is that account already, so the stamp digests it, by reflection, so that
a new field cannot be left out. Positions count only as equal or not, since splits and branches are identified by them.

**The settings** all count, even a timer's period, which no model reads. A list of those that matter is what had gone wrong.
Waivers are left out because they are applied at each build, and a check's stamp leaves out the other checks.

**The tool** is its version and a digest of the packages that the checker imports. A digest of the running binary would need no
upkeep, but would differ between Go releases, and the store's committed stamps would then never be of use. The digest is a generated
file, and a test fails when it is stale.

**Cost elsewhere.** Random walks draw their weights by position, so a stamp can outlive a change of layout that would give other
walks. That is a pass of the same model under another seed.
