package verify

import (
	"encoding/json"
	"reflect"
	"testing"

	"instep/internal/engine/disk/record"
	"instep/internal/trace/feed"
)

// eachField sets each exported number, flag and text below v by itself, and calls try with its path.
func eachField(v reflect.Value, path string, try func(path string)) {
	if v.Kind() == reflect.Struct {
		for i := range v.NumField() {
			if f := v.Type().Field(i); f.IsExported() || f.Anonymous {
				eachField(v.Field(i), path+"."+f.Name, try)
			}
		}
		return
	}
	defer v.Set(reflect.ValueOf(v.Interface()))
	switch v.Kind() {
	case reflect.Pointer:
		if v.IsNil() {
			v.Set(reflect.New(v.Type().Elem()))
		}
		eachField(v.Elem(), path, try)
	case reflect.Slice:
		if v.Len() == 0 {
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		}
		eachField(v.Index(0), path, try)
	case reflect.Map:
		v.Set(reflect.MakeMap(v.Type()))
		entry := reflect.New(v.Type().Elem()).Elem()
		eachField(entry, path, func(path string) {
			v.SetMapIndex(reflect.Zero(v.Type().Key()), entry)
			try(path)
		})
	case reflect.Bool:
		v.SetBool(true)
		try(path)
	case reflect.String:
		v.SetString("x")
		try(path)
	default:
		v.Set(reflect.ValueOf(marksVersion).Convert(v.Type()))
		try(path)
	}
}

func TestEachFieldOfTheMarksIsReadBack(t *testing.T) {
	// A gap without a kind would be taken for an earlier release's.
	host := &mark{Nodes: []nodeMark{{Gaps: []Gap{{Kind: Lost}}}}}
	saved := &marks{Version: marksVersion, RecallsSenders: true, Hosts: []*mark{host}}
	eachField(reflect.ValueOf(saved).Elem(), "marks", func(path string) {
		t.Run(path, func(t *testing.T) {
			text, _ := json.Marshal(saved) // its types cannot fail
			recording := feed.Recording{Cluster: saved.Cluster, Hosts: []feed.Host{{Nodes: make([]record.NodeID, 1)}}}
			got := parseMarks(text, &recording, new(Options))
			if got.repaid, got.reordered = nil, nil; !reflect.DeepEqual(got, saved) {
				t.Errorf("it is not read back from %s", text)
			}
		})
	})
}
