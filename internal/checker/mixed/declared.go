package mixed

import (
	"fmt"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"instep/internal/front/diag"
	"instep/internal/model/project"
	"instep/runtime/declare"
	"instep/runtime/schema"
)

// A model's clients make their requests without the declarations of a port, so no search sees what those mean.

// addDeclarations gives each version a unit for each command, answer or order that both declare.
// A command or an order that only one of them declares gives no old words a new meaning. An answer may hide a later one.
func addDeclarations(units pair[map[unitName]*unit], versions pair[Version]) {
	both := pair[map[unitName][]string]{declarations(versions[0], versions[1]), declarations(versions[1], versions[0])}
	for side, own := range both {
		for name, texts := range own {
			if both[1-side][name] != nil {
				units[side][name] = &unit{pos: diag.Pos{File: project.FileName}, texts: texts}
			}
		}
	}
}

// declarations spells out what a version's ports declare. The forms of one name are in order.
func declarations(v, other Version) map[unitName][]string {
	all := map[unitName][]string{}
	for port, r := range v.Project.Resources {
		add := func(kind, name string, parts ...string) {
			key := unitName{kind, name + " of " + port}
			all[key] = append(all[key], withoutLayout(form(kind, parts...)))
		}
		backup, _ := r.Backup.Commands() // the version has been built, so they are valid
		for _, c := range append(backup, r.Commands...) {
			if syntax, err := declare.ParseSyntax(c.Syntax); err == nil && c.Refuse == "" {
				name := strings.Join(syntax.Head(), " ")
				add("command", name, spellCommand(c)...)
			}
		}
		var whens []string
		for _, a := range r.Answers {
			add("answer", withoutLayout(a.When), a.Send)
			if mayReply(v, port, a.When) && mayReply(other, port, a.When) {
				whens = append(whens, a.When)
			}
		}
		add("list", "of answers", whens...)
		for field, request := range reflect.ValueOf(r.Orders).Fields() {
			if name, _, _ := strings.Cut(field.Tag.Get("toml"), ","); !request.IsZero() {
				add("order", name, fmt.Sprint(request))
			}
		}
	}
	return all
}

// spellCommand spells every field of a command. The rarer ones count only if they are set, so that a new one changes no edit's id.
func spellCommand(c declare.Command) []string {
	parts := []string{c.Syntax, c.Request, fmt.Sprintln(c.Reads, c.Groups, c.Answers)}
	c.Syntax, c.Request, c.Reads, c.Groups, c.Answers = "", "", false, "", nil
	for field, v := range reflect.ValueOf(c).Fields() {
		if !v.IsZero() {
			parts = append(parts, form(field.Name, fmt.Sprint(v)))
		}
	}
	return parts
}

// mayReply is false only if an answer's pattern has a string that a version's replies never have in that field.
func mayReply(v Version, port, when string) bool {
	pattern, err := declare.ParseTerm(when, nil)
	at := slices.IndexFunc(v.Schema.Resources, func(r schema.Resource) bool { return r.Name == port && r.Write != nil })
	if err != nil || at < 0 {
		return true
	}
	isSymbol := symbolFields{}
	isSymbol.note(v.Schema.Resources[at].Write)
	for i, field := range pattern.Fields {
		if t := pattern.Items[i]; t.Kind == declare.TermString && isSymbol[field] && !slices.Contains(v.Schema.Symbols, schema.Literal{Text: t.Text}) {
			return false
		}
	}
	return true
}

var token = regexp.MustCompile(`"(\\.|[^"\\])*"|\|->|[\w.]+|\S`)

func withoutLayout(text string) string { return strings.Join(token.FindAllString(text, -1), " ") }
