# Finding the requests that a design never answers

## The problem

A request with no answer fits every history, so a design that drops one kind of request is linearizable. The first rules looked at spelling: Boolean fields,
and words that the code compares a field with. Each review found another spelling. Of seven small designs that never answer `double`, three passed:
one selects by an integer, one lacks the word altogether, and one compares it inside an operator.

## The mechanism

After the search, every request is run through a copy of `apply` that has a probe on both outcomes of each test. An answered one is run in the state that the order gives it,
and an unanswered one in the state that its key had when it was sent. That sorts requests into kinds, and a kind that was never answered is exit code 3.

| Kinds | What still passed |
| --- | --- |
| Arms of `IF` and `CASE` (considered, not built) | By reasoning: a disjunct, one element of a set, a lookup, a specification with no arms |
| Outcomes of tests, and values that change the outcome when a meaningless one replaces them | 10 of 30 new wrong designs. Among them: an empty sequence, a long string, a record's shape, a field that the specification ignores, a state that no test reads |
| Also sizes, shapes, every integer, and the reply | 1 of 32: see the last section |

My first meaningless integer was 2 modulo 5, so a specification that stores `n % 5` could not tell 2 from it. The better answer was that no integer needs an excuse.
Only strings do: `IF op = "take" ... ELSE` answers every word as a read, and a design may drop those that it does not know. A specification says `{}` for anything else that may be dropped.

The same evaluation guides the draws. Before a run, each constant of the specification is tried in each place of 200 requests, and those that take it another way are drawn there.
A `Str` that the port refuses is sent all the same, so its refusals count. Taking 128 values of a range diluted the draws, so a range gives its ends.
An equation such as `op \div 100 = 4711` is met by no constant. If the request alone decides it and 1,000 failed it, that is exit code 3 too. With 200, one of 30 single seeds of the shards raised it for `legs # <<>>`.
Ten seeds may send fewer, so 5,000 requests that are only drawn count too.

## How many tries

A right design also leaves rare kinds unanswered, by chance. A fixed count is wrong both ways: a run of `chaos` for 3 s has under ten timeouts, and the shards refuse most reads of a balance.
So the chance is computed, from the share of the other requests that were lost.

| Step | Why |
| --- | --- |
| Tries count only if some answer came between them | One outage is one piece of evidence |
| The rate is that of requests which go the same way, if that is worse | In 100 seeds of the shards, 19 reads with one rare value were all refused by chance |
| With `by_slot`, a slot gives one try | On a starved machine, `chaos` called the store incomplete for 12 tries of one rare size of id. The example was a hasty client's `ONCE`, which is sent again after each timeout |
| A node that is not listening gives no try | Clients retry there every 5 ms |
| Three tries do, if the other requests had no more misses | Three of ten wrong designs passed 3 s of `chaos` with ten as the least. Then none of eleven did, which included those three |

Two of 30 single seeds of the shards are still incomplete: one account's balance was refused over 40 times and never given. That is true of those runs. 1,000 seeds together pass.

## No specification

Such a design passed, with a line saying that nothing was judged. It is now exit code 3, unless the settings say `none = true`. `lock`, `ledger` and `replicated` do:
their replies depend on which node was asked, and a specification that allowed any reply would only hide that. A design with no port has no history, and needs nothing.

`tickets` should pass as it comes, and teach no opting out. But the tutorial appends a `[specification]` to its settings, and TOML allows only one. So a module may define `FirstState` and `Specified` instead.

That exposed the search: 2 of 400 seeds of `tickets` were not judged, since nothing said that `"peek"` is a read, and every subset of those under way was tried.
A JSON request is now a read if the specification hands back an opaque state without testing it. 1,000 seeds then pass.

## Drops that the specification cannot see

The next review wrote six designs that drop requests for reasons of their own, such as serving only the first of a batch, or nothing after a restart. All six passed,
with up to 7% of their requests unanswered and no fault. No kind of request was always dropped, so the kinds could not show it.

What these have in common is a silence that no fault explains. So the end of each run, from four beats after the last fault, now owes every request an answer.

| Rule | Outcome |
| --- | --- |
| Any silence in the calm | Not built. A follower may leave requests to its leader, and a client that waits for one beat sees a slow disk as silence. |
| A silence of four beats, at a node that answered the same command | Caught all six, in 7 to 17 of 30 seeds. It also refused both shards, which rightly drop a word that their specification takes for a payment. |
| The same, without such words, and only if a later request overtook it or no node answered | Chosen. It catches all six, in 6 to 16 of 30 seeds. The store, `register` and both shards pass 100 seeds. |

That rule was wrong in both directions, as one more review showed. An account's name or a memo is also a word that the specification treats like any other, so it excused every drop.
A word now excuses one only if the design never took it in that place, and all made-up names count as one word. And a right design was refused for dropping a withdrawal without funds,
since the request was judged in one guessed state. It must now have an outcome in every state that its key is known to have had meanwhile.

`chaos` has only the overtaking, since a real machine may stall. Its calm is about a second, so it can miss a rare drop that `simulate` finds.

A second port passed whatever it answered, and also if it answered nothing. It must now answer, and be named as unjudged. Judging two ports by one specification would be better, and is not built.

## Costs and what is left

- 30 seeds of the store took 93 s of processor time where they took 77 s, on a busy machine. The code is longer than the rules that it replaced.
- A word may go unanswered if the specification treats it like any unknown one, and neither the model's clients nor `requests` have it. Nothing then says that it is a request.
