# Simulating any design

Only the store could be simulated, and only from this repository's tests. A newcomer's Multi-Paxos passed `check`, and one `debit` of the least integer
stopped its leader: the model's clients sent only the amount 1.

## Where the judging runs

The generated code must be linked into a program, and the judge needs the evaluator.

| Option | |
| --- | --- |
| Carry all of `internal/` in the tool, and link `verify` into that program, as the store's tests do | Not tried. It would compile the front end for each user, and need more modules than a node does. |
| One program that runs all seeds and streams them back | Not tried. A step that never ends, or takes all memory, would take the other seeds with it. |
| A process for each seed, which returns its disks and its history | Chosen. The program links the runtime and three small packages. |

The first version let the log use segments of 1 MiB. Sixteen seeds of the register then took 26 s of CPU, with compiling; with 64 KiB, 24 seeds took 8 s, with
compiling from a warm cache. Both figures are from a busy machine. The profile had shown copying, and the scanning of empty segments.

The clients are written on `netio.Net`, so the real cluster gets the same code through epoll. The store keeps its own, which know about `ONCE`,
pipelines and reading every key back, and whose seeds are on record.

## Unknown outcomes

The store's clients bound the search by retiring a key after a few unknown outcomes. A register has no key to retire, and under contention answered
"unknown" to a third of its requests. So the search has a budget of steps, which unlike a timeout gives one verdict for one history. When that runs out, it judges the history
up to an earlier unknown outcome; a beginning of a linearizable history is linearizable. An operation of unknown outcome that would change nothing is never placed.

| Design, without a `key` | Answers | Judged |
| --- | --- | --- |
| The store, 16 seeds | 14,827 | 14,783 |
| Multi-Paxos, 24 seeds | 12,013 | 11,685 |
| The register, 24 seeds | 5,221 | 2,815 |
| Multi-Paxos under `chaos`, 15 s | 16,767 | 5,070 |
| The same with declared commands and a `key` | 19,881 | all |

## Specifications that nobody named

A model that uses the monitor has already said what `Apply` is, and which replies are refusals. Reading that off the model finds mistakes in a design with no new settings.
It is done only where the conditions depend on the reply alone. The register's go through a variable, so it names its own.

## What it found

- The overflow in both versions of the Multi-Paxos, in seed 6. The tuned one guards `credit` with `AddFits`, but not `debit`.
- One request stops a node of two of PGo's stores: a key outside a fixed set in `pbkvs`, and a put without a value in `raftkvs`.
- Six mistakes that were planted in the register, the Multi-Paxos and the tickets, each within the first five seeds.
