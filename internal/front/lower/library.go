package lower

import (
	"slices"

	"instep/internal/front/ir"
	"instep/internal/front/syntax"
)

// builtInModule has the operators that TLC implements in Java for the CommunityModules.
const builtInModule = "BuiltIn"

// communityModules lists the modules of which builtInModule replaces some operators.
var communityModules = []string{
	"BagsExt", "Combinatorics", "DyadicRationals", "FiniteSetsExt", "Functions", "Graphs", "SequencesExt", "UndirectedGraphs",
}

// communityNatives has the operators of the CommunityModules whose text is only a placeholder.
var communityNatives = map[string]map[string]builtin{
	"IOUtils": {
		"IOEnv": native("IOEnv", 0), "atoi": native("atoi", 1),
		"IOExec": native("IOExec", 1), "IOEnvExec": native("IOEnvExec", 2),
		"IOExecTemplate": native("IOExecTemplate", 2), "IOEnvExecTemplate": native("IOEnvExecTemplate", 3),
		"IODeserialize": native("IODeserialize", 2), "Serialize": native("Serialize", 3), "Deserialize": native("Deserialize", 2),
	},
	"CSV": {"CSVRead": native("CSVRead", 3), "CSVRecords": native("CSVRecords", 1)},
}

// useBuiltIn gives d, which m defines, the meaning that it has in TLC, if that is not its text.
func (l *lowerer) useBuiltIn(m *module, name string, d *definition) {
	if m.Name.Text == builtInModule && m.standard {
		d.def.Native = map[string]ir.Native{"Items": ir.NativeItems, "Fold": ir.NativeFold}[name]
		return
	}
	var other entity
	if b, ok := communityNatives[m.Name.Text][name]; ok {
		other = &b
	} else if slices.Contains(communityModules, m.Name.Text) {
		versions := l.elaborate(l.standardFile(builtInModule), l.top, nil)
		if e := versions.names[m.Name.Text+"_"+name]; e != nil {
			other = e.original
		}
	}
	if other == nil || !slices.Equal(other.arities(), d.arities()) {
		return
	}
	d.recursive = false
	d.body = func(params []*ir.Bound) *ir.Expr {
		return l.invoke(other, &syntax.Expr{Pos: d.def.Pos, Text: name}, uses(d.def.Pos, params), scope{mod: m})
	}
}
