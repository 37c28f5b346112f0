---- MODULE fence ----
(* Nodes 1 and 3 see each other's fence. Nothing is sent or flushed, so a power cut takes a publication that was seen. *)
EXTENDS Integers, Sequences, FiniteSets, Instep
Node == 1..3
(*
--mpcal fence {
    archetype Member(ref port[_], ref fence, ref tick)
    variables n = 0;
    {
    run:
        while (TRUE) {
            either {
                await tick;
                tick := TRUE;
                n := n + 1;
                if (n = 20 /\ self # 2) { fence := 7; };
            } or {
                with (batch = fence) {
                    for (i \in 1..Len(batch.requests)) {
                        with (r = batch.requests[i]) {
                            port[self] := [conn |-> r.conn, seq |-> r.seq, body |-> Cardinality(batch.seen)];
                        };
                    };
                };
            };
        };
    }

    variables
        \* @type: Int -> Int;
        clients = Ports(Node),
        tick = 1;

    process (P \in Node) == instance Member(port <- ref clients[_] via Port, fence <- ref clients via Fence, tick <- ref tick via Timer);
}
*)
====
