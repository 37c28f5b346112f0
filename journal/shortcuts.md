# Shortcuts for commands and replies

## The problem

The gateway took 1,878 instructions for each pipelined request, a quarter of all that five nodes spend on it. It split the request into words, looked its name up,
checked a dozen bounds, and encoded it. Then it tried each declared answer's pattern on the reply, rendered it into a buffer, and copied that to the connection's queue.

Prototypes had reached 572 instructions. For a second of CPU, their parser gave 1.08 to 1.09 pipelined and 1.07 on one group, their replies 1.06 to 1.08 and 1.05,
and writes that skip the queue 1.01 and 1.02. They knew the store's replies by hand, and used unchecked pointers.

## What was built

The codec compiles two tables from a design's declarations when it starts.

- A *shortcut* is the first 24 bytes of a command that has one key, sent with its fixed arguments alone. `GET k`, `SET k v`, `INCRBY k 1` and `DEL k` have one; `SET k v NX` does not.
  It checks the connection's state once for a stretch, and the bounds that a request can change before each. It refuses nothing: what it leaves goes the general way, which has all the errors.
- A *usual reply* is the first 8 bytes that an answer's replies have if all that it skips is zero or empty. An answer gets one only if no earlier answer could match the same reply.

A request's body and a reply's body are the same bytes as before, so the recording, its checker and old folders are untouched.

## Each change

Instructions are Cachegrind's, for each operation of the ratchet's pipelined load. The ratios are operations for a second of CPU, with the [lever](levers.md) over without.
The load average was 90 to 130, so they resolve only ±0.04 pipelined and on one group, ±0.02 at the headline, and ±0.025 with 4 KiB values.

| Change | Instructions | Pipelined, two runs | One group | Headline | 4 KiB |
| --- | --- | --- | --- | --- | --- |
| Shortcuts for commands | 939 to 426 | 1.05, 1.04 | 1.06 | 1.00 | 1.00 |
| Usual replies | 575 to 273, with the next row | 1.05, 1.02 | 1.03 | 1.00 | 1.00 |
| A run leaves the node's and the connection's counts at once | About 80 of those | No lever | | | |
| The slot of a key of 16 bytes or more by carry-less products | 188 to 76 | 1.01, 0.99 | 1.00 | 0.99 | |
| The lane is found once for a stretch | 426 to 387 | No lever | | | |
| A flat template is written in place | 205 to 179 | No lever | | | |
| Replies are rendered in the connection's queue | Not counted: the simulator has no such queue | 1.01 | | | 1.02 |
| A table of 64 recent lanes before the map; no look at the seat | Meant for cache misses, and not measured | | | | |

The gateway's own functions fell from 1,878 instructions to 926. At the headline the kernel has most of the time, and no change can be seen.
The live peer shares all of it, so only the ratio to the fixed peer moves.

## What failed, or was left

- **The step writes RESP**, as in the prototype. The recording would hold other bytes, so the checker would need its own renderer, and a change to an answer in `instep.toml`
  would change the replay of old logs. It would save about 120 of the 270 instructions that a reply still takes.
- **Bounds reckoned once for a stretch.** The prototype divided the room by the largest request, and ended a stretch at another group's key. A pipeline to a host's address
  changes its group all the time. Checking the exact bounds costs about 25 instructions, and lets a test require the very same behaviour as the general path.
- **Copying short texts as 32 bytes, without a call**, saved 24 instructions. It reads beyond each argument, and was taken out.
- I expected a flat template to halve the cost of encoding. It saved an eighth: Go saves and reloads every live value around a call, and `copy` is a call.

What remains is mostly that: five calls for a request and three for a reply, and the checks of bounds. One function with unchecked pointers would come near the prototype's count.
That would be 5% of the store's instructions, in the code that reads clients' bytes, with a second copy of the connection's accounting.
The least that the work needs is perhaps 250: 40 to parse, 45 for the slot, 75 for the copies, and 90 to queue and retire.

## Cold connections

By [shares of profiles](expected-keys.md), one run each:

| Change | Gain |
| --- | --- |
| A request is filled in its queue. Copying it from the stack had waited for the stores of its fields. | `send` fell from 1.1% to 0.7% of the pipelined case. |
| A connection is prefetched before its `recvfrom`, and holds its first ring. | Reading requests fell from 1.2% to 0.8% of the headline. |
| It is also prefetched before a reply. | None: 1.1% and 1.2%. Taken out. |
| Its ring, its queue and the node's requests are prefetched for a pipeline. | None: 7.2% and 7.5% for the whole gateway. Taken out. |

## How it is tested

Two hosts get the same bytes, cuts, replies, ticks and changes of leader. One has no shortcuts and no usual replies, and is answered one by one. Their requests, replies and counts must be equal.
Of 25 guards that were removed one at a time, the first tests missed at least five: random damage rarely hits a `$`. Each byte of a command is now spoilt in turn, and each bound is approached.

## The live peer

It also took the loop's gains. At the headline, for a second of CPU, submitting its flush gave 1.05 and interleaving 1.01 (±0.03). The first cut a write's median to 0.91, and the second a read's to 0.94 (±0.05).
That machine was too crowded to show the gain of less waiting. Asking only ready ports, giving way and hashing each key once were not measured alone.
