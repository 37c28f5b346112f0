# `verify` passes a run whose invariant was false between two cuts

**Open. Found by** a reading of the manual (by a model), which had it as a limit, and then shown on a real node.

**How it showed.** `tickets` got the invariant `last # 50`, and a client took 100 tickets in one pipeline. `verify` evaluated it at 4 cuts, and passed. With 50 tickets the run failed.

**Cause.** Invariants are evaluated after each round of the check, and a round takes whole blocks of the log. Each step is still compared with the design, so the run is one of its behaviours.
What is missed is a mistake in the design that its model's bounds hide too.

**Why it is open.** Nothing was tried. An invariant that reads one node's variables could be evaluated after each step that writes one of them, at a cost for each event.
One that reads several nodes would need every order of their concurrent events.

**Until then,** write what must hold after a step as an `assert` in that step, or keep a flag that stays set once it has been broken.

**Test.** `TestAnInvariantThatIsFalseForOneStepIsNoPass` in `trace/verify` is expected to fail.
