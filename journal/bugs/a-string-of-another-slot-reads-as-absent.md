# A command reads a string of another slot as absent

**Found by** reading. **Fixed** in `build`, within [the limits that the manual lists](../../docs/replication.md#tables). The bundled designs did not have it.

**How it showed.** A command of the user's own read `s.strings` under a word that was not declared as a key. If another group owned that key, the string seemed absent. The gate and `verify` passed.

**Cause.** A declared table is read through operators, which assert the slot. `s.strings` is a plain function.

**Fix.** `Trial.tla` marks that function with an entry that holds the command's key. In that model alone, each `k \in DOMAIN f` fails if `f` has the mark and lacks `k`, and `k` is of another slot.
From each state, the next four messages or alarms run in the same way. For other uses of the domain, each first request must do the same when its words name strings in other slots.
The trial now holds back a request for a locked key, since a message could otherwise fail in a state that no group reaches.

| Option | Outcome |
| --- | --- |
| Hide the function behind operators that test the slot in a node | Not tried. It alone is complete, but it changes every command of the store and of users' copies, and hashes each key once more. |
| A law in `Laws.tla` | Not tried. Examples do not say which words are keys, and their keys need not share a slot. |
| Only put strings under the command's words | Not tried. It cannot see a fixed key, or one that a stored value names. |
| Mark, put strings, and run the messages, at every transition | The bank's trial took 14 s in place of 0.8, and the store's 101 s in place of 22. |
| **Mark at every transition, run messages from every state, and put strings in the first** | 0.7 s in place of 0.7 to 1.1, and 5.5 to 5.7 s in place of 24 to 25. |

The last row is two runs on a busy machine, before locks were heeded. The numbers of states and transitions were the same as before, so why the store's became faster is not known.
A cold `build --emit` of the bank took 10.0 to 11.1 s, and 9.9 to 10.9 s before, in three runs each. Of the generated files, only the schema's hash of the sources differs.

**Tests.** `TestAStringOfAnotherSlotIsNotRead` and `TestAStringOfTheSameSlotMayBeRead` in `selftest/machines`.
`TestANodeReadsNoStringOfAnotherSlot` is expected to fail.
