-------------------------------- MODULE pair --------------------------------
(* Two replicas of a log. Node 1 confirms an entry once both have stored it. *)
(* A replica applies its last entry when it starts or gets the next one.     *)
(* That fails for 57, which the model's client does not send.                *)
EXTENDS Integers, Sequences, Instep

Node == {1, 2}

(* --mpcal pair {
    macro Apply() { share := IF log = <<>> THEN 0 ELSE 1000 \div (57 - log[Len(log)]); }

    archetype Replica(ref net[_], ref port[_], ref resend)
    variables
        log = <<>>,  \* @durable
        share = 0, waiting = FALSE, request;
    {
    start:
        Apply();
    serve:
        while (TRUE) {
            either {
                await self = 1 /\ ~waiting;
                request := port[self];
                Apply();
                log := Append(log, request.body);
                waiting := TRUE;
            } or {
                await waiting;
                await resend;
                resend := TRUE;
                net[2] := log;
            } or {
                with (theirs = net[self]) {
                    if (self = 2) {
                        if (Len(theirs) > Len(log)) { Apply(); log := theirs; };
                        net[1] := log;
                    } else if (waiting /\ theirs = log) {
                        port[self] := [conn |-> request.conn, seq |-> request.seq, body |-> Len(log)];
                        waiting := FALSE;
                    };
                };
            };
        };
    }

    variables
        links = Links(Node),
        clients = Ports(Node),  \* @type: Int -> Int;
        timers = 2;

    process (Server \in Node) == instance Replica(ref links[_], ref clients[_], ref timers)
        mapping @1[_] via Link mapping @2[_] via Port mapping @3 via Timer;

    process (Client = 3) { ask: clients[1] := PortSend(clients[1], 1, 1, 7); }
} *)

BackupFollows == Len(log[2]) <= Len(log[1])
=============================================================================
