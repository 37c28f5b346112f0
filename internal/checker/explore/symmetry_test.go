package explore

import (
	"testing"

	"pgregory.net/rapid"

	"instep/internal/front/value"
)

var names = []value.Value{value.Model("a"), value.Model("b"), value.Model("c")}

// drawValue draws a value in which names occur as elements, keys and values.
func drawValue(t *rapid.T, depth int) value.Value {
	var arena value.Arena
	kind := rapid.IntRange(0, 2+min(depth, 1)*3).Draw(t, "kind")
	if kind < 3 {
		leaves := append([]value.Value{value.Int(1), value.Int(2), value.Model("other"), value.String("a")}, names...)
		return rapid.SampledFrom(leaves).Draw(t, "leaf")
	}
	var items []value.Value
	for range rapid.IntRange(0, 3).Draw(t, "size") {
		items = append(items, drawValue(t, depth-1))
	}
	switch kind {
	case 3:
		return arena.Seq(items)
	case 4:
		return arena.Set(items)
	}
	f, values := arena.NewFunc(arena.Set(items))
	for i := range values {
		values[i] = drawValue(t, depth-1)
	}
	return f
}

func TestImagesAreTheDigestsOfPermutedValues(t *testing.T) {
	im := &imager{}
	for _, order := range [][3]int{{1, 0, 2}, {0, 2, 1}, {1, 2, 0}} {
		im.perms = append(im.perms, value.Func(names, []value.Value{names[order[0]], names[order[1]], names[order[2]]}))
	}
	rapid.Check(t, func(t *rapid.T) {
		v := drawValue(t, 3)
		for i, p := range im.perms {
			if got, want := imageAt(im.images(v), i, v.Digest()), new(value.Arena).Permute(v, p).Digest(); got != want {
				t.Fatalf("%v under %v: got %x, want %x", v, p, got, want)
			}
		}
	})
}
