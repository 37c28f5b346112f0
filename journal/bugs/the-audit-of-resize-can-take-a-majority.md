# The audit of `resize` can take a group's majority

It was a fault of the test. `TestResize` with `-long` failed so twice, at load averages of about 60 and 210.

**How it shows.** `resize --remove` of the dead machine exited with 3, six times: "group 0 has no majority without it". The test ends there, so that run's answers were not judged.

**Cause.** The test waits at most 2 s between faults, and not for a recovery. With one machine dead, it cut the power of a second. It cut that of a third 0.3 s before the second had booted.
Both came back as `unknown`, so only two nodes of five counted, and the group waited, [as it is meant to](../../docs/repairing.md#after-a-power-cut).

**The refusal is right.** A write may be only on the dead machine and the two that cannot vouch for their disks. `resize` [promises](../../docs/resizing.md#when-something-fails) to remove a dead machine only with a majority that has caught up. It moved nothing, and named both ways out.

**The replacement** keeps the faults, their timing, the load and the six tries. It excuses only the refusal "has no majority without it", only while removing the dead machine, and only once.
`status` must then show a group that does not serve, with two unsure nodes on machines whose power the test has cut. The dead machine is started, and every group must be whole within the usual minute, without `trust`.
It is killed again, and `resize --remove` must exit with 0, under what is left of the five faults. The books, every answer and the recording are judged as before.
