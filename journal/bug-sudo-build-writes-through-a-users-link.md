# Under `sudo`, `build` wrote through a user's link

**Found by** an independent tester (a model) of the operator's tools. `sudo instep build D/design` overwrote the file of root's to which the user had linked `instep.checked.json`.

**Cause.** Only `--dir` made root the folder's owner, and the commands for designs have none. The file was opened by name, through any link.

**Fix.** A command without `--dir` that names a file in another user's cluster folder runs as that user. And in any design's folder, the tool's own two files are made anew, so a link is replaced and not followed.

**Not chosen.** Becoming the owner of every design's folder would break `sudo instep up` with a design in one's own home, and builds as root in a container.

**Test.** `TestRootFollowsNoLinkInAUsersDesign` in `e2e`, which failed before.

**Cost.** `sudo instep build -o` and `simulate` of a user's installed design now stop, since that user cannot reach root's build cache. The error says to copy the design.
Root still reads a design that it names elsewhere through its links, and `propose` writes there as root.
