package record

// Progress is what, beside its variables, a reader needs to follow a node from a checkpoint.
type Progress struct {
	Nonce  uint64 `json:"nonce"`
	Chain  uint64 `json:"chain"`
	Events uint64 `json:"events"` // of every kind and boot, with the checkpoint's own
	// Dirty says that a durable write has had no flush begun, and Flushing that one is running.
	Dirty    bool `json:"dirty"`
	Flushing bool `json:"flushing"`
	// Held outputs have not been released. The running flush covers the oldest Covered of them.
	Held    int `json:"held"`
	Covered int `json:"covered"`
	// Sent[resource][2*destination+lane] is the number of the next message on that stream.
	Sent [][]uint64 `json:"sent"`
}
