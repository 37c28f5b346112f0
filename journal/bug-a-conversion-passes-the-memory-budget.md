# Converting data to a changed design passes the memory budget

**Found by** a model, by reading. **Still open.**

**How it showed.** One group of three had 170 MB and `--memory 400`. An upgrade that adds a field took its hosts to 724, 725 and 798 MiB resident. It completed, but a cgroup of that size would have killed them.

**Cause.** `convert.State` takes a node's whole state as one string, and builds each variable and then the result beside it: 64 MiB more for 16 MiB, before the node loads that. It does so for any change of design. The rehearsal also runs before the budget is set.

**Why it is open.** Fewer copies would still leave two, and the store fills three quarters of its budget. The conversion has to stream from the checkpoint into the node, and a rule of a migration takes a whole variable. That was not tried.

**Test.** `TestAConversionFitsInTheRoomThatTheStoreLeaves` in `disk/convert` is expected to fail.
