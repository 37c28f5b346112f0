# A key longer than its shape overwrote another row

**Found by.** An independent tester (a model) of the compiler and the gate, on release 0.5.0.

**How it showed.** Holds under `<<card, merchant, id>>` shared one row, since the table's `Key` had two parts. A field that a row's shape lacked was dropped too.

**Cause.** `Encode` took the parts that the shape names, and looked for no others.

**Fix.** In every model, `Encode` fails for a record or a tuple with more parts than its shape. `build` demands an example for each arm, and tries each declared command, so it refuses such a machine.

**Test.** `TestTheLawsRefuseWhatAGroupWouldDoOtherwise`.

**Left.** Nodes do not have the test, since a new one would then differ from an old replica. So a key whose length depends on the request is still cut if no example and no trial makes it too long. Rows that were overwritten stay lost.
`TestANodeCutsNoKeyToItsShape` is expected to fail. A fix for nodes must wait for a level, which `Encode` cannot see.
