# Eight added commands reach the level of the fixes

**Found by** a model that reviewed level 56.

**How it shows.** A design of 0.5.0 with eight `NewCommands` is at level 56. Today's library reads that as "with the fixes, and no command", so a replica would apply its unapplied entries otherwise than its peers have.
A rolling upgrade was refused, but its hint offered `--stop --unchecked`, which went through. So did `down` and `up --unchecked`.

**Cause.** Only the commands of a level were compared, and only for versions that run side by side.

**Fix.** Every change of design requires that each level which both versions know has the fixes in both, or in neither. The hint gives the value of `FixEdition` that keeps them apart.
No other numbering would do: nodes of 0.4.0 lose a level above 63, and 57 cannot mean both nine commands and one.

**Test.** `TestManyCommandsOfTheLastReleaseAreNotTakenForItsFixes`.
