---- MODULE Sequences ----
\* Seq, Len, Append, \o, Head, Tail, SubSeq and SelectSeq are built in.
====
