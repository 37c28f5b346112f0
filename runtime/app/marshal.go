package app

import (
	"bytes"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"
)

// marshal is json.Marshal, but for two things. That makes a nil slice or map null, which a design takes for no list at all,
// and it replaces the bytes of a string that are not UTF-8, so that different strings become one.
func marshal(value any) ([]byte, error) {
	text, err := json.Marshal(value) // it refuses a cycle, so mend meets none
	has := func(mark string) bool { return bytes.Contains(text, []byte(mark)) }
	if err != nil || !has("null") && !has(`\ufffd`) && !has("\ufffd") {
		return text, err
	}
	if err := mend(reflect.ValueOf(&value).Elem(), true); err != nil {
		return nil, err
	}
	return json.Marshal(value)
}

// mend checks the strings in v. If isOurs, it also makes the nil slices and maps in v empty, and copies what v shares with the program on the way to them.
func mend(v reflect.Value, isOurs bool) error {
	if writesItself(v) {
		return nil
	}
	isOurs = isOurs && (v.CanSet() || v.Kind() == reflect.Struct) // an embedded struct's fields can be set even if it cannot
	switch v.Kind() {
	case reflect.String:
		if !utf8.ValidString(v.String()) {
			return fmt.Errorf(`the string %.40q is not UTF-8; give such bytes as an object {"base64": ...}`, v.String())
		}
	case reflect.Pointer, reflect.Interface:
		return mendTarget(v, isOurs)
	case reflect.Struct:
		return mendFields(v, isOurs)
	case reflect.Map:
		return mendEntries(v, isOurs)
	case reflect.Slice, reflect.Array:
		if isOurs && v.Kind() == reflect.Slice {
			v.Set(reflect.AppendSlice(reflect.MakeSlice(v.Type(), 0, v.Len()), v))
		}
		for i := range v.Len() {
			if err := mend(v.Index(i), isOurs); err != nil {
				return err
			}
		}
	}
	return nil
}

// writesItself reports whether v's type has its own form in JSON.
func writesItself(v reflect.Value) bool {
	t := reflect.PointerTo(v.Type())
	return t.Implements(reflect.TypeFor[json.Marshaler]()) || t.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}

// mended is mend for a value that the program may share. If isOurs, it gives a mended copy.
func mended(v reflect.Value, isOurs bool) (reflect.Value, error) {
	if isOurs {
		original := v
		v = reflect.New(v.Type()).Elem()
		v.Set(original)
	}
	return v, mend(v, isOurs)
}

func mendTarget(v reflect.Value, isOurs bool) error {
	if v.IsNil() {
		return nil
	}
	target, err := mended(v.Elem(), isOurs)
	if isOurs && v.Kind() == reflect.Pointer {
		v.Set(target.Addr())
	} else if isOurs {
		v.Set(target)
	}
	return err
}

func mendFields(v reflect.Value, isOurs bool) error {
	for field, value := range v.Fields() {
		if isWritten(field, value) {
			if err := mend(value, isOurs); err != nil {
				return err
			}
		}
	}
	return nil
}

// isWritten reports whether json.Marshal looks into a field. One that it omits for being zero must stay zero.
func isWritten(field reflect.StructField, value reflect.Value) bool {
	tag := field.Tag.Get("json")
	if tag == "-" || !field.IsExported() && !field.Anonymous {
		return false
	}
	name, options, _ := strings.Cut(tag, ",")
	isInlined := field.Anonymous && name == "" && reflect.Indirect(value).Kind() == reflect.Struct
	return isInlined || !slices.Contains(strings.Split(options, ","), "omitzero") || !isZero(value)
}

type zeroer interface{ IsZero() bool }

// isZero is the test of the option omitzero.
func isZero(v reflect.Value) bool {
	method := reflect.TypeFor[zeroer]()
	switch {
	case !v.CanInterface():
	case v.Type().Implements(method):
		if v.Kind() == reflect.Interface {
			v = v.Elem()
		}
		return !v.IsValid() || v.Kind() == reflect.Pointer && v.IsNil() || v.Interface().(zeroer).IsZero()
	case reflect.PointerTo(v.Type()).Implements(method):
		pointer := reflect.New(v.Type())
		pointer.Elem().Set(v)
		return isZero(pointer)
	}
	return v.IsZero()
}

func mendEntries(v reflect.Value, isOurs bool) error {
	entries := v.MapRange()
	if isOurs {
		entries = reflect.ValueOf(v.Interface()).MapRange()
		v.Set(reflect.MakeMap(v.Type()))
	}
	for entries.Next() {
		value, err := mended(entries.Value(), isOurs)
		if err == nil {
			err = mend(entries.Key(), false)
		}
		if err != nil {
			return err
		}
		if isOurs {
			v.SetMapIndex(entries.Key(), value)
		}
	}
	return nil
}
