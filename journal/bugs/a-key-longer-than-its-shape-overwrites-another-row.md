# A key longer than its shape overwrote another row

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** Holds under `<<card, merchant, id>>` shared one row, since the table's `Key` had two parts. A field that a row's shape lacked was dropped too.

**Cause.** `Encode` took the parts that the shape names, and looked for no others.

**Fix.** In every model, `Encode` fails for a record or a tuple with more parts than its shape. `build` demands an example for each arm, and tries each declared command, so it refuses such a machine.

A node has the same test from level 56 on, in all that a machine's `Step` and `Query` call. The command then fails, and changes nothing.
`Encode` cannot see the level, so the compiler [hands it down](a-string-of-another-slot-reads-as-absent.md) as one more parameter.

**Tests.** `TestTheLawsRefuseWhatAGroupWouldDoOtherwise`, `TestANodeCutsNoValueToItsShape`, and `TestNodesHideNoMistakeOfAMachine` on real nodes.

**Not chosen.** To refuse each value whose type does not fix its length would refuse right machines, such as one that takes a key from `c.args`.

**Left.** Rows that were overwritten stay lost. Nodes of a design that does not use the library [were mended later](encode-drops-parts-outside-the-library.md).
