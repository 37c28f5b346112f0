# `ASK` and a close ended the process of an application on ioredis

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** Processes exited with an unhandled `Connection is closed` during elections.

**Cause.** A node that won while it held a request sent `ASK` with its own address, and closed. ioredis sent `ASKING` there, and nothing awaits that.

**Fix.** ioredis gets `MOVED` by way of another node, as clients without a name do.

**Test.** `TestIORedisGetsNoASKOnAConnectionThatIsThenClosed`.
