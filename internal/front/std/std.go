// Package std holds the source of the standard modules.
package std

import (
	"embed"
	"regexp"
)

// Modules has one NAME.tla for each standard module that has TLA+ text.
//
//go:embed *.tla
var Modules embed.FS

// Provider names the module to extend for a standard operator or mapping macro, or gives "".
func Provider(name string) string {
	defined := regexp.MustCompile(`(?m)^(?:` + regexp.QuoteMeta(name) + `(?:\(.*\))? ==|\s*mapping macro ` + regexp.QuoteMeta(name) + ` )`)
	for _, module := range []string{"Instep", "Resources", "Faults", "Linearizable"} {
		if text, _ := Modules.ReadFile(module + ".tla"); !defined.Match(text) {
			continue
		} else if module == "Linearizable" {
			return module
		}
		return "Instep" // which extends the other two
	}
	return ""
}
