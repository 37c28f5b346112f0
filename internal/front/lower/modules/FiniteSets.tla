---- MODULE FiniteSets ----
\* Cardinality and IsFiniteSet are built in.
====
