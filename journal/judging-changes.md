# Judging constants and full stops

**The problem.** `upgrade` approved a lower `OnceBytes`, and 71 of 26,329 acknowledged increments were lost. Both versions had the `.cfg` file's 200, so the mixed model compared a design with itself.
`--stop` checked nothing, and a migration that was off by one handed out a ticket twice. A configuration without a mixed model was a note.

## Constants

| Option | Outcome |
| --- | --- |
| Refuse every changed constant | Not built. Tuning a batch size would need `--unchecked`, and so teach people to give it. |
| Put the deployed values in the models | Not built. No search fills 65,536 bytes, so both versions would behave alike and pass. |
| Scale the model's value by the deployed ratio | Not built. 1000 to 999 rounds to no change. |
| Keep the direction, and make the greater value twice the lesser | Chosen. The lesser keeps the `.cfg` file's value, which the design's coverage has shown to be reached. |

That alone still passes a limit that the model never reaches; see [the limits of an upgrade](limits-of-an-upgrade.md).

A wrong guess: I expected the store to show two replicas that disagree. Its specification is told `IdsKept = 1` for `OnceBytes = 200`, so one version with 400 fails by itself, before any mixing.
Calling that unsafe would be right by accident. After a violation the altered version is now searched alone, and if it fails too the result is incomplete. Dropping the failed property and going on was rejected, since the weaker ones might pass.

The store's 35 configurations, at `--effort 0.3` with 6 workers, one run each on a machine with a load of about 40:

| Change | Result | Seconds |
| --- | --- | --- |
| `OnceBytes` 8388608 to 65536 | incomplete | 7 |
| The same, with a stop | incomplete | 8 |
| `BatchBytes` halved | ok | 30 |
| A new command | ok | 41 |
| The same, with a stop | ok | 44 |
| Its reversal | ok | 30 |

**What it costs.** A harmless change is refused if a property is tied to the model's value. A factor of two stands for any change, so a fault that needs one particular pair of values is not found.

## Limits without a name

These rules have been [replaced](limits-of-an-upgrade.md).

A review changed `applied < 1000` to `applied < 500` beside a condition that the model did reach. Coverage was content, both versions behaved alike in the model, and `upgrade` passed. So did eight other spellings, and a changed `read`.

| Option | Outcome |
| --- | --- |
| Pair each edited expression with its old form, and probe for a state in which they differ | Kept, but alone it passed 10 of the next 24 changes wrongly: a guard that came or went, a renamed operand, a limit that arrived through a `with`, a `LET`, an operator or an initial value. |
| Require every comparison that only one version has to be seen true and false | Not built. A bounded search would refuse most new code. |
| Require that only where a number other than 0, 1 or -1 flows in | Added to the first. It also covers a modulus, and the rules of migrations. |

Three things refused harmless changes of the store. Counting 0 and 1 as limits paired `i + 1 = pages` with `(i + 1) % pages = 0`, and refused the way back to 0.3.0.
Following every argument into its parameter made nine limits out of `DEBIT`, which has none; only constant arguments are followed. The wider window of a hold is a new limit, and the mixed search of an upgrade from 0.3.0 failed with it,
so a wholly new limit that a `.cfg` file scales down counts as modelled.

Two more changes passed: a new `Least(x, 500)`, whose comparison other callers took both ways, and `\/` to `/\` between limits that stayed.
So the operator's comparisons are now probed at the call, with its arguments, and a limit counts as new when the condition around it changes.

**What it costs.** Numbers are not followed through messages or computed assignments, and an operator that other callers take both ways hides a new limit if it is recursive, or compares it with a local name. A scaled new limit may still be unreached. A harmless literal limit is refused if it is new or its operand is renamed, until it is a constant.

A new property that read a new volatile variable was dropped whole, with its conjuncts about stored data, and `granted <= Cap` passed. Each such conjunct is now asked once all nodes are new, as in a full stop.

## A full stop

It is the same model, with all nodes old at first and one step that restarts them all and empties the links. Three things went wrong at first:

- A reversal of the store broke `OldNodesStop`, since the model stopped at a level that the tool would refuse. The step now waits for the level.
- Old nodes' links obeyed the old configuration's `MayDeliver`, which read a model variable that the new design had reshaped. The environment is now wholly the new design's.
- The store of 0.3.0 broke the next store's specification, which forbids a write across slots. Pruning the states in which old nodes break a new property would hide a changed meaning of an entry, the very thing to find.
  So the design must say what it allows of old nodes, and can do so for mixed models alone with `InMixedModel`.

`up` with a changed design is a full stop too, and gets the same check. Durable plain processes go on where they were, so their step only changes the version. Their migrations have no model, since it does not say which node holds which part of a global.

## The way back

A reversal took 81 s, for a model that differs from the upgrade's: it has the `back` rules and the old properties. Skipping it would pass what was not judged. It is now searched with the upgrade, when nobody is in a hurry, and remembered.
That about doubles the upgrade's check. Another copy of the folder does not have the pass.
