# `split` refuses a right design whose model's client keeps its `conn`

**Found by.** An independent tester (a model) of the compiler.

**Design.** A durable counter has a lazy statistic that no reply shows. The model's client sends three requests on one `conn`, with `MaxCrashes = 1`. It is `internal/checker/split/testdata/keeper`.

**How it showed.** `build` refused the lazy write for the history add, restart, add, reply 2. That is legal: the first ran, and its reply was lost. The design is built if the client takes a new `conn`.

**Cause.** With `Reconnects`, one `conn` spans a restart. The unsplit model sends a reply with its step, and `seen` in `explain.go` gives a lane's replies only in order. So only the split model can lose a reply and deliver a later one.

**Since 0.5.0.** It came with a fix: 4ce58896, which [hears such a client after a restart](a-send-reopens-a-broken-connection.md). Release 0.5.0 builds the design.

**Fix.** A restart that lets clients reconnect is noted with its port and node. The explainer puts a mark in each of that node's lanes that has replies on their way. A reply behind a mark may be seen next, and those before it are then lost. Lanes of other nodes keep their order.

**Not chosen.** To drop each suffix of each lane at the restart, which would multiply the worlds by the lanes' lengths.

**Wrong guess.** A mark was first told by its empty value, but the zero of that type is the integer 0.

**Test.** `TestAReplyMayBeLostOnAConnectionThatIsReopened`. `TestAWriteMayNotBeLostOnAConnectionThatIsReopened` requires that the same design is refused if its counter is lazy.
