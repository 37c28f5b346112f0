# Gaps that came and went as machines returned

On ten machines, the verdict showed three gaps for about 10 s after power came back, and then `pass` again. Such a gap raises an alert for nothing.
The audit had only asked for a verdict after each fault. Asking `status` five times a second found three causes, and each needs only one machine to fail.

| Cause | Seen | Mend |
| --- | --- | --- |
| A checker is back before the host on its own machine. Its copy of that host is short, and it fetches the next checker's only once the host grants a stream. | In both of the two runs that cut a checker's machine for 1 s and held its host up for 3 s. Not after 20 s, when the next checker had already judged the end. | The checker stays silent until its own hosts have answered, so the next one takes its turn. |
| Other nodes read a returned host's messages before its keeper has dialled it again. To the worker, a silent host has sent what its copy lacks. | In one of two rounds in which three of ten machines returned. | A new gap beside a silent host is reported only once it has lasted a minute. It was 5 s at first, but on 40 machines a host took 20 s to recover from a power cut. |
| A stand-in hands a share back, and keeps only the stream of the first checker's own host. That stream was thin, so it starved for the others' messages for a second. | In 1 of 4 runs that cut the same machine five times, 1 to 3 s after each return. | When one of a keeper's streams ends, the rest begin again. The copy is still behind for as long as that takes. |

Two other mends were considered, and not built. The keeper could fetch the other copy while the host is silent, but it orders parts by the branches that the host's grant names.
The worker could wait for every silent host, but then a machine that is lost for good would stop the check.

The cost is that a true gap at a silent host shows a minute later, and that the pins stay for that long. The verdict covers no later time meanwhile, so `verify` waits, and gives no pass over it. A failure is never held back.

One wrong guess was the audit's own. It held a returning host up with a signal, which on a busy machine came after the host had booted and sent messages. That is a second fault, and its gap was true.
