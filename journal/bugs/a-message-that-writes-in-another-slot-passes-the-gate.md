# `build` passed a message that writes in another slot

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** A credit also wrote a row in its payer's slot. Nodes gave it `CROSSSLOT`, which nobody sees, and the money was gone.

**Cause.** `Laws.cfg` counted all keys as one slot's.

**Fix.** Messages and alarms have real slots there, for reads and for writes. The trial of declared commands refuses such a write too. Requests keep the one slot: examples do not say which words are keys, and a client is told of its own request's failure.

**Test.** `TestTheLawsRefuseWhatAGroupWouldDoOtherwise` and `TestACommandMustKeepToWhatIsDeclared`.

**What failed.** A configuration that replaces `MayRead` is refused by `build`, rightly. One that makes `RealSlots` depend on the step makes every invariant read the next state. So the checker adds the model's test to the nodes' own.

**Cost.** Examples whose alarms use two keys need hash tags.

**On a node.** A message or an alarm that failed only on real values, as by an overflow, was still dropped with no sign.
From level 56 on its group keeps it, with the number of times, in a row of the table `_f`. So it survives restarts, snapshots and backups. The status variable `failures` counts those rows.
A message fails by any error, and an alarm by one of the library's or by an op that the design no longer has.
A counter alone would not say whose money is missing. To run the message again would hold up all behind it for good.

Nothing removes such a row, and no command lists them: they are read from a backup. A node goes through its rows once more as it starts.
The tests are `TestAMessageOrAnAlarmThatFailsIsKept` and `TestNodesHideNoMistakeOfAMachine`.
