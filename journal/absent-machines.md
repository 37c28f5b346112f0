# Commands finish without a dead machine

## The problem

With one machine dead, `restart`, `upgrade`, `set` and `rotate` did their work elsewhere and exited with 3. An unfinished upgrade also blocked `resize` and the next upgrade.
If each machine is up 99.9% of the time, one of 1,000 is down 63% of the time.

## The options

| Option | |
| --- | --- |
| A registry: a replicated group that holds settings and the wanted version | Not built. It needs its own founding, upgrades and way out, and the fence would still be the group's members'. |
| Put settings and the version into the roster, which spreads already | Not built. A machine may have a setting of its own, and a version is a restart with a conversion, not a value to adopt. |
| **Chosen.** Each machine notes the changes that were finished without someone, and [later all](bugs/an-old-disk-never-takes-the-version.md) | `bin/wanted.json` has a number and a value for each key. A host reports only the entries that are in force on its machine. |

A supervisor asks one random host every 3 s, as it did for the roster. If that has a later entry, it runs `instep catch-up` in its own folder, which fetches the programs from a machine that has them.
A command notes its change on a majority of the machines, numbered above what a majority had. A later command that reaches every machine overrules the entry in the same way. Credentials were in the roster already.

A command is excused only for whole machines that are a minority of the cluster and of each group. These still need every machine: a change of level, a full stop, a reversal, an upgrade from 0.4.0, a change of authority, the end of a password or of a replaced machine's secret, and a setting on which safety rests.

## What was missed at first

- **A returning machine took part on its old version.** The first draft assumed that no peer links to it. But hosts link whenever their messages have the same encoding, with no conversion once the upgrade has ended.
  A run of 100 machines showed sure followers that were two versions behind, a mix that no check had seen. A host now refuses a version that its folder has had, and is done with.
- **It also took part with its old settings,** which [lost a write](bugs/a-returning-machine-uses-its-old-settings.md). Most settings, and `rotate finish`, now need every machine again.
- By reading, and with no failing run: a `set` that came while a machine was setting an earlier value could be undone, so the machine asks again until nothing is new.
  A machine that missed one upgrade could not get it while the next waited for that machine. One that died during an upgrade could not begin the next.
- The test rig copied folders by hard links, so all machines shared the tool's lock, and took their turns 30 s apart.

## A machine that hangs

A stopped process still takes connections, so every call waited its full 20 s for it, and a removal makes ten such calls. A command now watches a hung host for 10 s at its start, and then gives it 300 ms a call until it answers.
Five machines and a spare, with SIGSTOP for all processes of one; one run each, on a machine with a load of 150:

| Seconds | Before | After |
| --- | --- | --- |
| `resize --remove` | 201 | 33 |
| `restart` | 51, exit code 3 | 21 |
| `set` | 23, exit code 3 | 15 |
| `rotate password` | 40, exit code 3 | 14 |

## Many machines, ten of them dead

`scripts/measure-fleet`: one node on each loopback machine, folders in memory, no checkers and no steady load. One run each, on 32 cores with a load of about 200 from other work. Every command exited with 0; `rotate finish` and `set repair_after` now give 3.

| Seconds; the tool's MiB; KB on loopback for each machine | 100 machines | 300 |
| --- | --- | --- |
| `status` | 0; 33; 6 | 0; 39; 9 |
| `set memory_mib`, with its restarts | 16; 34; 559 | 24; 51; 990 |
| `rotate password` | 1; 47; 116 | 5; 163; 520 |
| `restart` | 18; 48; 596 | 20; 105; 1,050 |
| Seconds until the ten have caught up | 5 | 7 |
| Seconds until all ten are repaired, from `repair_after = "10s"` being set | 20 | 57 |

**The traffic for each machine still grows with the cluster,** since the roster is sent whole. An earlier run of 100 also made two upgrades, in 89 and 72 s, with at most 529 MiB in the tool or a compiler that it ran. The ten then took the second directly.
