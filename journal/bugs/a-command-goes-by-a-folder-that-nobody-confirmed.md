# A command took silence for the word that no machine had joined

**Found by** a model that read the code.

**How it showed.** By reading. `FollowMoves` succeeded if no host answered. If the hosts were silent just as `set`, `restart` or `upgrade` began, it went by the folder's list, and said that every host was done while a machine that had joined was left out.

**Fix.** `FollowMoves` fails without most machines. Those commands ask again at their end, and exit with 3 if they find a host that they have not covered. Commands that are of use without a majority, such as `status` and `trust`, say so by calling `TryFollowMoves`.
The renewal of the secret asks before each stage, since a machine that joins meanwhile may have only the old secret.

**Test.** `TestCommandsFromAFolderThatMissedAJoin`.

**Cost.** One more call to most machines at the end of those commands.
