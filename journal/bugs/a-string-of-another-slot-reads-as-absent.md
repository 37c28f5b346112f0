# A command reads a string of another slot as absent

**Found by** reading. The bundled designs did not have it.

**How it showed.** A command of the user's own read `s.strings` under a word that was not declared as a key. If another group owned that key, the string seemed absent. The gate and `verify` passed.

**Cause.** A declared table is read through operators, which assert the slot. `s.strings` is a plain function.

**First fix, in `build` alone.** `Trial.tla` marked that function with an entry that held the command's key. In that model, each `k \in DOMAIN f` failed if `f` had the mark and lacked `k`, and `k` was of another slot.
From each state, the next four messages or alarms run in the same way. For other uses of the domain, each first request must do the same when its words name strings in other slots.
The trial now holds back a request for a locked key, since a message could otherwise fail in a state that no group reaches.

| Option | Outcome |
| --- | --- |
| Hide the function behind operators that test the slot in a node | Not tried. It alone is complete, but it changes every command of the store and of users' copies, and hashes each key once more. |
| A law in `Laws.tla` | Not tried. Examples do not say which words are keys, and their keys need not share a slot. |
| Only put strings under the command's words | Not tried. It cannot see a fixed key, or one that a stored value names. |
| Mark, put strings, and run the messages, at every transition | The bank's trial took 14 s in place of 0.8, and the store's 101 s in place of 22. |
| Mark at every transition, run messages from every state, and put strings in the first | 0.7 s in place of 0.7 to 1.1, and 5.5 to 5.7 s in place of 24 to 25. |

The last row is two runs on a busy machine, before locks were heeded. The numbers of states and transitions were the same as before, so why the store's became faster is not known.
A cold `build --emit` of the bank took 10.0 to 11.1 s, and 9.9 to 10.9 s before, in three runs each. Of the generated files, only the schema's hash of the sources differs.

**Fix, in nodes.** That missed each read in a state that the trial does not reach, and each key that is made from another.
Now the compiler follows `s.strings` through a machine's operators, records, tuples and updates (`lower/guard.go`). Where a key is looked for in its domain and is not there, the key must be of the command's slot, or the command fails.
That covers `\in`, `\notin`, `\subseteq`, `\cap` and `\`. An operator is copied for each way in which it gets the strings, so `Lookup` on a function of the machine's own has no test.
The test applies from level 56 on, and `verify` has it too. The trial uses the same pass in place of its mark.

| Option | Outcome |
| --- | --- |
| Test in `HasString` and `LookupString` | Not chosen. The store, and so each user's copy of it, writes `k \in DOMAIN t`. |
| Refuse every other use of `s.strings` | Not chosen, for the same reason. |
| **Follow the function in the compiler** | No machine's text changes, and no model's. |

**Cost.** A lookup that misses hashes its key. `IF k \in DOMAIN t THEN t[k]` in a machine probes twice. The ratchet's instructions rose by at most 0.4%, and the store's Go by about 350 lines.

**Left.** A command that goes through the whole domain, or compares it, meets its own group's keys. The trial refuses that only if the result differs in its first state. The manual says to test each key's slot.

**Tests.** `TestAStringOfAnotherSlotIsNotRead`, `TestAStringOfTheSameSlotMayBeRead` and `TestANodeReadsNoStringOfAnotherSlot` in `selftest/machines`, and `TestNodesHideNoMistakeOfAMachine` in `e2e`.
