---- MODULE TLAPS ----
\* Proofs are skipped, so the names of their methods need no definitions.
====
