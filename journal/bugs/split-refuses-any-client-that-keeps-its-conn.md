# `split` refuses a right design whose model's client keeps its `conn`

**Open.** `TestAReplyMayBeLostOnAConnectionThatIsReopened` is expected to fail.

**Found by.** An independent tester (a model) of the compiler.

**Design.** A durable counter has a lazy statistic that no reply shows. The model's client sends three requests on one `conn`, with `MaxCrashes = 1`. It is `internal/checker/split/testdata/keeper`.

**How it showed.** `build` refused the lazy write for the history add, restart, add, reply 2. That is legal: the first ran, and its reply was lost. The design is built if the client takes a new `conn`.

**Cause.** With `Reconnects`, one `conn` spans a restart. The unsplit model sends a reply with its step, and `seen` in `explain.go` gives a lane's replies only in order. So only the split model can lose a reply and deliver a later one.

**Since 0.5.0.** It came with a fix: 4ce58896, which [hears such a client after a restart](a-send-reopens-a-broken-connection.md). Release 0.5.0 builds the design.

**Sketch of a fix,** not tried. Let a restart drop any suffix of each of that node's lanes in the explainer, or give a reopened connection a new lane.
