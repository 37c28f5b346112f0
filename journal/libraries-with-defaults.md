# The libraries with all defaults

## The problem

The fault tests of libraries pinned the proxy's timeout at 1.5 s and turned strict writes off. Nothing had run what a new user gets.

## The run

Four groups of three on three machines (folders with loopback addresses), on four cores that other work kept very busy. The plan's password was removed, rueidis had the `DisableCache` that it needs, and all else was a default.
Each of six clients ran once directly and once through the proxy. A pipeline had an `APPEND` without an id, a funding with `FCALL once`, a transfer of that sum, a `GET`, and another `APPEND`.
The faults were four kills and four pauses (0.3 to 7 s) of a leader's host and a SIGTERM of the proxy, then a resize that replaced a machine, and then those nine again. At the end each id was repeated, and each reply held against the store.

These are the commands of the second run. *Open* is an error that leaves the outcome open, or a broken connection.

| Client | Direct: answered | Refused | Open | Proxy: answered | Refused | Open |
| --- | --- | --- | --- | --- | --- | --- |
| go-redis 9.24 | 8,288 | 5,534 | 33 | 11,989 | 1,885 | 1,301 |
| rueidis 1.0.80 | 13,457 | 0 | 43 | 11,699 | 1,710 | 1,456 |
| ioredis 6.2 | 7,034 | 4,697 | 19 | 10,092 | 1,009 | 719 |
| node-redis 6.4 | 8,416 | 0 | 49 | 9,819 | 994 | 712 |
| redis-py 7.4 | 6,840 | 4,562 | 3 | 10,262 | 1,056 | 742 |
| Its asyncio client | 6,738 | 4,496 | 91 | 10,035 | 1,030 | 735 |

The direct refusals are those of strict writes. Nearly all through the proxy fit the 5 s for which it refuses commands before it stops.

## What it showed

No write applied twice, no confirmed one was lost, and no refused one ran. Through the proxy every pipeline kept its order. The second run had no wrong answer, but the first had two kinds, both direct:

- [ioredis reordered one pipeline](bugs/ioredis-reorders-a-redirected-pipeline.md).
- In 13 of node-redis's 1,798, the `GET` passed the calls before it. That client's cluster has only separate calls here, and the script mixed `fCall` with `sendCommand`, which by its source resends sooner after a redirect. With its typed methods alone, none of 4,695 did.

`TestWithAllDefaultsEachLibraryGetsRightAnswersOrARefusal` is a short form, without rueidis or the resize. It does not require the order of those two cluster clients.

## Suspicions from a reading of the gateway

| Suspicion | Result |
| --- | --- |
| `CLUSTERDOWN` first in a go-redis pipeline at a host's address repeats other groups' writes | Fixed: each such error, a pinned one too, [gets a prefix](bugs/tryagain-lets-a-resent-write-undo-a-later-one.md) at which it resends nothing. |
| A syntax error inside `FCALL once` gets `outcome unknown`, and is retried for ever | Fixed: `TestAMistakeInsideACallWithALifetimeIsFinal`. |
| Before its level, a command inside `FCALL once` gets `ERR unknown command` | So by design, since old replicas must give the same reply. By the design's text, the id is not used up, and a repeat of one that ran gets its reply. |
| A JSON port takes a restore's requests | [Fixed](bugs/a-json-port-takes-the-librarys-own-ops.md). |
