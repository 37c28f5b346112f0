\* Procedures that send and receive, a queue with several senders, a receive over two labels, and a print.
\* ends with: total = 3
---- MODULE calls ----
EXTENDS Naturals, Sequences, TLC
Server == 0
Client == 1..2
(* --algorithm calls {
    variables queue = [p \in Client \cup {Server} |-> <<>>], last = [p \in Client \cup {Server} |-> 0], total = 0;
    procedure send(to, body) { put: queue[to] := queue[to] \o <<[from |-> self, body |-> body]>>; return }
    procedure receive() {
    wait: await Len(queue[self]) >= 1;
    take: last[self] := queue[self][1].body;
          queue[self] := SubSeq(queue[self], 2, Len(queue[self]));
          return
    }
    fair process (adder = Server) variable left = 2; {
    serve: while (left > 0) {
               call receive();
    add:       total := total + last[Server];
               left := left - 1;
               call send(last[Server], total)
           };
    show:  print <<"the total is", total>>
    }
    fair process (client \in Client) {
    ask:  call send(Server, self);
    hear: call receive();
    done: assert last[self] >= self /\ total >= last[self]
    }
} *)
Sum == pc[Server] = "Done" => total = 3
====
---- CONFIG calls ----
INVARIANT Sum
PROPERTY Termination
====
