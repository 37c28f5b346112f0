\* Two processes on each machine that share its state, one set with addresses, and a client that is a single process.
\* ends with: asker.tally = 1
---- MODULE hosts ----
EXTENDS Naturals, FiniteSets
CONSTANTS Machine, Asker, Answerer, Layout
MachineOf[p \in Asker \cup Answerer] == CHOOSE n \in Machine : \E h \in Layout : n \in h /\ p \in h
(* --algorithm hosts
variables colour = [n \in Machine |-> "none"], wires = {};
define
    For(p, type) == {m \in wires : m.type = type /\ m.dst = p}
end define;
process answerer \in Answerer
begin
answer:
    while TRUE do
        await For(self, "ask") # {};
    reply:
        with m \in For(self, "ask") do
            if colour[MachineOf[self]] = "none" then colour[MachineOf[self]] := m.colour; end if;
            wires := (wires \ {m}) \cup {[type |-> "answer", src |-> self, dst |-> m.src, colour |-> colour[MachineOf[self]]]};
        end with;
    end while;
end process;
process asker \in Asker
variables peers = {}, tally = 0;
begin
await_colour:
    await colour[MachineOf[self]] # "none";
ask:
    peers := {p \in Answerer : MachineOf[p] # MachineOf[self]};
    wires := wires \cup {[type |-> "ask", src |-> self, dst |-> p, colour |-> colour[MachineOf[self]]] : p \in peers};
count:
    await \A p \in peers : \E m \in For(self, "answer") : m.src = p;
    tally := Cardinality({m \in For(self, "answer") : m.colour = "red"});
    wires := wires \ For(self, "answer");
end process;
process painter = "painter"
begin
paint:
    with p \in Answerer do wires := wires \cup {[type |-> "ask", src |-> "painter", dst |-> p, colour |-> "red"]}; end with;
end process;
end algorithm; *)
OnlyRed == \A n \in Machine : colour[n] \in {"none", "red"}
====
---- CONFIG hosts ----
CONSTANTS Machine = {n1, n2}  Asker = {k1, k2}  Answerer = {w1, w2}  Layout = {{n1, k1, w1}, {n2, k2, w2}}
INVARIANT OnlyRed
CHECK_DEADLOCK FALSE
====
