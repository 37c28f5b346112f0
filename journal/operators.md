# An operator's ordinary acts

Four acts each took a machine or its clients out, and nothing said so.

**Root in the service's folder.** The folder is private to the service's user, so operators use `sudo`. `rotate` then left a `cluster.toml` that the
service could not read, and `upgrade` a `bin/versions` that it could not write. About 30 places in the tool make files in a folder. These were weighed, and only the last was built:

| Option | Why not |
| --- | --- |
| Refuse root | `sudo -u instep` needs a home for Go's cache, and cannot read the operator's key files or design. |
| Become the user at the start | The same, and `sudo instep backup -o /root/x`, which worked, would fail. |
| Become the user, and keep `CAP_DAC_OVERRIDE` | It reads everything, but the authority's key, backups and root's build cache would then belong to the service. |
| A `chown` at each place | The next new place forgets it. |
| One sweep, `HandOver` | |

The sweep gives root's files under the folder to the user. It runs when any command with `--dir` ends, and in `WriteFile` before the rename, because hosts
act on those files while the command still runs, and a command can be killed. A supervisor, host or checker that root starts sweeps, and then becomes the user.
The user controls the names in the folder, so the sweep follows no link out of it and skips files with a second name. It costs root a walk of the folder for each file that it writes.

The user is the owner of `run/`, and not of the folder: a cluster that root has always run in someone's folder must stay root's, or its witnesses would move.
An owner who cannot reach the folder is taken as a leftover of `tar`.

**SIGHUP** is ignored. Draining and restarting on it would make `logrotate` habits cost elections, and there is nothing to reload: credentials follow the file. SIGPIPE is ignored
too, since Go otherwise ends a supervisor whose terminal's pipe has closed.

**Certificates.** `rotate` makes the checks that a client would, but for the authority, which it cannot know. It asks for every machine's address, since redirects name them all.
A host still starts with an expired one: clients that do not verify, and the peers, would lose a machine for nothing. A plain `rotate certificate` could have been the way back
to the cluster's own, but it is also the routine renewal for peers, and would then cut off all clients that trust only the operator's authority. So that is `--revert`.

**Alerts.** A group whose hosts are all down has no series. Looking back a day for them would read 35 million samples at the target's size, and still end the page after a day.
The rule looks back ten minutes, and from then on remembers the group by its own `ALERTS` series. It needs some host to be down, so a group that is gone for good does not page.
