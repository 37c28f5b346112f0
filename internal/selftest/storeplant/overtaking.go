package storeplant

const coalesce = `else if (c.key \in DOMAIN lastSet) { words[lastSet[c.key]] := c.args[1]; }`

// overtakes lets a write for which condition holds enter its entry ahead of the SETs that came before it.
func overtakes(condition string) []Edit {
	const first = `if (~IsPlainSet(c) \/ (isLast`
	return []Edit{{first, "if (" + condition + ") { gathered := Append(gathered, c); } else " + first}}
}

// overtaking has the mistakes by which an entry's writes run in another order than their requests came in.
var overtaking = []Plant{
	{
		Name:   "bulky-set-overtakes-sets",
		Edits:  []Edit{{coalesce, "else if (Weight(c) > BulkyBytes) { gathered := Append(gathered, c); } " + coalesce}},
		Config: "order.cfg",
	},
	{Name: "del-overtakes-sets", Edits: overtakes(`c.op = "del" /\ c.args # <<>>`), Config: "order.cfg"},
	{Name: "conditional-set-overtakes", Edits: overtakes(`c.op = "setif" /\ c.args[2] = "xx"`), Config: "order.cfg"},
	{Name: "bulky-once-overtakes", Edits: overtakes(`c.id # "" /\ Weight(c) > BulkyBytes`), Config: "order.cfg"},
	{
		Name:   "another-connection-overtakes",
		Edits:  overtakes(`Head(writes).conn # writes[Len(writes)].conn`),
		Config: "order.cfg",
	},
	{
		Name:   "bulky-value-is-not-replaced",
		Edits:  []Edit{{"{ words[lastSet[c.key]] := c.args[1]; }", "{ if (Size(words[lastSet[c.key]]) <= BulkyBytes) { words[lastSet[c.key]] := c.args[1]; }; }"}},
		Config: "order.cfg",
	},
	{
		Name: "bulky-entry-is-sealed-sets-first",
		Edits: []Edit{{
			"ELSE Append(gathered, SetAll(words))",
			`ELSE IF bulky > LogLast(log) THEN <<SetAll(words)>> \o gathered ELSE Append(gathered, SetAll(words))`,
		}},
		Config: "order.cfg",
	},
	{
		Name: "follower-runs-bulky-entry-backwards",
		Edits: []Edit{{
			"ELSE Command(e, i)) {",
			"ELSE Command(e, IF EntryWeight(e) > BulkyBytes THEN Count(e) + 1 - i ELSE i)) {",
		}},
		Config: "order.cfg",
	},
	{Name: "middling-write-overtakes", Edits: overtakes(`Weight(c) \in 512..4096`), Config: "sizes.cfg"},
	{Name: "huge-write-overtakes", Edits: overtakes(`Weight(c) > 2 * BatchBytes`), Config: "sizes.cfg"},
	{Name: "del-of-a-long-key-overtakes", Edits: overtakes(`c.op = "del" /\ Size(c.key) > 1024`), Config: "sizes.cfg"},
	{Name: "write-overtakes-in-a-long-entry", Edits: overtakes(`Len(gathered) >= 7 /\ c.op # "set"`), Config: "long.cfg"},
	{Name: "write-overtakes-three-sets", Edits: overtakes(`Len(words) >= 6`), Config: "sizes.cfg"},
}
