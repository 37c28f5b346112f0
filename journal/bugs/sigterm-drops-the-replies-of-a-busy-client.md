# On SIGTERM, the proxy dropped the replies of a client that never fell silent

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** 20 increments ran, and 12 were answered.

**Cause.** The proxy left its loop at a deadline, and the queues of connections that it had not ended were freed.

**Fix.** It returns only once it has ended every connection, which delivers their replies.

**Test.** `TestAProxyThatStopsEndsEvenTheConnectionsThatNeverRest`.
