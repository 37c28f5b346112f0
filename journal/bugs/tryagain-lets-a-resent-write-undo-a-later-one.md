# At `TRYAGAIN`, libraries resent a write past a later one, or a whole pipeline

**Found by** an independent tester (a model), in 0.5.0.

**How it showed.** With a payer locked, ioredis sent `MSET payer 500 state first` and `SET state second`. Both got `OK`, and `state` was `first`. go-redis ran the `INCRBY` behind a refused `GET` three times.

**Cause.** `TRYAGAIN` was an ordinary error of the design, so the commands behind it ran. Libraries resend at that code by themselves.

**Fix.** The gateway puts `ERR the cluster answered:` before each error of a design that begins with such a code, as the proxy did. The list of codes is in `respio`, once.

The gateway's own `CLUSTERDOWN` had the same flaw at a host's address, where it bars only one group. There it keeps its bare code only for redis-py and rueidis.

**Not chosen.** Keeping the bare code when no request waits behind it: one can cross the reply. Barring the lane: a locked key would cost each client its connection.

**Cost.** Callers now see the error that their library used to retry.

**Test.** `TestNoErrorOfADesignMakesALibraryResend`, and `TestAHostGivesGoRedisNoClusterDownAheadOfAnotherGroupsWrite`.
