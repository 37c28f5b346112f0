package storeplant

// ignoresCanvass has a node give no support while condition holds.
func ignoresCanvass(condition string) []Edit {
	const guard = `if (role # "leader" /\ MayLead(m, log, baseTerm, applied)`
	return []Edit{{guard, guard + ` /\ ~(` + condition + ")"}}
}

// neverRuns has a node ignore its election timer while condition holds.
func neverRuns(condition string) []Edit {
	const guard = `await role # "leader" /\ ~draining`
	return []Edit{{guard, guard + ` /\ ~(` + condition + ")"}}
}

// stalling has the mistakes that give no wrong answer, but can leave a connected quorum without a leader for ever.
var stalling = []Plant{
	{Name: "stale-canvass-ignored", Edits: ignoresCanvass("m.term < term"), Config: "succession.cfg"},
	{Name: "hopeful-supports-nobody", Edits: ignoresCanvass(`role = "hopeful"`), Config: "succession.cfg"},
	{Name: "bid-binds-for-ever", Edits: ignoresCanvass(`bid # NoBid /\ bid.from # m.from`), Config: "stalls.cfg"},
	{Name: "hollow-node-supports-nobody", Edits: ignoresCanvass("applied = Hollow"), Config: "hollow.cfg"},
	{Name: "longer-log-supports-nobody", Edits: ignoresCanvass("m.index < LogLast(log)"), Config: "corners.cfg"},
	{Name: "candidate-never-runs-again", Edits: neverRuns(`role = "candidate"`), Config: "succession.cfg"},
	{Name: "unsure-node-never-runs", Edits: neverRuns("~sure"), Config: "stalls.cfg"},
	{
		Name:   "support-leaves-out-the-nonce",
		Edits:  []Edit{{noted, `}; } \* A node votes only`}},
		Config: "stalls.cfg",
	},
	{
		Name:   "resting-follower-suspects-nobody",
		Edits:  []Edit{{`await role = "follower" /\ leader # 0;`, `await role = "follower" /\ leader # 0 /\ ~resting;`}},
		Config: "rest.cfg",
	},
	{
		Name: "hopefuls-canvass-each-other-for-ever",
		Edits: []Edit{{
			`if (leader \in {0, m.from}) { Support(m); }`,
			`if (role = "hopeful" /\ m.index = LogLast(log)) { Canvass("canvass"); } else if (leader \in {0, m.from}) { Support(m); }`,
		}},
		Config: "stalls.cfg",
	},
}
