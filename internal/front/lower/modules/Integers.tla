---- MODULE Integers ----
\* Int and unary minus are built in.
EXTENDS Naturals
====
