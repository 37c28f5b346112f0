# A moved node's old address answered for another group

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** A machine was removed, and joined again under a new name. A JSON client of a former node got another group's ticket 1.

**Cause.** A new host went above the ports of its machine's name, and not of its address.

**Fix.** It goes above the ports of every host that the roster has at that address, closed ones included.

**What is left.** `replace` keeps a machine's ports, and the roster forgets its former address. So an address that goes from one machine to another by `replace` can still come to mean another node.

**Test.** `TestNoNodeGetsAnAddressThatAnotherHasHad`.
