-------------------------------- MODULE fence --------------------------------
(* Node 1 publishes 1, and node 2 publishes 1 and then 2. A request to node  *)
(* 1 says whether it was sent after node 2 had given up 1.                   *)
EXTENDS Integers, Sequences, Instep

(*
--mpcal fence {
    archetype Reader(ref fence, ref count[_], ref value[_])
    variables seen = {}, late = FALSE;
    {
    run:
        while (TRUE) {
            either {
                await count[self] < self;
                count[self] := count[self] + 1;
                value[self] := count[self];
                fence := value[self];
            } or {
                with (batch = fence) {
                    seen := batch.seen;
                    late := \E i \in DOMAIN batch.requests : batch.requests[i].body;
                };
            };
        };
    }

    variables
        clients = Ports({1, 2}),
        count = <<0, 0>>,  \* @durable
        value = <<0, 0>>;

    process (Server \in {1, 2}) == instance Reader(fence <- ref clients via Fence, count <- ref count[_], value <- ref value[_]);

    process (Client = 3)
    variables sent = 0;
    {
    ask:
        while (sent < 2) {
            sent := sent + 1;
            clients[1] := PortSend(clients[1], sent, 0, count[2] > 0 /\ value[2] # 1);
        };
    }
}
*)
=============================================================================
