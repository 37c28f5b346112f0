---- MODULE audited ----
(* A counts to B, which is slow, so that letters wait in A's outbox. C uses no mailbox. *)
EXTENDS Integers, Sequences
CONSTANT Last
(* --algorithm audited {
    variables inbox = <<>>;
    process (A = 1) variable sent = 0; { send: while (sent < Last) { sent := sent + 1; inbox := Append(inbox, sent); } }
    process (B = 2) variables got = 0, skips = 0; {
    take: while (got < Last) { await inbox # <<>>; skips := skips + Head(inbox) - got - 1; got := got + 1; inbox := Tail(inbox); }
    }
    process (C = 3) { rest: skip; }
    process (Auditor = 10) { audit: skip; }
} *)
InOrder == skips = 0
====
