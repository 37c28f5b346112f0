package verify

import (
	"fmt"
	"math"

	"instep/internal/engine/disk/record"
	"instep/internal/model/eval"
)

// compareSample checks what a node has read back from one of its tables.
func (n *node) compareSample(s record.Sample) {
	if n.in.Bad() || s.Var >= uint64(len(n.stored.Vars)) || s.Bucket >= s.Buckets || s.Buckets > math.MaxInt64 {
		n.fail("a malformed note follows this event")
		return
	}
	n.state.PutDeferred()
	slot, replayed := n.place(int(s.Var))
	if slot == nil || slot.Var == nil {
		return // another design need not have the variable
	}
	var sum uint64
	if replayed.IsFunc() {
		sum = eval.BucketDigest(n.state.Arena(), *replayed, int64(s.Bucket), int64(s.Buckets))
	}
	if sum != s.Digest {
		name := n.stored.Vars[s.Var].Name
		f := n.fail("the node holds another value of Bucket(%s, %d, %d) than the recorded steps leave", name, s.Bucket, s.Buckets)
		f.Pos = slot.Var.Pos
		f.Allowed = fmt.Sprintf("digest %016x", sum)
		f.Recorded = fmt.Sprintf("digest %016x", s.Digest)
	}
}
