---- MODULE Randomization ----
\* RandomSubset and RandomSetOfSubsets are built in. A check is repeatable, so the same arguments give the same choice.
====
