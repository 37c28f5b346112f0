# Founding, finding and fencing processes

**Founding** must happen once. A flag on each host would make a failed first start (a port in use) either lose the right
to found or keep it for ever. A mark in the data folder would come back with a backup. So creation leaves a ticket per
host beside the witnesses, in memory, and the host deletes it once it has all its ports. The price: a reboot between
creating a cluster and its first start leaves blank nodes, and the folder must be made again.

**Finding processes.** Pid files go stale. Each process holds a lock on a file, and the kernel names the holder.

**Rolling restarts** need no supervisor and no remote shell: a host drains, stops and executes its binary again.
Four restarts of six groups under 20,000 operations a second, two in each layout, gave no error and no unknown outcome,
with gaps below 0.1 s. One of 1,000 processes on 16 overloaded cores took 15 s, with no error, one write of unknown
outcome in 150,000 operations, and a longest gap of 0.57 s. [draining.md](draining.md) has a cause.

**Fencing.** A replaced machine that is alive is a second copy of a voter. Refusing an old generation is not enough,
because hosts that have not heard of the new one could form a majority with it. So `replace` counts, in each group, the
seats that did not confirm or that have an old machine of their own, and lets the new one start only if they are no
majority or every other seat confirmed.

The first trial at 1,000 processes, with 40 loopback addresses as machines sharing one folder, failed in two ways. The
hosts each took a turn to parse the cluster file under a lock, and most missed the 2 s timeout. And a supervisor
restarted a fenced host from the revised file, as its own replacement. Hosts now take a turn only to write, and a
supervisor names the generation that it starts. The second trial fenced the machine in 10 s.
