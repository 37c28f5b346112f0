---- MODULE Observed ----
(* The test replaces this with what it did to a real cluster, and what it got. *)
Script == <<>>
====
