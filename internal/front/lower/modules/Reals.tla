---- MODULE Reals ----
\* Real, / and Infinity can be named, but not evaluated.
EXTENDS Integers
====
