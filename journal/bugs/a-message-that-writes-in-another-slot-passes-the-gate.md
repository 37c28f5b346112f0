# `build` passed a message that writes in another slot

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A credit also wrote a row in its payer's slot. Nodes gave it `CROSSSLOT`, which nobody sees, and the money was gone.

**Cause.** `Laws.cfg` counted all keys as one slot's.

**Fix.** Messages and alarms have real slots there, for reads and for writes. The trial of declared commands refuses such a write too. Requests keep the one slot: examples do not say which words are keys, and a client is told of its own request's failure.

**Test.** `TestTheLawsRefuseWhatAGroupWouldDoOtherwise` and `TestACommandMustKeepToWhatIsDeclared`.

**What failed.** A configuration that replaces `MayRead` is refused by `build`, rightly. One that makes `RealSlots` depend on the step makes every invariant read the next state. So the checker adds the model's test to the nodes' own.

**Cost.** Examples whose alarms use two keys need hash tags.

**Open.** A message or an alarm that fails only on real values is still dropped uncounted. That needs a change of the library's steps, which was not tried. `TestAMessageThatFailsLeavesATrace` is expected to fail.
