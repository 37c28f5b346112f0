package project

// Specification is a sequential specification, as TLA+ text. Each operator is a name or a LAMBDA.
type Specification struct {
	// None says that the design has no specification on purpose, so a run can pass with its replies unjudged.
	None bool `toml:"none,omitempty"`
	// Module is the file in whose scope the rest is read, if that is not the root module.
	Module string `toml:"module,omitempty"`
	// Constants gives constants and definitions of that module values, or replaces the root module's production values.
	Constants map[string]string `toml:"constants,omitempty"`
	// Port is the port whose clients are judged, if that is not the first.
	Port string `toml:"port,omitempty"`
	// Unjudged lists the other ports for clients. Naming them lets a run pass with their replies unjudged.
	// Naming the judged port does that for all but the first reply to each request.
	Unjudged []string `toml:"unjudged,omitempty"`
	// Init is the first state.
	Init string `toml:"init,omitempty"`
	// Apply is an operator of a state and a request, which gives [state |-> ..., reply |-> ...] or a set of those.
	// One that has no reply allows any.
	Apply string `toml:"apply,omitempty"`
	// Key is an operator of a request. Requests with different keys do not affect each other.
	Key string `toml:"key,omitempty"`
	// BySlot says the same of commands whose keys are in different hash slots.
	BySlot bool `toml:"by_slot,omitempty"`
	// Whole is like Apply, for all of a group's requests together. It can give a reply that depends on several keys.
	Whole string `toml:"whole,omitempty"`
	// Timed gives Apply and Whole a third argument, [from |-> ..., to |-> ...]: the Unix times, in milliseconds,
	// between which the request took effect.
	Timed bool `toml:"timed,omitempty"`
	// Arrivals is an operator of a state and the times, for slots that send each other messages. It gives what may happen
	// with no request: a sequence of [slot |-> ..., outcomes |-> ...], with outcomes as Apply's.
	Arrivals string `toml:"arrivals,omitempty"`
	// Unjudgeable is an operator of a state: the specification has lost track, and can say nothing of what follows.
	Unjudgeable string `toml:"unjudgeable,omitempty"`
	// Ordered says whether the answered requests of a connection take effect as they were sent.
	// Nil means so for commands.
	Ordered *bool `toml:"ordered,omitempty"`
	// Refused is an operator of a reply, which is TRUE if the request never takes effect.
	Refused string `toml:"refused,omitempty"`
	// Unknown is an operator of a reply, which is TRUE if the request may take effect at any later time, or never.
	Unknown string `toml:"unknown,omitempty"`
}
