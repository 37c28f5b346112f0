// Package stamp digests all that a verdict depends on, so that a pass can be remembered.
//
// It digests the lowered design and not its text. Comments and layout therefore play
// no part, while the algorithm and marks such as @durable, which are comments too, do.
package stamp

import (
	"crypto/sha256"
	_ "embed"
	"encoding/json"
	"fmt"
	"hash"
	"reflect"
	"strings"

	"instep"
	"instep/internal/diag"
	"instep/internal/ir"
	"instep/internal/project"
)

// toolSum is the digest of the Go and TLA+ sources that decide a verdict. scripts/restamp writes it.
//
//go:embed tool.sum
var toolSum string

// Tool identifies this build of instep, as far as its verdicts go.
func Tool() string { return instep.Version + "+" + strings.TrimSpace(toolSum) }

// Of digests the tool, every setting but the waivers, the designs, and any other text.
func Of(settings project.Settings, designs []*ir.Design, text []byte) string {
	encoded, _ := json.Marshal(settings) // it has only texts and numbers
	w := writer{sum: sha256.New(), numbers: map[any]int{}}
	_, _ = fmt.Fprintf(w.sum, "%q %q %q ", Tool(), encoded, text)
	w.value(reflect.ValueOf(designs))
	return fmt.Sprintf("%x", w.sum.Sum(nil)[:16])
}

// writer digests the IR by reflection, so that no field which is added to it can be forgotten.
type writer struct {
	sum hash.Hash
	// numbers has each pointer and position in the order in which it was met. Only their identity counts.
	numbers map[any]int
}

// meaningless names the IR's fields that hold source text.
var meaningless = map[string]bool{"Sources": true, "Doc": true, "Warnings": true}

// known writes the number of a pointer or a position, and reports whether it had one.
func (w writer) known(v reflect.Value) bool {
	n, ok := w.numbers[v.Interface()]
	if !ok {
		n = len(w.numbers)
		w.numbers[v.Interface()] = n
	}
	_, _ = fmt.Fprintf(w.sum, "#%d ", n)
	return ok
}

func (w writer) value(v reflect.Value) {
	switch kind := v.Kind(); {
	case v.Type() == reflect.TypeFor[diag.Pos]():
		w.known(v)
	case (kind == reflect.Pointer || kind == reflect.Interface) && v.IsNil():
		_, _ = fmt.Fprint(w.sum, "nil ")
	case kind == reflect.Pointer:
		if !w.known(v) {
			w.value(v.Elem())
		}
	case kind == reflect.Interface:
		_, _ = fmt.Fprintf(w.sum, "%s ", v.Elem().Type())
		w.value(v.Elem())
	case kind == reflect.Slice:
		_, _ = fmt.Fprintf(w.sum, "[%d] ", v.Len())
		for i := range v.Len() {
			w.value(v.Index(i))
		}
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if !meaningless[v.Type().Field(i).Name] && !v.Field(i).IsZero() {
				_, _ = fmt.Fprintf(w.sum, "%s: ", v.Type().Field(i).Name)
				w.value(v.Field(i))
			}
		}
		_, _ = fmt.Fprint(w.sum, "; ")
	default:
		_, _ = fmt.Fprintf(w.sum, "%#v ", v.Interface())
	}
}
