package sim

// Hooks let a test follow each host's life. Any of them may be nil.
type Hooks struct {
	// Booted is called when a host has recovered, before its first step.
	Booted func(host int)
	// Stepped is called after each iteration of a host, for what its process would do there.
	Stepped func(host int)
	// Ended is called when a host's process ends, even if it had not yet booted.
	Ended func(host int, powerCut bool)
}

func (h *Hooks) booted(host int) {
	if h.Booted != nil {
		h.Booted(host)
	}
}

func (h *Hooks) stepped(host int) {
	if h.Stepped != nil {
		h.Stepped(host)
	}
}

func (h *Hooks) ended(host int, powerCut bool) {
	if h.Ended != nil {
		h.Ended(host, powerCut)
	}
}

// Running reports whether the machine has a process, which may be recovering or stopping.
func (m *Machine) Running() bool { return m.process != nil }

// Doomed reports whether CrashAt is about to end the machine's process.
func (m *Machine) Doomed() bool { return m.process != nil && m.process.fuse > 0 }
