package data

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"instep/runtime/digest"
	"instep/runtime/wire"
)

func someTexts(r *rand.Rand) (texts []string) {
	for i := range minFlat + r.IntN(3)*r.IntN(longSeq) {
		size := []int{0, 1, 20, 127, 128, 300, 20_000}[r.IntN(6)+r.IntN(100)/99]
		texts = append(texts, strings.Repeat(string(rune('a'+i%26)), size))
	}
	return texts
}

func TestAFlatSequenceIsLikeAnArray(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	edits := []func(*Seq[string]){
		func(*Seq[string]) {},
		func(s *Seq[string]) { s.Append("more") },
		func(s *Seq[string]) { *s.Edit(2) = "other" },
		func(s *Seq[string]) { s.Concat(*s) },
		func(s *Seq[string]) { s.Keep(2, s.Len()-1); s.Append("last") },
		func(s *Seq[string]) { *s = s.Tail(); *s.Edit(1) = "first" },
		(*Seq[string]).Pop,
		(*Seq[string]).Clear,
	}
	for round := range 20 * len(edits) {
		texts := someTexts(r)
		encoding := AppendTexts(nil, SeqOf(texts...))
		in := wire.NewReader("before" + string(encoding) + "after")
		in.Take(len("before"))
		isLong := IsLong(&in)
		read := ReadFlat(&in)
		if !isLong || !read.isRope() || in.Rest() != "after" {
			t.Fatalf("round %d: the sequence is not flat, or %d bytes are left", round, in.Left())
		}
		edited, model := read, SeqOf(slices.Clone(texts)...)
		edits[round%len(edits)](&edited)
		edits[round%len(edits)](&model)
		if !slices.Equal(edited.Items(), model.Items()) || edited.Digest(digest.String) != model.Digest(digest.String) {
			t.Fatalf("round %d: the edit gives another value", round)
		}
		for i, text := range texts {
			if at := int64(i + 1); TextAt(read, at) != text || read.At(at) != text || MemoAt(read, at) != digest.MemoOf(text) {
				t.Fatalf("round %d: item %d is wrong", round, at)
			}
		}
		if !bytes.Equal(AppendTexts(nil, read), encoding) {
			t.Fatalf("round %d: the encoding has changed", round)
		}
	}
}

func TestAFlatSequenceIsSentInItsOneEncoding(t *testing.T) {
	const seven = "\x01a\x01b\x01c\x01d\x01e\x01f\x01g"
	for _, padded := range []string{"\x88\x00" + seven + "\x01h", "\x08" + seven + "\x81\x00h"} {
		in := wire.NewReader(padded)
		if sent := AppendTexts(nil, ReadFlat(&in)); in.Bad() || string(sent) != "\x08"+seven+"\x01h" {
			t.Errorf("%q is sent as %q", padded, sent)
		}
	}
}

func TestAFlatSequenceThatIsCutShortIsMalformed(t *testing.T) {
	texts := []string{"a", "", strings.Repeat("b", 130), "c", "d", "e", strings.Repeat("f", 130), "g"}
	encoding := string(AppendTexts(nil, SeqOf(texts...)))
	for size := 1; size < len(encoding); size++ {
		in := wire.NewReader(encoding[:size])
		if ReadFlat(&in); !in.Bad() {
			t.Errorf("%d of %d bytes are taken", size, len(encoding))
		}
	}
}
