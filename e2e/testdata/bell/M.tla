---- MODULE M ----
EXTENDS Naturals
(* --mpcal M {
    \* A bell between two threads of one node: a wait ends when it is rung, or else after a while.
    mapping macro Bell {
        read { either { await $variable > 0; $variable := $variable - 1; yield TRUE; } or { await $variable = 0; yield FALSE; } }
        write { yield $variable + 1; }
    }
    archetype Ringer(ref bell) { ring: bell := TRUE; again: bell := TRUE; }
    archetype Waiter(ref bell)
    variables rings = 0, timeouts = 0;  \* @status
    {
    wait: while (rings < 2 \/ timeouts < 2) {
            with (rung = bell) {
                if (rung) { rings := rings + 1; } else if (timeouts < 2) { timeouts := timeouts + 1; };
            };
        };
    }
    variable bell = 0;
    process (A = 1) == instance Ringer(ref bell) mapping bell via Bell;
    process (B = 2) == instance Waiter(ref bell) mapping bell via Bell;
} *)
====
