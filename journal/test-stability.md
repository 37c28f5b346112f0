# Tests that failed once

**Problem.** CI failed twice on tests that had passed many times by hand. The second log did not even show which: a client library's messages about refused dials had buried the name.
So the whole suite was run again and again, at load averages of 70 to 450, and each failure was traced.

| Failure | Cause | Whose fault | Mended by |
| --- | --- | --- | --- |
| `text file busy` | A program was written while another goroutine forked, and the child held it open. | A test's, and possible in the product | Holding `syscall.ForkLock` while a program is written |
| `directory not empty`, on wiping a dead host | The checker made its file in that folder each second. | The product's | Only a host makes that file. |
| A host passed its memory budget | Garbage, while the collector waited for a core | The product's | [The brake](memory-budget.md) |
| An idle group never rested | One missed beat restarted its idle timer. | The design's | Only a silent follower does. |
| A copy never shrank | Its trimming stopped when the log went quiet. | The product's | Trimming goes on. |
| "The load went on" never came true | Clients of the register and the lock duelled, with a backoff shorter than a round. `INSTEP_FLUSH_DELAY=40ms` showed it every time. | The tests' | An exponential backoff, and a limit on standing still in place of a rate |
| `verify` panicked after an upgrade | Workers shared an encoder that appended to a list. It showed once in about fifteen runs. | The product's | The list is replaced, and never changed. |
| A cached node binary was gone | One build pruned it as unused, just as another took it. | The product's | Both lock the cache. |
| "A refused write never applies" | The audit had sent the write again, and blamed the first attempt. | The audit's | Its judge knows the second attempt. |

The wrong guess was that a busy machine only needs longer deadlines. Six of the nine were faults of the product or its store.

## A fuzzer that failed at its deadline

CI failed a third time, in `FuzzAClientsBytes`, with `context deadline exceeded` and no input. The target uses no context. The message came from Go 1.26's coordinator of fuzzing:
when `-fuzztime` ends, it wakes on the parent context, and excuses the error only if it equals that of the child. The parent's channel closes before the child is cancelled, so the child's error can still be nil.
That is read from `internal/fuzz/fuzz.go`, and was not reproduced. With sixteen targets in each run it was bound to come. A number of inputs sets no deadline, so each target now gets about as many as it had in 5 s on 32 cores.

## A starved machine

One run of the suite shared its machine with two other suites, at a load average of 380. Eight tests failed that were not known to be broken. In five a write timed out as "outcome unknown".
In two the clients got too few answers: to reach a planted mistake, and to see `UNLINK` change anything. The last found [a wrong count of tries](unanswered-requests.md#how-many-tries), which is mended. No test was changed.
So the suite can still fail when it gets a tenth of the cores that it sees.

## Making the suite quicker

It took 152 s. Six end-to-end tests ran alone for 86 s before the others began, and the longest tests of six other packages ran one after another. They now run side by side.
With the changes below, it takes 95 s.

The audit and the end-to-end tests each took about 1,300 CPU seconds under load, and each wrote 24 GB. Side by side they starved each other, so CI runs the audit afterwards, by itself.
Packages that only compute run at the lowest priority. That matters where the kernel shares cores by session: each host has a session of its own, while all tests and their clients share one.
