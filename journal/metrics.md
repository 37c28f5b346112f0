# A library for the metrics

Metrics were first formatted by hand, because a client library is compiled into every design's binary and a cluster
has 600 of those. Then I measured it, with 100 idle processes of the store on six shared cores.

| | By hand | VictoriaMetrics/metrics 1.45 | client_golang 1.25 | The same, without gzip |
| --- | --- | --- | --- | --- |
| Binary, MB | 14.8 | 14.8 | 18.0 | 18.1 |
| Modules linked | 5 | 8 | 13 | |
| `instep build` with empty caches, s | 10.2, 8.9 | 10.1, 9.9 | 11.3, 10.5 | |
| Resident memory of a process, MiB | 11.8 | 12.0 | 13.8 | 13.9 |
| Of that, not shared with the others | 3.3 | 3.4 | 3.7 | 3.7 |
| The same after ten scrapes | 3.8 | 3.8 | 6.5 | 4.4 |
| CPU while idle, ms a second | 4.3, 3.2 | 4.8 | 4.1 | 3.6 |
| CPU for a scrape, ms, with idle work meanwhile | 1.0, 0.8 | 0.9 | 2.1 | 1.1 |

**client_golang without gzip** costs 0.6 MiB for each process, which is 0.4 GB of the 83 GB that the target's 600 hold, and
about 1.4 s of a first build. The differences in idle CPU are within the noise. That is cheap for escaping and
formats that are someone else's to keep right: the hand-written page quoted labels by Go's rules, which are not Prometheus's.

VictoriaMetrics' package is nearly free, but in the trial it replaced only the two simplest formats and dropped the help texts. Labels and
histograms would have stayed ours.

The loop keeps plain integers, and a scrape turns them into constant metrics in a registry of its own. So no step touches the library.
