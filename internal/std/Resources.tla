----------------------------- MODULE Resources -----------------------------
(* The models of the standard resources. Naming a macro in an instance       *)
(* clause selects the model here and the implementation in the runtime.      *)
(* Each model promises no more than its implementation gives. A .cfg file    *)
(* may override the bounds, which compiled code never sees.                  *)
EXTENDS Integers, Sequences, TLC, Faults

(* Links. An inbox maps <<sender, lane>> to the messages on their way, in    *)
(* order. A reader may skip any, which are then lost. Messages may outlive   *)
(* a restart of either end. A full lane loses its oldest message.            *)
LinkCapacity == Unlimited
MaySkip == TRUE
MayDeliver(from, to) == TRUE   \* an override may read variables

Links(nodes) == [n \in nodes |-> <<>>]
LinkLane(inbox, lane) == IF lane \in DOMAIN inbox THEN inbox[lane] ELSE <<>>
LinkPut(inbox, lane, m) ==
    LET q == LinkLane(inbox, lane)
    IN (lane :> Append(IF Len(q) = LinkCapacity THEN Tail(q) ELSE q, m)) @@ inbox
LinkSkip(inbox, lane, i) ==
    IF i = Len(inbox[lane]) THEN [l \in DOMAIN inbox \ {lane} |-> inbox[l]]
    ELSE [inbox EXCEPT ![lane] = SubSeq(@, i + 1, Len(@))]
LinkCast(net, lane, to, m) == [n \in DOMAIN net |-> IF n \in to THEN LinkPut(net[n], lane, m) ELSE net[n]]

RECURSIVE LinkCount(_)
LinkCount(inbox) ==
    IF DOMAIN inbox = {} THEN 0
    ELSE LET lane == CHOOSE l \in DOMAIN inbox : TRUE
         IN Len(inbox[lane]) + LinkCount(LinkSkip(inbox, lane, Len(inbox[lane])))

(* Ports. Requests and replies are [conn, seq, body]. A restart breaks every *)
(* connection and loses both queues.                                         *)
NewPort == [open |-> {}, closed |-> {}, requests |-> {}, replies |-> {}]
Ports(nodes) == [n \in nodes |-> NewPort]
PortNext(p) == {r \in p.requests : \A q \in p.requests : q.conn = r.conn => q.seq >= r.seq}
PortPut(p, r) == IF r.conn \in p.open THEN [p EXCEPT !.replies = @ \cup {r}] ELSE p

(* The clients' end, for processes that are only in the model. A client      *)
(* picks a conn that nobody has used, opens it by sending seq 0, and counts  *)
(* up. What PortSend adds and PortTake removes is the client-visible history. *)
PortSend(p, conn, seq, body) ==
    [p EXCEPT !.open = @ \cup {conn}, !.requests = @ \cup {[conn |-> conn, seq |-> seq, body |-> body]}]
PortReplies(p, conn) == IF conn \in p.open THEN {r \in p.replies : r.conn = conn} ELSE {}
PortTake(p, r) == [p EXCEPT !.replies = @ \ {r}]
PortIsOpen(p, conn) == conn \in p.open
PortClose(p, conn) == IF conn \in p.open THEN [p EXCEPT !.open = @ \ {conn}, !.closed = @ \cup {conn}] ELSE p
PortHistory(old, new) ==
    [sent |-> UNION {{<<n, r>> : r \in new[n].requests \ old[n].requests} : n \in DOMAIN new},
     taken |-> UNION {{<<n, r>> : r \in old[n].replies \ new[n].replies} : n \in DOMAIN new}]

(* A timer's or a detector's variable is how often it may still say TRUE.    *)
Spend(budget) == IF budget > 0 THEN budget - 1 ELSE budget

(* The levels of memory pressure above 0. The resource's variable is how     *)
(* often it may still give one of them.                                      *)
MemoryTight == 1   \* give up what is kept only for convenience
MemoryFull == 2    \* refuse work that needs more

(* A clock starts again at each boot.                                        *)
MaxClock == 2
Clocks(nodes) == [n \in nodes |-> 0]

(* The k-th nonce. They neither rise nor fall, so that a design which        *)
(* compares them by size fails its check.                                    *)
NthNonce(k) == IF k % 2 = 0 THEN 1000000 + k ELSE 1000000 - k

Boots(nodes) == [n \in nodes |-> [state |-> "founded", armed |-> FALSE]]

(* The split model holds outputs as [via, from, to, value], and releases     *)
(* them with these. via numbers the resource.                                *)
RECURSIVE LinkRelease(_, _), PortRelease(_, _), BootRelease(_, _)
LinkRelease(net, outs) ==
    IF outs = <<>> THEN net
    ELSE LinkRelease(LinkCast(net, <<outs[1].from, "held">>, outs[1].to, outs[1].value), Tail(outs))
PortRelease(port, outs) ==
    IF outs = <<>> THEN port
    ELSE PortRelease([port EXCEPT ![outs[1].to] = PortPut(@, outs[1].value)], Tail(outs))
BootRelease(boot, outs) ==
    IF outs = <<>> THEN boot
    ELSE BootRelease([boot EXCEPT ![outs[1].to].armed = outs[1].value], Tail(outs))

(*
--mpcal Resources {
    mapping macro Link {
        read {
            with (lane \in {l \in DOMAIN $variable : MayDeliver(l[1], self)},
                  i \in 1..(IF MaySkip THEN Len($variable[lane]) ELSE 1), m = $variable[lane][i]) {
                $variable := LinkSkip($variable, lane, i);
                yield m;
            }
        }
        write { yield LinkPut($variable, <<self, "held">>, $value); }
    }

    mapping macro EarlyLink {
        read { assert FALSE; yield $variable; }
        write { yield LinkPut($variable, <<self, "early">>, $value); }
    }

    mapping macro Multicast {
        read { assert FALSE; yield $variable; }
        write { yield LinkCast($variable, <<self, "held">>, $value.to, $value.body); }
    }

    mapping macro EarlyMulticast {
        read { assert FALSE; yield $variable; }
        write { yield LinkCast($variable, <<self, "early">>, $value.to, $value.body); }
    }

    mapping macro ReliableLink {
        read {
            with (lane \in DOMAIN $variable, m = $variable[lane][1]) {
                $variable := LinkSkip($variable, lane, 1);
                yield m;
            }
        }
        write {
            await Len(LinkLane($variable, <<self, "held">>)) # LinkCapacity;
            yield LinkPut($variable, <<self, "held">>, $value);
        }
    }

    \* Messages that have been sent need not have arrived.
    mapping macro LinkLength {
        read { with (n \in 0..LinkCount($variable)) { yield n; } }
        write { assert FALSE; yield $variable; }
    }

    mapping macro Port {
        read {
            with (r \in PortNext($variable)) {
                $variable := [$variable EXCEPT !.requests = @ \ {r}];
                yield r;
            }
        }
        write { yield PortPut($variable, $value); }
    }

    mapping macro EarlyPort {
        read { assert FALSE; yield $variable; }
        write { yield PortPut($variable, $value); }
    }

    \* No request of a connection is read after its closing.
    mapping macro PortClosed {
        read {
            with (c \in $variable.closed) {
                $variable := [$variable EXCEPT !.closed = @ \ {c}, !.requests = {r \in @ : r.conn # c},
                                               !.replies = {r \in @ : r.conn # c}];
                yield c;
            }
        }
        write { assert FALSE; yield $variable; }
    }

    mapping macro Timer {
        read {
            either { yield FALSE; }
            or { await $variable # 0; $variable := Spend($variable); yield TRUE; }
        }
        write { yield $variable; }
    }

    mapping macro Detector {
        read {
            either { yield FALSE; }
            or { await $variable # 0; $variable := Spend($variable); yield TRUE; }
        }
        write { assert FALSE; yield $variable; }
    }

    mapping macro MemoryPressure {
        read {
            either { yield 0; }
            or {
                await $variable # 0;
                $variable := Spend($variable);
                with (level \in {MemoryTight, MemoryFull}) { yield level; }
            }
        }
        write { assert FALSE; yield $variable; }
    }

    mapping macro Clock {
        read { with (t \in $variable..MaxClock) { $variable := t; yield t; } }
        write { assert FALSE; yield $variable; }
    }

    mapping macro Nonce {
        read { $variable := $variable + 1; yield NthNonce($variable); }
        write { assert FALSE; yield $variable; }
    }

    mapping macro Boot {
        read { yield $variable.state; }
        write { yield [$variable EXCEPT !.armed = $value]; }
    }
}
*)
=============================================================================
