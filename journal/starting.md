# What starting a cluster costs

Six shared cores, with the binary already built. Times are in seconds.

| | `up` | `status` | `down` |
| --- | --- | --- | --- |
| 1 group | 0.7 | 0.02 | 0.02 |
| 120 groups in 5 hosts | 0.8–1.0 | 0.02 | 0.3–0.6 |
| 120 groups in 600 processes | 5.0–6.0 | 0.2 | 0.4–0.6 |

One group's 0.7 s is its first election timeout. For 600 processes I expected the cluster file, which each parses whole, but that was 6% of
the profile. About a fifth was the collection forced after recovery, which yields in a loop while it waits for its helpers to get a core.
It is now forced only for a heap of 16 MiB or more. `up` went from 6.0 and 5.0 s to 4.2 and 4.5 s, and each idle process keeps 0.5 MiB more.

`build` takes 0.2 s when nothing changed, and 9 to 11 s with empty caches. Leaving out the debugging information
(`-ldflags=-w -gcflags=all=-dwarf=false`) took the compiler's part from 9.5 and 10.0 s to 8.5 and 8.3 s, and the binary from 18 MB to 14.
That is paid once, and a node's core dump is worth more, so the information stays.
