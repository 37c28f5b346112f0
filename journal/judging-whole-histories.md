# No pass for what `simulate` and `chaos` did not judge or try

## The problem

Four small designs showed that a pass could mean nothing.

| Design | What 0.3.0 did | Cause |
| --- | --- | --- |
| `sum`: every reply after the 600th is wrong | Passed, with "0 answers are linearizable" | A search that gave up counted as legal |
| `post`: valid postings are booked wrongly | Passed 123,188 answers | Three random legs never sum to zero |
| `shards` without `@durable` on its decisions | Passed | The same |
| The store, where a SET over 8 KiB overtakes others | Passed | No value was that large, and a pipeline's order was not judged |

Making an unjudged answer exit code 3 is one line. But the store itself then did not pass: of 83,202 answers in 100 seeds, 80,474 were judged.
So the work was to make histories that can be judged whole, and requests that are valid.

## The search

Porcupine searches depth first. An unknown outcome stays open for ever, so each is tried at every later point, and a wrong early choice is
revisited only after all subsets of the later ones. `sequential/search.go` keeps a queue of prefixes before each reply instead. When it is stuck, it takes the
cheapest move before the last 1, 2, 1, 4, ... replies. It also merges equal unknown requests, drops a prefix that has spent more of them than
another with the same state, and takes a matching read at once. A test compares it with Porcupine on 5,000 random histories.

`register` is the hard case: it has no key, and under contention most of its replies say "unknown". One seed had 170 such lines beside 103 answers.

| Step | Seeds of `register` with unjudged answers |
| --- | --- |
| A move costs twice the logarithm of its rank; 300,000 steps | 2 of 100 |
| Clients retire as timeouts accumulate | 3 of 300 |
| Each earlier prefix with the same state adds to the cost, and the logarithm counts once | 2 of 800 |
| 2,000,000 steps | 0 of 500 |

I expected retiring clients to be enough. It was not, since clients cannot see that a reply means "unknown": only the specification knows.
Charging more for depth than for rank left all three hard seeds unjudged. The likeliest explanation is many recent doubts, and not one old one.

Rejected: running an unjudged seed again with fewer faults. The first run may have had the wrong reply, and the verdict would be a pass.

## Valid requests

The gate already makes the model's clients reach every branch, so their requests are valid. Short random walks collect them for a JSON port.
For declared commands a request would have to be turned back into words, so those designs supply `requests` if they need to.

"Every branch must run" cannot be the rule: the store runs 285 of 321 in 100 seeds, and the rest need a backup, an upgrade or 8 MiB of ids.
I first required each branch that the request alone chooses. That failed the store at once, for a guard that its gateway keeps from ever running.
So that rule is for JSON only, and declared commands must each succeed, and change the specification's state if they write.

## Sizes

The bulky SET needs two SETs of one key in one batch, the second large, and no later write. Uniform draws over 20 commands hardly give that.
Each hash tag now has a theme of one to three commands, one size, and usually a life of a few requests.

| Draws | Failing seeds of the first 100 |
| --- | --- |
| Themes, any constant as a size, tags of 21 requests on average | the first was 43 |
| The same, with half of the themes among the writes | 2 |
| Compared constants drawn four times as often, tags of 10 requests, longer pipelines | 5 |

`shards` fails in 7 of the first 100 seeds. Large values killed the simulator for `replicated`, probably for lack of memory: it shows its whole state in each reply.
So strings are lengthened only if the design measures something, and replies are charged to an allowance.

## The store in `chaos`

Its own clients and Go model are gone from `chaos`. What they did became generic: clients that only read, hasty clients, resending of wrapped commands,
and a final read of every key. `TICKET`, `ONCE` and `DBSIZE` depend on the whole group, so `Histories.tla` allows several outcomes by slot, and `simulate` also judges by the exact `Serve`.

Six planted mistakes, one run of 30 s each, with kills, pauses and cut links:

| Mistake | 0.3.0 | Now |
| --- | --- | --- |
| A read without a round; a read that misses its own batch; a SET moved across a command; a timed-out write that says `MOVED` | caught | caught |
| An entry is applied past a pipelined read | missed | caught |
| A read before the first commit | caught by the load alone | missed |

The load is the same in both, and still runs beside the clients for any design with `GET` and `SET`. It is what times the outages.

## Costs

- 100 seeds of the store send 312,000 requests where they sent 91,000, and took 380 s of processor time where they took 119 s, on a busy machine.
- A search that gives up takes seconds. With steps alone as its budget, one on the store with no key had not ended after nine minutes, so a stuck move is also charged for the size of its state.
- `chaos` replays the recording for its branches, for at most `--recovery`. `judge` needs the design, and not only the cluster's file.
- A failure in `chaos` has a list of the key's attempts, and no longer Porcupine's page.

## Designs that stop answering

A design that fell silent after three replies passed, since those three were right. The first rule looked only at the later half of a run. Five of nine new designs passed it:
one answered again after each restart, and four answered only reads or only writes. So a run also needs the 100 answers that its clients wait for, or half of its requests.
Requiring an answer to every kind of JSON request failed `tickets` and the shards, which rightly drop what they do not know. It is now required only of both values of a Boolean field, and of each word that the design compares a field with.
A word that the nodes make themselves and no client of the model has is excused, since fields are known by name and a message may share one with a request.
That excused a word which a reply repeats, and missed one that only an operator or the specification compares. So the specification's strings now count as words of requests.
An integer that selects a request was still missed, and so was a `Str` that only the specification has. These rules had become a list of cases, and [evaluating the specification](unanswered-requests.md) replaced them.
