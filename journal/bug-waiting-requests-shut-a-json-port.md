# Requests that waited in the design shut its JSON port

Found by an independent tester (a model), as another form of [an earlier bug](bug-gone-clients-shut-a-port-for-good.md).

- **How it showed.** 34 producers each sent 1 MB, which the design read and kept until a `take`. No `take` was ever read, even after all producers had left.
- **Cause.** The port stopped reading all connections at 32 MiB of requests without a reply, whether or not the node had read them.
- **Fix.** Beyond that bound, a connection may still have one request, unless the node has 32 MiB unread. About 1 MiB of those is taken between two ticks, since the port hears only then how much is unread.
- **Rejected.** To count only unread requests. A design that cannot answer, for want of a majority, would then be given 64 from each connection.
- **Test.** `TestRequestsThatWaitInTheDesignShutOutNoOtherClient`, which fails without the fix.
- **Cost.** A design that keeps what it reads can be given one more request, of up to 1 MiB, for each connection. A `take` behind an unanswered request of its own connection still waits.
