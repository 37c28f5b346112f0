package app

import (
	"encoding/json"
	"testing"
)

type labels struct{ Tags []int }

type job struct {
	labels
	Name    string
	Next    *job
	Parts   map[string][]int
	Any     any
	Raw     json.RawMessage
	Skipped string `json:"-"`
	hidden  string
}

func TestANilSliceOrMapIsEmpty(t *testing.T) {
	given := &job{Name: "\ufffd", Skipped: "\xff", hidden: "\xff", Parts: map[string][]int{"a": nil}, Any: [][]byte{nil}, Next: &job{}}
	before, _ := json.Marshal(given)
	text, err := marshal(given)
	want := `{"Tags":[],"Name":"` + "\ufffd" + `","Next":{"Tags":[],"Name":"","Next":null,"Parts":{},"Any":null,"Raw":null},"Parts":{"a":[]},"Any":[""],"Raw":null}`
	if string(text) != want {
		t.Errorf("got %s, %v", text, err)
	}
	if after, _ := json.Marshal(given); string(after) != string(before) {
		t.Errorf("the program's value became %s", after)
	}
}

func TestAStringThatIsNotUTF8IsRefused(t *testing.T) {
	const bad = "caf\xe9"
	type outer struct{ *job }
	for _, value := range []any{bad, []string{bad}, [1]any{bad}, map[string]int{bad: 1}, map[int]string{1: bad}, job{Next: &job{Name: bad}}, outer{&job{Any: bad}}} {
		if text, err := marshal(value); err == nil {
			t.Errorf("%#v became %s", value, text)
		}
	}
}

// byValue and byPointer say for themselves when they are zero.
type (
	byValue   struct{ Items, Spare []int }
	byPointer byValue
)

func (b byValue) IsZero() bool    { return b.Items == nil }
func (b *byPointer) IsZero() bool { return b.Items == nil }

func TestAnOmittedFieldStaysOmittedWhateverAStringHolds(t *testing.T) {
	type request struct {
		labels  `json:",omitzero"` // its fields are the request's own, so the option has no effect
		Key     string
		List    []int          `json:",omitzero"`
		Map     map[string]int `json:"map,omitempty,omitzero"`
		Record  labels         `json:",omitzero"`
		Array   [1][]int       `json:",omitzero"`
		Empty   []int          `json:",omitempty"`
		Value   byValue        `json:",omitzero"`
		Pointer byPointer      `json:",omitzero"`
		Nil     *byValue       `json:",omitzero"`
		Any     zeroer         `json:",omitzero"`
		Kept    byValue        `json:",omitzero"`
		Named   []int          `json:"omitzero"`
	}
	for _, key := range []string{"paid", "annulled", "\ufffd"} {
		spare := byValue{Spare: []int{1}}
		text, err := marshal(request{Key: key, Value: spare, Pointer: byPointer(spare), Any: (*byValue)(nil), Kept: byValue{Items: []int{1}}})
		if want := `{"Tags":[],"Key":"` + key + `","Kept":{"Items":[1],"Spare":[]},"omitzero":[]}`; string(text) != want {
			t.Errorf("got %s, %v", text, err)
		}
	}
}
