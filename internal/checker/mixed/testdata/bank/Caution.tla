---- MODULE Caution ----
EXTENDS Integers, Mixing
Wary(n) == ~InMixedModel \/ n < 1000
====
