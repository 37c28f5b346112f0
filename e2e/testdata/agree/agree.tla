-------------------------------- MODULE agree --------------------------------
(* A lock with guards on what it has read, a link whose reader refuses some  *)
(* messages, and a lazy count.                                               *)
EXTENDS Integers, Sequences, Instep

Reply(r, n) == [conn |-> r.conn, seq |-> r.seq, body |-> n]

(*
--mpcal agree {
    archetype Node(ref port[_], ref other[_], ref net[_])
    variables
        held = FALSE, heard = 0,
        count = 0;  \* @lazy
    {
    serve:
        while (TRUE) {
            either {
                with (r = port[self]) {
                    if (r.body = "acquire") { await ~held; held := TRUE; }
                    else if (r.body = "release") { held := FALSE; }
                    else if (r.body = "tell") { net[self] := -1; net[self] := 7; }
                    else if (r.body = "hear") { await heard = 7; }
                    else if (r.body = "twice") { port[self] := Reply(r, 0); }
                    else if (r.body = "count") { count := count + 1; };
                    port[self] := Reply(r, r.conn);
                };
            } or {
                with (r = other[self]) { other[self] := Reply(r, r.conn); };
            } or {
                with (m = net[self]) { await m > 0; heard := m; };
            };
        };
    }

    variables
        clients = Ports({1}),  \* @type: Str -> Int;
        others = Ports({1}),   \* @type: Int -> Int;
        links = Links({1});

    process (Server = 1) == instance Node(ref clients[_], ref others[_], ref links[_])
        mapping @1[_] via Port
        mapping @2[_] via Port
        mapping @3[_] via Link;
}
*)
=============================================================================
