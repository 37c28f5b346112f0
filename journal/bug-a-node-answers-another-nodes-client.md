# `build` accepts a node that answers a client of another node of its role

**Found by** a reading of the code while fixing [the uses of channels](bug-a-channel-drops-writes-that-it-cannot-carry.md) (by a model).

**Cause.** In the model all nodes share an input and its `replies`. In a cluster each has its own, so a reply that another node writes is dropped, or goes to a client of that node.
`build` requires that a role which uses one end uses both, and cannot tell the role's nodes apart.

**Open.** No fix was tried. Which node answers depends on values, so the model would have to keep a channel for each node.

**Test.** `TestAReplyFromAnotherNodeOfTheSameRoleIsRefused` in `compile/build` is expected to fail. It shows that the design is built, and does not run it.
