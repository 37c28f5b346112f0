package project

// Migration is one change to what a design stores. Its texts are TLA+, in the scope of the root module.
type Migration struct {
	Name string `toml:"name"`
	// Fields has the fields that records gain or lose, with the value that each starts with.
	Fields map[string]string `toml:"fields,omitempty"`
	// Forward makes stored variables from those before the change, which are the fields of `old`.
	Forward map[string]string `toml:"forward,omitempty"`
	// Back makes the earlier design's stored variables from the fields of `new`.
	Back map[string]string `toml:"back,omitempty"`
	// Drop lists the stored variables whose data is given up.
	Drop []string `toml:"drop,omitempty"`
}
