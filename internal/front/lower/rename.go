package lower

import (
	"slices"
	"strconv"
)

// The kinds of name that PlusCal's translator keeps apart, in the order in
// which it renames them. Their numbers end up in some of the new names.
const (
	labelSymbol = iota + 1
	procedureSymbol
	processSymbol
	processVarSymbol
	procedureVarSymbol
	parameterSymbol
)

type symbol struct {
	kind    int
	name    *string
	context string // the process or procedure that declares it
}

// rename makes the algorithm's names unique in the way that the translators
// do, because text outside the algorithm may use the names that they choose.
func (a *algorithm) rename() {
	a.renameArchetypeVars()
	var symbols []symbol
	add := func(u *unit, kind int, varKind func(i int) int) {
		symbols = append(symbols, symbol{kind, &u.name, ""})
		for i, v := range u.vars {
			symbols = append(symbols, symbol{varKind(i), &v.Name, u.name})
		}
		for _, label := range u.body.labels {
			symbols = append(symbols, symbol{labelSymbol, u.labels[label.Name.Text], u.name})
		}
	}
	for _, p := range a.called {
		add(&p.unit, procedureSymbol, func(i int) int {
			if i < p.params {
				return parameterSymbol
			}
			return procedureVarSymbol
		})
	}
	for _, p := range a.processes {
		add(&p.unit, processSymbol, func(int) int { return processVarSymbol })
		if !a.multi {
			symbols = slices.DeleteFunc(symbols, func(s symbol) bool { return s.name == &p.name })
		}
	}
	users := map[string]int{}
	for _, v := range a.globals {
		users[v.Name]++
	}
	for _, s := range symbols {
		users[*s.name]++
	}
	slices.SortStableFunc(symbols, func(x, y symbol) int { return x.kind - y.kind })
	for _, s := range symbols {
		// A name that is not unique grows by "_", then by the letters of its context, then by digits.
		suffix := "_" + s.context
		for i := 0; users[*s.name] > 1; i++ {
			users[*s.name]--
			if i < len(suffix) {
				*s.name += suffix[i : i+1]
			} else {
				*s.name += strconv.Itoa(s.kind)
			}
			users[*s.name]++
		}
	}
}

// renameArchetypeVars follows PGo: a variable whose name is taken gets the first free number after it.
func (a *algorithm) renameArchetypeVars() {
	taken := map[string]bool{"pc": true, "stack": true}
	for name, m := range a.mod.names {
		taken[name] = taken[name] || !m.weak
	}
	var vars []*declared
	for _, p := range a.processes {
		if p.ir.Archetype != "" {
			vars = append(vars, p.vars...)
			continue
		}
		for _, v := range p.vars {
			taken[v.Name] = true
		}
	}
	for _, v := range vars {
		for i := 0; taken[v.Name]; i++ {
			v.Name = v.Short + strconv.Itoa(i)
		}
		taken[v.Name] = true
	}
}
