---- MODULE heap ----
(* A sender heaps up equal jobs. The worker takes one now and then, and notes the most that it has found. *)
EXTENDS Naturals, Bags
(* --algorithm heap {
    variables box = EmptyBag;
    process (Sender = 1) variable sent = 0; {
    send: while (sent < 50) { box := box (+) SetToBag({7}); sent := sent + 1 }
    }
    process (Worker = 2) variables most = 0, taken = 0; {
    work: while (TRUE) {
            with (job \in DOMAIN box) {
                await box[job] >= 10 \/ taken + box[job] = 50;
                most := IF box[job] > most THEN box[job] ELSE most;
                box := box (-) SetToBag({job});
                taken := taken + 1;
            }
        }
    }
} *)
====
