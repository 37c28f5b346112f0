# Giving every choice its turn

## The problem

One counter rotated every `either`, and the count of steps rotated every `with`. A busy node never reached the second branch of an `either`
inside the first of another, and a loop of two steps picked the same of two elements 200 times in 200. A loop of labels that changed nothing
fell asleep after a fixed number of rounds, even if one of its choices had an effect: on 0.2.0, 29 of 41 random designs with such a loop stopped too soon.

## Options

| Option | Verdict |
| --- | --- |
| A counter for each choice point | It needs a name for each point in generated code, and two counters can still keep step with each other. Not built. |
| A random start for every choice | Right for `with`. For `either` it would end the preference for early branches, by which designs make batches. Not built. |
| A random start for `with`, and one time in eight for `either` | Chosen. It costs a multiplication, where `with` had a division. Choices are recorded, so replay is unchanged. |

Dice cannot tell an idle loop when to sleep. A step that moves only its label cannot be taken back, so the choices at a label cannot be tried
in one go. Each visit therefore goes on from the choices of the last, and the process sleeps when every label that it can reach has had them all.

## What it costs elsewhere

A design that relied on the order of branches, which its model never promised, now sometimes takes a later one. One of the project's own test
designs did. An idle loop over a large set records a step for each element before it sleeps.

## Slow steps

A run ended after 16,384 steps, however long they took. A design whose step scans 100,000 items kept its host from answering `status` for so long that `up` took 33 s, or gave up.
A run now also ends after 20 ms. The clock is read every 32 steps, so a short run never reads it. The simulator has no such limit, since its runs must repeat.
The test of that design went from 39 s to 5 s.
