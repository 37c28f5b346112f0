---- MODULE Sharing ----
EXTENDS Integers, Instep
(* --mpcal Sharing {
    define {
        RECURSIVE Total(_)
        Total(id) == IF id = 0 THEN 0 ELSE parts[id] + Total(id - 1) \* ERROR several nodes use parts
    }
    archetype A(ref flag, ref net[_], ref own[_], ref settings, ref output) {
    l:  flag := TRUE; \* ERROR several nodes use flag
        with (me = self) { own[me] := own[self] + settings; };
        output := net[self] + Total(self);
    }
    archetype B(ref flag, ref links, ref own[_], ref settings, ref output) {
    l:  await flag;
        own[self] := settings;
        parts[self] := 1;
        output := links; \* ERROR links is a resource
    }
    variables flag = FALSE, links = Links(1..2), own = <<0, 0>>, parts = <<0, 0>>, settings = 3, output = 0;
    process (P = 1) == instance A(ref flag, ref links[_], ref own[_], ref settings, ref output) mapping @2[_] via Link;
    process (Q = 2) == instance B(ref flag, ref links, ref own[_], ref settings, ref output);
} *)
====
