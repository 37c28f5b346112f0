----------------------------- MODULE Resources -----------------------------
(* The models of the standard resources. Naming a macro in an instance       *)
(* clause selects the model here and the implementation in the runtime.      *)
EXTENDS Integers, Sequences, TLC

Unlimited == -1

(* An inbox maps <<sender, lane>> to the messages on their way.              *)
Links(nodes) == [n \in nodes |-> <<>>]
LinkPut(inbox, lane, m) ==
    (lane :> IF lane \in DOMAIN inbox THEN Append(inbox[lane], m) ELSE <<m>>) @@ inbox
LinkSkip(inbox, lane, i) ==
    IF i = Len(inbox[lane]) THEN [l \in DOMAIN inbox \ {lane} |-> inbox[l]]
    ELSE [inbox EXCEPT ![lane] = SubSeq(@, i + 1, Len(@))]
LinkCast(net, lane, c) == [n \in DOMAIN net |-> IF n \in c.to THEN LinkPut(net[n], lane, c.body) ELSE net[n]]

Ports(nodes) == [n \in nodes |-> [requests |-> <<>>, replies |-> <<>>, closed |-> {}]]
Boots(nodes) == [n \in nodes |-> [state |-> "founded", armed |-> FALSE]]

(*
--mpcal Resources {
    mapping macro Link {
        read {
            with (lane \in DOMAIN $variable, i \in 1..Len($variable[lane]), m = $variable[lane][i]) {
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
        write { yield LinkCast($variable, <<self, "held">>, $value); }
    }

    mapping macro EarlyMulticast {
        read { assert FALSE; yield $variable; }
        write { yield LinkCast($variable, <<self, "early">>, $value); }
    }

    mapping macro Port {
        read {
            await $variable.requests # <<>>;
            with (r = Head($variable.requests)) {
                $variable := [$variable EXCEPT !.requests = Tail(@)];
                yield r;
            }
        }
        write { yield [$variable EXCEPT !.replies = Append(@, $value)]; }
    }

    mapping macro EarlyPort {
        read { assert FALSE; yield $variable; }
        write { yield [$variable EXCEPT !.replies = Append(@, $value)]; }
    }

    mapping macro PortClosed {
        read {
            with (c \in $variable.closed) {
                $variable := [$variable EXCEPT !.closed = @ \ {c}];
                yield c;
            }
        }
        write { assert FALSE; yield $variable; }
    }

    mapping macro Timer {
        read {
            either { yield FALSE; }
            or {
                await $variable # 0;
                $variable := IF $variable > 0 THEN $variable - 1 ELSE $variable;
                yield TRUE;
            }
        }
        write { yield $variable; }
    }

    mapping macro Nonce {
        read { $variable := $variable + 1; yield $variable; }
        write { assert FALSE; yield $variable; }
    }

    mapping macro Boot {
        read { yield $variable.state; }
        write { yield [$variable EXCEPT !.armed = $value]; }
    }
}
*)
=============================================================================
