package lower

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"golang.org/x/tools/txtar"

	"instep/internal/front/diag"
)

// A chunk is the inside of a module named M, which extends the usual standard
// modules. It may go on, in txtar form, with M.cfg and further modules.
const (
	chunkHeader = "---- MODULE M ---- EXTENDS Integers, Sequences, FiniteSets, TLC, Instep "
	chunkFooter = "====\n"
)

// writeChunk writes a chunk's files to a new folder.
func writeChunk(t testing.TB, chunk string) (Options, []txtar.File) {
	t.Helper()
	dir := t.TempDir()
	archive := txtar.Parse([]byte(chunk))
	files := append(archive.Files, txtar.File{Name: "M.tla", Data: []byte(chunkHeader + string(archive.Comment) + chunkFooter)})
	opts := Options{Module: filepath.Join(dir, "M.tla"), Vet: true}
	for _, f := range files {
		path := filepath.Join(dir, filepath.Base(f.Name))
		if f.Name == "M.cfg" {
			opts.Config = path
		}
		if err := os.WriteFile(path, f.Data, 0o600); err != nil {
			t.Skip(err)
		}
	}
	return opts, files
}

// chunks returns the chunks in the files that match pattern, by the place where each starts.
func chunks(t testing.TB, pattern string) map[string]string {
	t.Helper()
	all := map[string]string{}
	files, _ := filepath.Glob(pattern)
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		line := 1
		for chunk := range strings.SplitSeq(string(text), "\n---\n") {
			all[fmt.Sprintf("%s:%d", filepath.Base(file), line)] = chunk + "\n"
			line += strings.Count(chunk, "\n") + 2
		}
	}
	if len(all) == 0 {
		t.Fatalf("nothing matches %s", pattern)
	}
	return all
}

var expectedError = regexp.MustCompile(`\\\* error: (.*)`)

// TestErrors runs the chunks in testdata/errors. A line with a mistake ends in
// `\* error: TEXT`, where TEXT is part of the message or of a note. A missing
// error and a surplus one both fail.
func TestErrors(t *testing.T) {
	for name, chunk := range chunks(t, "testdata/errors/*.txt") {
		t.Run(name, func(t *testing.T) {
			opts, files := writeChunk(t, chunk)
			_, err := Load(opts)
			got, _ := errors.AsType[diag.List](err)
			if len(got) == 0 {
				t.Fatal("accepted")
			}
			for _, f := range files {
				for i, line := range strings.Split(string(f.Data), "\n") {
					m := expectedError.FindStringSubmatch(line)
					if m == nil {
						continue
					}
					j := slices.IndexFunc(got, func(e *diag.Error) bool {
						return filepath.Base(e.File) == f.Name && e.Line == i+1 && e.Col > 0 && strings.Contains(e.Error(), m[1])
					})
					if j < 0 {
						t.Errorf("%s:%d: missing error: %s", f.Name, i+1, m[1])
					} else {
						got = slices.Delete(got, j, j+1)
					}
				}
			}
			for _, e := range got {
				t.Errorf("surplus error: %v", e)
			}
		})
	}
}

func TestAbsurdDesignsAreRefused(t *testing.T) {
	var macros, chain strings.Builder
	for i := range 60 {
		fmt.Fprintf(&macros, "macro m%d(e) { m%d(e); m%[2]d(e + e) }\n", i+1, i)
	}
	for i := range 30000 {
		fmt.Fprintf(&chain, "d%d == d%d\n", i, i+1)
	}
	for name, chunk := range map[string]string{
		"doubling macros":   "(* --algorithm A { macro m0(e) { print e } " + macros.String() + " { m60(1) } } *)\n",
		"chain of forwards": chain.String() + "d30000 == 0\n",
	} {
		opts, _ := writeChunk(t, chunk)
		if _, err := Load(opts); err == nil || !strings.Contains(err.Error(), "too large or too deeply nested") {
			t.Errorf("%s: got %.200v", name, err)
		}
	}
}

// FuzzLoad checks that any text gives a well-formed design or an error, and never a panic.
func FuzzLoad(f *testing.F) {
	for _, chunk := range chunks(f, "testdata/*/*.txt") {
		f.Add(chunk)
	}
	f.Fuzz(func(t *testing.T, chunk string) {
		opts, _ := writeChunk(t, chunk)
		if d, err := Load(opts); err == nil {
			checkWellFormed(t, d)
		}
	})
}

func TestMissingConfigIsReportedAfterMistakes(t *testing.T) {
	for chunk, want := range map[string]string{"A == B\n": "`B` is not defined", "A == 1\n": "none.cfg: there is no such file"} {
		opts, _ := writeChunk(t, chunk)
		opts.Config = filepath.Join(t.TempDir(), "none.cfg")
		if _, err := Load(opts); err == nil || !strings.Contains(err.Error(), want) || len(err.(diag.List)) != 1 {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}
