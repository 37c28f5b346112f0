# Outside the library, a node's `Encode` dropped parts of a value

**Found by** reading, as what [the fix for machines](a-key-longer-than-its-shape-overwrites-another-row.md) had left.

**How it showed.** In a design of one's own, `Encode(<<1, 2, 3>>, Int \X Int)` gave a node the bytes of `<<1, 2>>`. Only a model failed, and only if its runs came there.

**Cause.** The test was left out of all nodes, so that the library's old and new replicas would agree. Only the library's levels put it back.

**Fix.** It is left out only if the design has those levels. Elsewhere the expression fails in a node as it does in a model, and `Try` and `TryOr` contain that.

**Test.** `TestANodeEncodesNoValueWithMorePartsThanItsShape`.

**Cost.** Such a design has no level. If it does encode surplus parts, its new nodes fail where old ones went on, so replicas need `upgrade --stop`. Parts that were dropped stay lost.
