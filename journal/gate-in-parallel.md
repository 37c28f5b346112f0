# Running the gate's searches side by side

**Problem.** The store's gate took 86 and 98 s on 32 cores, and kept only 11 or 12 of them busy. Its checks are small, so most levels of a search are too narrow for 32 workers.
The splits were judged only after all checks.

| Change | Seconds, one run each | CPU seconds |
| --- | --- | --- |
| Before | 86, 98 | about 1,000 |
| A check for every four cores at once, each with half the cores as workers, and the splits beside them | 36 | 720 |
| The same with `GOGC=400` | 32 | 700, at 12 GB where it was 5 |

The last was not kept. The CPU time fell because each worker fills memos of its own, and there are fewer workers.

The report is still that of the first failing check in the settings' order: a failure ends only the checks after it. Searches that share the machine stop at half the memory limit,
and are then run again alone. So a design that passed before cannot become incomplete.

**At release 0.3.0** the checks had grown, and another machine of 32 cores took 61 and 58 s. Compiling now runs beside the checks, and `GOGC` is 300.
The first machine then took 51 and 48 s; the other was not timed again.
