# A `join` that was run again kept the programs of its first try

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** An upgrade came between two tries. The machine joined with the old design, and a node that was moved there waited for good.

**Cause.** The programs were fetched only into a folder without a `cluster.toml`.

**Fix.** Each try fetches them, until the machine is in the roster.

**What is left.** `resize` does not refuse a spare that 0.5.0 left with an old design. Remove it, and join it again.

**Test.** `TestAJoinThatIsRunAgainFetchesTheProgramsAgain`.
