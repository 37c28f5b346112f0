---- MODULE shop ----
(* A client asks for an item's price, gives up if that is late, and otherwise has the bank charge it. *)
EXTENDS Integers, Sequences
(* --algorithm shop {
    variables asks = <<>>, prices = <<>>, charges = <<>>, receipts = <<>>;
    process (Client = 0) variables paid = 0, asked = 0; {
    ask:  while (asked < 4) {
              with (item \in 1..3) { asks := Append(asks, item) };
              asked := asked + 1;
    wait:     either { await prices # <<>>; charges := Append(charges, Head(prices)); prices := Tail(prices) }
              or { goto ask };
    pay:      await receipts # <<>>; paid := Head(receipts); receipts := Tail(receipts);
          }
    }
    process (Catalog = 1) {
    quote: while (TRUE) { await asks # <<>>; prices := Append(prices, 100 * Head(asks)); asks := Tail(asks) }
    }
    process (Bank = 2) {
    charge: while (TRUE) { await charges # <<>>; receipts := Append(receipts, Head(charges)); charges := Tail(charges) }
    }
} *)
Round == paid % 100 = 0
====
