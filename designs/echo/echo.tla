-------------------------------- MODULE echo --------------------------------
(* An echo wave, after Chang. The root floods a graph, each node adopts the  *)
(* first sender as its parent, and the echoes count the nodes on their way   *)
(* back up the tree.                                                         *)
EXTENDS Naturals, FiniteSets

CONSTANTS Site, Root, Edges, Nobody   \* an edge is a set of two sites
Around(s) == {t \in Site \ {s} : {s, t} \in Edges}

Post(boxes, to, m) == [s \in Site |-> IF s \in to THEN boxes[s] \cup {m} ELSE boxes[s]]
Take(boxes, s, m) == [boxes EXCEPT ![s] = @ \ {m}]

(* --algorithm echo
variable post = [s \in Site |-> {}];

fair process Wave \in Site
variables parent = Nobody, heard = {}, size = 1;
begin
start:
    if self = Root then
        post := Post(post, Around(self), [from |-> self, count |-> 0]);
    end if;
gather:
    while heard # Around(self) do
        with m \in post[self], rest = Take(post, self, m) do
            heard := heard \cup {m.from};
            size := size + m.count;
            if self # Root /\ parent = Nobody then
                parent := m.from;
                post := Post(rest, Around(self) \ {m.from}, [from |-> self, count |-> 0]);
            else
                post := rest;
            end if;
        end with;
    end while;
answer:
    if self # Root then
        post := Post(post, {parent}, [from |-> self, count |-> size]);
    end if;
end process;
end algorithm; *)

RootCountsAll == pc[Root] = "Done" => size[Root] = Cardinality(Site)
RootEndsLast == pc[Root] = "Done" => \A s \in Site : pc[s] = "Done" /\ post[s] = {}
=============================================================================
