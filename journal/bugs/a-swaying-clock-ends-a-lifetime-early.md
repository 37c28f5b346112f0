# A clock that sways ends a lifetime early

**Found by** a model that compared the manual's promises. **Fixed for the store's ids.** It is open for keys and alarms.

**How it showed.** In the simulator, a leader's clock is 450 ms behind as it takes `FCALL once 1 k id 5 INCR k`, and then 450 ms ahead. A repeat after 4.8 s ran again. A lease of 5 s likewise got a second holder.

**Cause.** A leader goes by its own clock while that is within 500 ms of a poll, and a poll's result may be a wrong clock's that is within 500 ms of the others. So a lifetime can begin about a second early, and the time can be 500 ms ahead at its end.

**Fix,** behind level 56. An id with a number of seconds is kept 2 s longer. One with `@T` needs nothing: if it ends early, a repeat gets `IDEXPIRED`.
A client cannot tell when the level rises, so `judge` lets an id end anywhere in those 2 s.

**Tried for keys.** A leader never goes by its own clock, and a poll waits 100 ms for every node, so that its result is the median. With all five nodes up, the lease then lasted. With two paused, it got a second holder after 4.6 s.

**No rule with one time can close it,** while a bare majority may serve. Say that three nodes read t, t and t + 450 ms. Either two are slow or one is fast, and the leader cannot tell which.
A time below t + 450 ms may begin a lifetime early, and one above t may end another early.

| Option, judged on paper | Why not |
| --- | --- |
| The same margin for keys | With right clocks they must end to the millisecond. |
| A smaller slack | It only shrinks the error, and right clocks would then disagree. |
| Two times in each entry: an early one for ends, and a late one for beginnings | It is exact, and is the way to close this. It takes a poll for each batch that needs the time, and a second time in every machine's state. It was not tried. |
| Refuse a repeat within the margin | The proxy would resend it until the margin is over. |

**Tests.** The scene `swaying-id` failed without the margin. `swaying-lease` is expected to fail.

**Cost.** An id can be used anew only 2 s after its lifetime, and takes its memory for that long.
