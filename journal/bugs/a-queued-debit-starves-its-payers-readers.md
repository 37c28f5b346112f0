# One queued debit made a healthy store refuse its payer's readers

It came with [the fix for a locked payer's reader](a-reader-of-a-locked-payer-holds-up-its-covered-debits.md), and no release has it.

**Found by** an independent tester (a model) of that fix, on a real cluster, in 5 runs of 6. The design of 0.5.0 showed it in none of 3.

**How it showed.** 150 clients each fund one account and pay that on to other groups. One more debit is covered by the balance, but not beside those under way, so it is queued. Reads then waited 1.2 s and got `TRYAGAIN`. No answer was wrong.

**Cause.** `BreakPromise` marked the key of any overdue token as stuck, also a queued debit's. Covered debits then passed the reader, so nothing drained the lock.

**Fix.** `FollowLate` in Locking.tla looks at each message that names an overdue token, as a queued debit's retry does after each settle. If the message sends nothing, the token is not stuck. If it sends something, the token is stuck again.

| Tried | Result |
| --- | --- |
| Only a command that began at once can be stuck | The reader got its turn. But a queued debit that later went to a paused group held covered debits up for 896 ms, against 286 ms. |
| The funds come from another group, in the load of a real cluster | The debit never stayed queued, in 4 runs: what is credited but not yet paid on soon covers it. It takes funds from the payer's slot, in one pipeline with the payment. |

**Tests.** The scene `queued-debit` fails without the fix, and `queued-stuck` with the first row's. The payee's group is slow in both, so that debits always overlap. Two earlier scenes had not shown it.
On a real cluster, a read got `TRYAGAIN` in 2 runs of 3 before the fix, and took 0.73 s in the third. With it, none of 18 reads in 3 runs took over 0.1 s.

**Cost.** While a leader has an overdue token, it looks up each argument of each message. A queued debit also no longer [shows a new leader that its payer is stuck](a-new-leader-does-not-know-a-stuck-payer.md).

**What is left.** Without a reader, nothing drains the lock. So the queued debit's own client still gets `ERR outcome unknown`, and the debit ends once it is covered or the others pause.
