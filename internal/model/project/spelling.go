package project

import (
	"maps"
	"reflect"
	"slices"
	"strings"
)

// misspelt finds a key in a decoded TOML value that names a setting of the type t only if case is ignored.
// The decoder takes such a key, but a merge would keep it apart from the library's, and one of the two would be lost.
func misspelt(value any, t reflect.Type) (key, setting string) {
	if t.Kind() == reflect.Pointer {
		return misspelt(value, t.Elem())
	}
	switch value := value.(type) {
	case []any:
		for i := 0; i < len(value) && key == "" && t.Kind() == reflect.Slice; i++ {
			key, setting = misspelt(value[i], t.Elem())
		}
	case table:
		for _, name := range slices.Sorted(maps.Keys(value)) {
			spelt, inner := settingOf(t, name)
			if spelt != name {
				return name, spelt
			} else if inner != nil && key == "" {
				key, setting = misspelt(value[name], inner)
			}
		}
	}
	return key, setting
}

// settingOf gives the spelling and the type of what a key names in a table of the type t. The type is nil if t does not say.
func settingOf(t reflect.Type, key string) (string, reflect.Type) {
	if t.Kind() == reflect.Map {
		return key, t.Elem()
	} else if t.Kind() == reflect.Struct {
		for _, field := range reflect.VisibleFields(t) {
			if name, _, _ := strings.Cut(field.Tag.Get("toml"), ","); strings.EqualFold(name, key) {
				return name, field.Type
			}
		}
	}
	return key, nil
}
