---- MODULE Declarations ----
EXTENDS Integers, Instep
(* --mpcal Declarations {
    archetype A(ref port[_], ref total)
    variables
        \* @type: Seq(Integer);
        a = <<>>, \* ERROR unknown type Integer
        \* @type: {f Int};
        b = 0; \* ERROR expected : after f
    {
    l:  total := total + port[self].body;
    }
    variables
        clients = Ports(1..2), \* ERROR the port clients needs the types
        total = 0; \* ERROR several nodes use total
    process (P \in 1..2) == instance A(ref clients[_], ref total) mapping @1[_] via Port;
} *)
====
