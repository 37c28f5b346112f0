\* A channel for each pair, a broadcast that rebuilds a row, global arrays that are local state, and a history variable.
\* ends with: pc = "Done"
---- MODULE turns ----
EXTENDS Naturals, Sequences, FiniteSets
CONSTANT N
Proc == 1..N
(* --algorithm turns
variables chan = [p \in Proc |-> [q \in Proc |-> <<>>]],
          node = [p \in Proc |-> [asked |-> FALSE, granted |-> {}, owes |-> {}]],
          inside = {}, order = <<>>;
define
    ToAll(p, qs, m) == [q \in Proc |-> IF q \in qs THEN Append(chan[p][q], m) ELSE chan[p][q]]
end define;
macro Handle() begin
    with q \in Proc \ {self} do
        await Len(chan[q][self]) > 0;
        if Head(chan[q][self]) = "ok" then
            node := [node EXCEPT ![self].granted = @ \cup {q}];
            chan[q][self] := Tail(@);
        elsif node[self].asked /\ (self < q \/ q \in node[self].granted) then
            node[self].owes := @ \cup {q};
            chan[q][self] := Tail(@);
        else
            chan := [chan EXCEPT ![q][self] = Tail(@), ![self][q] = Append(@, "ok")];
        end if;
    end with;
end macro;
fair process Site \in Proc
begin
ask:   node[self].asked := TRUE;
       chan[self] := ToAll(self, Proc \ {self}, "may I");
wait:  while node[self].granted # Proc \ {self} do Handle(); end while;
enter: inside := inside \cup {self};
       order := Append(order, self);
       assert Cardinality(inside) = 1;
leave: inside := inside \ {self};
       chan[self] := ToAll(self, node[self].owes, "ok");
       node[self] := [asked |-> FALSE, granted |-> {}, owes |-> {}];
end process;
end algorithm; *)
InOrder == \A i \in DOMAIN order : order[i] = i
====
---- CONFIG turns ----
CONSTANT N = 3
INVARIANT InOrder
CHECK_DEADLOCK FALSE
====
