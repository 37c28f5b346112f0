# `trust` during the upgrade from 0.4.0 leaves a row out

**Found by** the mixed model of `blank.cfg` with deployed values, which broke `TablesAgree`. It was not tried on a real cluster.

**Cause.** After `trust` on upgraded nodes, each join entry names the group's incarnation, and a node keeps that in a row. A node of 0.4.0 applies the entry and keeps no row.
By the design's text, it gains the row with the first join entry after its upgrade. It needs one to become sure, and the group needs one to raise its level, before which it sends no messages to other groups.
So no client's data should differ. But `verify` evaluates `TablesAgree`, and could fail that run.

**Not fixed,** since that would change the nodes. `blank.cfg` has `TablesAgreeAfterTrust`, which in a mixed model leaves out that one row, where one of two nodes lacks it.
At first it excused all of `TablesAgree`, and no search saw a planted second row. Now that is found, and so are a planted key, time and request id.
Giving no `trust` in a mixed model was the other choice, but a real operator can give it.
