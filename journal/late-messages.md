# How a check finds a reply from a late message

**The problem.** A plain design's client must not answer one request with a message for another. The first check had one flag for "nobody has sent the client anything yet", and one for "it has taken a message then".
Independent testers (models) found three wrong designs that it passed ([a late price](bugs/a-second-round-trip-hides-a-late-message.md), [a late receipt](bugs/a-late-message-in-a-second-round-trip-passes.md), [two mirrors](bugs/two-mirrors-answer-one-message.md)), and [a right one](bugs/a-numbered-client-that-counts-tries-is-refused.md) that it refused.
It answered neither of two questions: which messages are late, and what the client has made of them.

## Which messages are late

| Option | Outcome |
| --- | --- |
| A tag in each message | Not tried. It changes the values that guards and properties see. |
| Happens-before, with a clock beside each message | Not built. A model tries every order, so whatever does not follow from a request can be sent before it. A list at that moment says the same. |
| All that is there when a request goes out | Not built. It refuses a client that replies with news which nobody asked for. |
| **What is there, and the client has caused** | Each message is noted with the clients of the message that its sender took. |

A server may answer only at another's tick, which hides the cause. So all that is there counts if the last request has sent more messages than it has taken.

## What the client makes of them

| Option | Outcome |
| --- | --- |
| Taint what is computed from a late message | Not built. It refuses a client that keeps all answers by their numbers, and picks its own. |
| **A shadow of each variable: its value without the late messages** | A reply, and what is sent on, must equal its shadow. |

Values miss an acknowledgement that has no content. So a guard that differs from its shadow misleads the client, until it reads that mailbox again or finds a part of the message unequal to a number of its own.
That last rule is a judgement, not a proof. A comparison that is about something else usually comes out the other way in another state, where the check then fails.
A variable that is only ever added to or taken from may count late messages, as in a client that skips as many answers as it has given up.

In a set that only grows, an answer stays. A client of a consensus rightly reads the old decision, so there an answered request's message counts only if a fresh one passes the same guards and changes the reply.

## What a misled client may do

At first a misled client could send any constant, and give no reply. That [passed a wrong client](bugs/a-late-verdict-in-a-shared-inbox-books-a-fraud.md), and [refused right ones](bugs/numbered-clients-are-refused-as-late.md).

| Option | Outcome |
| --- | --- |
| End the suspicion where the branches join | Not built. It needs the other branch's assignments in the shadows, which are wrong once the client waits again. |
| Take each write at a message's key for a drop | Not built. It passes a client that files a late answer and then confirms. |
| Follow the client from the misleading guard on, with the shadows and no further message, and allow what it could do there | Built and taken out. It [passed a wrong client](bugs/a-late-refusal-passes-as-a-timeout.md), and [took exponential time](bugs/ifs-in-a-client-explode-the-check.md). |
| Take sums, ranges and searches of kept messages for drops | Built and taken out. It [passed wrong clients](bugs/a-search-of-kept-messages-excuses-a-late-one.md). |
| **No reply, and no send but an acknowledgement or a retry** | It finds the wrong client, and still refuses the right ones. A false pass is the greater harm. |

The fixer wrote 68 right clients and 35 wrong ones, most of them aimed at these bugs, and amended the rules until all came out right. That was no independent measure: a reviewer's wrong clients passed.

| | Right ones passed | Wrong ones found |
| --- | --- | --- |
| Release 0.5.0 | 68 | 0 |
| The first shadows | 36 | 25 |
| With the two rules that were taken out | 68 | 35 |
| Without them | 36 | 35 |

Of 230 clients that were put together at random, the first shadows refuse 134. Today's rules refuse those, and 15 more.

## Wrong guesses

- The shadow first kept its old value at an assignment from an old message. That is the last request's reply, so an answer that was used twice equalled its shadow.
- A node first remembered every client that had a message in its box. A model of two clients and two servers had over 1.2 million states at depth 24, and was stopped.
  Now only a node that can send unasked remembers, and only those of its last step.

## Cost

That model has 955,081 states and took 20 s. Release 0.5.0, which has no such check, gives 655,193 states in 7 s. Each is one run on three cores.
Only a design with `[client]` and a `reply` pays. TLC cannot ask whether an expression has a value, so `export` leaves the search out.

## Left

- A request with the last one's choices counts as its retry.
- A client that drops a message by another test, such as `m.id \div id = 1`, [is refused](bugs/numbered-clients-are-refused-as-late.md) unless it waits again. So is one that [acknowledges what it drains](bugs/a-draining-client-that-acknowledges-is-refused.md).
- A drop is judged by the comparison, and not by the branch. So [a client that confirms after one](bugs/a-client-that-confirms-after-a-drop-passes.md) passes, if its reply has nothing of the message.
- In a set that only grows, only a `with` or a `CHOOSE` is judged after an answered request, and none inside a recursive operator. [An `\E`](bugs/a-search-of-a-growing-set-finds-a-used-answer.md) is taken to ask for a fact.
