package project

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"instep/internal/front/diag"
)

// table is a TOML table.
type table = map[string]any

// Read fills into from the TOML files of this name that a design and its libraries have.
func Read[T any](p *Project, name string, into *T) error {
	if len(p.Libraries) == 0 {
		return ReadTOML(filepath.Join(p.Dir, name), into)
	}
	for _, dir := range p.folders() { // so that an error has its place
		file, own := filepath.Join(dir, name), table{}
		if err := cmp.Or(ReadTOML(file, new(T)), ReadTOML(file, &own)); err != nil {
			return err
		} else if key, setting := misspelt(own, reflect.TypeFor[T]()); key != "" {
			return diag.Errorf(diag.Pos{File: file}, "the setting %q is spelt %q", key, setting)
		}
	}
	all, err := p.merged(name)
	if err != nil {
		return err
	}
	text, err := toml.Marshal(all)
	if err != nil {
		return err
	}
	return toml.Unmarshal(text, into)
}

// isOfInheriting reports whether a key says how a design inherits. Merged settings have none.
func isOfInheriting(key string) bool { return key == "extends" || key == "replaces" }

func (p *Project) merged(name string) (table, error) {
	all := table{}
	for _, dir := range slices.Backward(p.folders()) {
		own := table{}
		if err := ReadTOML(filepath.Join(dir, name), &own); err != nil {
			return nil, err
		}
		all = mergeTables(own, all)
	}
	maps.DeleteFunc(all, func(key string, _ any) bool { return isOfInheriting(key) })
	return all, nil
}

// mergeTables merges tables and joins lists. Any other value of its own replaces the inherited one, and so does an empty list.
func mergeTables(own, inherited table) table {
	all := maps.Clone(inherited)
	for key, value := range own {
		switch below := inherited[key].(type) {
		case table:
			if above, ok := value.(table); ok {
				value = mergeTables(above, below)
			}
		case []any:
			if above, ok := value.([]any); ok && len(above) > 0 {
				value = joinLists(key, above, below)
			}
		}
		all[key] = value
	}
	return all
}

func joinLists(key string, own, inherited []any) []any {
	if areTables(own) && areTables(inherited) {
		return mergeLists(key, own, inherited, func(e any) table { return e.(table) },
			func(own, inherited any) any { return mergeTables(own.(table), inherited.(table)) })
	}
	all := slices.Clone(inherited)
	for _, entry := range own {
		if !slices.ContainsFunc(all, func(e any) bool { return reflect.DeepEqual(e, entry) }) {
			all = append(all, entry)
		}
	}
	return all
}

func areTables(list []any) bool {
	return !slices.ContainsFunc(list, func(e any) bool { _, ok := e.(table); return !ok })
}

// mergeLists joins the entries of the list with this key. An inherited entry that the design names too is merged into that one.
// The others come first, but last in the lists where the first match wins.
func mergeLists[E any](key string, own, inherited []E, values func(E) table, merge func(own, inherited E) E) []E {
	own, rest := slices.Clone(own), slices.Clone(inherited)
	for i, entry := range own {
		name := nameOf(values(entry))
		if j := slices.IndexFunc(rest, func(e E) bool { return nameOf(values(e)) == name }); j >= 0 && name != "" {
			own[i] = merge(entry, rest[j])
			rest = slices.Delete(rest, j, j+1)
		}
	}
	if key == "command" || key == "answer" {
		return append(own, rest...)
	}
	return append(rest, own...)
}

// codeDigest ends the name of a waiver that holds for one version of the code.
var codeDigest = regexp.MustCompile(` #[0-9a-f]+$`)

// nameOf tells an entry from the others of its list. It is empty for one that nothing names.
func nameOf(entry table) (name string) {
	for _, key := range []string{"name", "syntax", "when", "config", "module", "replay"} {
		if value, ok := entry[key].(string); ok {
			name += fmt.Sprintf("%s=%q ", key, codeDigest.ReplaceAllString(value, ""))
		}
	}
	return name
}
