package freshness

import (
	"encoding/json"

	"instep/internal/engine/disk/record"
)

// forgoneNote, with the data, lists the losses that have been accepted. A referee that was silent then, or is a former one, still has its position.
const forgoneNote = ".forgone"

// forgone is a position whose loss has been accepted.
type forgone struct {
	record.Receipt
	// IsPast says that the log's clock had passed the position's by then. That clock only rises, so no later flush can be taken for an earlier one.
	IsPast bool
}

// covers reports whether the loss of another position was accepted with this one's.
func (f forgone) covers(r record.Receipt) bool {
	return r.Log == f.Log && (r.Place == f.Place || f.IsPast && r.Clock <= f.Clock)
}

func (h Host) readForgone() (all []forgone, _ error) {
	text, err := readIfAny(h.withData(forgoneNote))
	if json.Unmarshal(text, &all) != nil {
		return nil, err // without it, the operator is only asked again
	}
	return all, err
}

// Forgo follows a boot. The positions that the log was found to lack are not held against it again, and nor are earlier ones.
func (c *Comparison) Forgo() error {
	if c.Lacks == nil {
		return nil
	}
	boot, err := c.receipt()
	if err != nil {
		return err
	}
	for position, has := range c.found {
		if !has {
			c.forgone = append(c.forgone, forgone{position, boot != nil && boot.Clock > position.Clock})
		}
	}
	text, _ := json.Marshal(c.forgone) // its types cannot fail
	return c.noteWithData(forgoneNote, string(text))
}
