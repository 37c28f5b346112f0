---- MODULE shop ----
(* A client asks Risk about an amount, and gives up if that is slow. Then it has the bank book or decline it. Amounts over 1 must be declined. *)
EXTENDS Integers, Sequences
(* --algorithm shop {
    variables asks = <<>>, orders = <<>>, inbox = {};
    process (Client = 0) variables amount = 0, result = "", asked = 0; {
    ask:  while (asked < 3) {
              with (n \in 1..2) { amount := n; asks := Append(asks, n) };
              asked := asked + 1;
    wait:     either {
                  with (m \in {x \in inbox : x.type = "verdict"}) {
                      inbox := inbox \ {m};
                      if (m.text = "fine") { orders := Append(orders, "book") } else { orders := Append(orders, "decline") }
                  }
              } or { goto ask };
    pay:      with (m \in {x \in inbox : x.type = "receipt"}) { inbox := inbox \ {m}; result := m.text }
          }
    }
    process (Risk = 1) {
    judge: while (TRUE) { await asks # <<>>; inbox := inbox \cup {[type |-> "verdict", text |-> IF Head(asks) > 1 THEN "fraud" ELSE "fine"]}; asks := Tail(asks) }
    }
    process (Bank = 2) {
    book: while (TRUE) { await orders # <<>>; inbox := inbox \cup {[type |-> "receipt", text |-> IF Head(orders) = "book" THEN "booked" ELSE "declined"]}; orders := Tail(orders) }
    }
} *)
Inv == result \in {"", "booked", "declined"}
====
