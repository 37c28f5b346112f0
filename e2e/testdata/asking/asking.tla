---- MODULE asking ----
(* A client adds requests to one set with addresses, in a way that is no plain union. *)
EXTENDS Naturals
(* --algorithm asking {
    variables net = {};
    process (Client = "client") {
    ask:  net := UNION {net, {[to |-> "server"]}};
    }
    process (Server = "server") variable served = 0; {
    serve: with (m \in net) { await m.to = self; net := net \ {m}; served := 1 };
    reply: net := net \cup {[to |-> "client"]};
    }
} *)
====
