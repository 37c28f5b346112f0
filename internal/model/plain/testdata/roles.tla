\* One set of processes that take roles by their ids, a shared set that stands for votes, and a record of two queues.
\* ends with: verdict = "go"
---- MODULE roles ----
EXTENDS Naturals, Sequences, TLC
Node == 1..3
Chief == 1
(* --algorithm roles {
    variables ready = {}, inbox = [n \in Node |-> [orders |-> <<>>, spare |-> <<>>]], verdict = [n \in Node |-> "none"];
    fair process (member \in Node) {
    join:  ready := ready \cup {self};
    lead:  if (self = Chief) {
               await ready = Node;
               inbox := [n \in Node |-> [inbox[n] EXCEPT !.orders = Append(@, "go")]];
           };
    obey:  await inbox[self].orders # <<>>;
           verdict := (self :> Head(inbox[self].orders)) @@ verdict;
           inbox[self].orders := Tail(inbox[self].orders);
           assert \A n \in Node : n \in ready /\ verdict[n] \in {"none", "go"};
    }
} *)
AllReady == \A n \in Node : verdict[n] = "go" => ready = Node
====
---- CONFIG roles ----
INVARIANT AllReady
PROPERTY Termination
====
