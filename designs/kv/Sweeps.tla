------------------------------- MODULE Sweeps -------------------------------
(* Only for the model: a client that goes through all keys, a page at a time, *)
(* while the others write. It is the backup tool, or it uses SCAN.            *)
EXTENDS Workload

Sweepers == {90}
Sweeps == 0  \* how many connections each may make
Reached(n) == 0  \* an index of the log that the reads at a node will see
SweepOps == {"backup", "scan"}

(* `from` is an index of the log that the sweep's first page has reached. `found` is what its pages held. *)
NoSweep == [op |-> "", node |-> 0, id |-> <<0, 0>>, cursor |-> "0", from |-> 0, found |-> <<>>]

PageRequest(op, cursor) == Request(op, IF op = "scan" THEN <<"", cursor, "1", "">> ELSE <<"", cursor>>)

(* The entries in a page. One of SCAN has no values. *)
Entries(op, words) ==
    IF op = "scan" THEN [k \in {words[i] : i \in DOMAIN words} |-> ""] ELSE MSET(<<>>, words).data

(* Redis's guarantees: SCAN gives each key that was there all along, and none that never was. *)
IsFullScan(keys, chosen, from) ==
    LET KeysAt(i) == DOMAIN StoreAt(chosen, i).data
    IN /\ \A k \in KeysAt(from) : (\A i \in from..Len(chosen) : k \in KeysAt(i)) => k \in keys
       /\ \A k \in keys : \E i \in from..Len(chosen) : k \in KeysAt(i)

(*
--mpcal Sweeps {
    macro AskForPage() {
        clients[sweep.node] := PortSend(clients[sweep.node], sweep.id[1], sweep.id[2], PageRequest(sweep.op, sweep.cursor));
    }

    \* To the monitor, a whole backup is one read. One that does not begin with the first page must fail.
    macro BeginSweep() {
        await sweep.node = 0 /\ sweeps < Sweeps;
        sweeps := sweeps + 1;
        with (n \in Targets) {
            if (sweep.op = "") {
                with (op \in SweepOps, cursor \in IF op = "backup" THEN {"0", "1"} ELSE {"0"}) {
                    sweep := [NoSweep EXCEPT !.op = op, !.cursor = cursor, !.from = Reached(n)];
                };
            };
            sweep := [sweep EXCEPT !.node = n, !.id = <<10000 * self + sweeps, 0>>];
        };
        if (sweep.op = "backup") { monitor := LinInvoke(monitor, sweep.id, PageRequest("backup", "0")); };
        AskForPage();
    }

    \* A scan goes on from its cursor, on a new connection to any leader. A backup begins again.
    macro LeaveNode() {
        clients[sweep.node] := PortClose(clients[sweep.node], sweep.id[1]);
        if (sweep.op = "scan") { sweep.node := 0; }
        else {
            monitor := LinRefuse(monitor, <<sweep.id[1], 0>>);
            sweep := NoSweep;
        };
    }

    macro EndSweep() {
        clients[sweep.node] := PortClose(clients[sweep.node], sweep.id[1]);
        if (sweep.op = "scan") { assert IsFullScan(DOMAIN sweep.found, chosen, sweep.from); }
        else { monitor := LinReturn(monitor, <<sweep.id[1], 0>>, sweep.found, Serve); };
        sweep := NoSweep;
    }

    macro TakePage() {
        await sweep.node # 0;
        with (r \in PortReplies(clients[sweep.node], sweep.id[1])) {
            clients[sweep.node] := PortTake(clients[sweep.node], r);
            if (r.body.kind # "list") { LeaveNode(); }
            else {
                with (words = r.body.items[1], page = Entries(sweep.op, Tail(words))) {
                    assert DOMAIN page \cap DOMAIN sweep.found = {};
                    sweep := [sweep EXCEPT !.found = page @@ @, !.cursor = Head(words), !.id[2] = @ + 1];
                };
                if (sweep.cursor = "0") { EndSweep(); } else { AskForPage(); };
            };
        };
    }

    \* Its connection breaks, or it hangs up while it waits for the second page.
    macro GiveUp() {
        await sweep.node # 0 /\ (sweep.id[2] = 1 \/ ~PortIsOpen(clients[sweep.node], sweep.id[1]));
        LeaveNode();
    }

    macro Sweep() {
        either { BeginSweep(); } or { TakePage(); } or { GiveUp(); };
    }
}
*)
=============================================================================
