package lower

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"instep/internal/front/diag"
)

const corpusDir = "../../../../shared/corpus"

// TestCorpus checks that every public case lowers, or is refused only at lines that its authors list.
func TestCorpus(t *testing.T) {
	text, err := os.ReadFile(filepath.Join(corpusDir, "cases.json"))
	if err != nil {
		t.Skip("no corpus")
	}
	var cases []struct {
		Name, Dir, Module, Config, Result string
		ErrorLines                        []int `json:"error_lines"`
	}
	if err := json.Unmarshal(text, &cases); err != nil {
		t.Fatal(err)
	}
	for _, c := range cases {
		t.Run(c.Name, func(t *testing.T) {
			opts := Options{Module: filepath.Join(corpusDir, c.Dir, c.Module), Lib: []string{filepath.Join(corpusDir, "modules")}}
			if c.Config != "" {
				opts.Config = filepath.Join(corpusDir, c.Dir, c.Config)
			}
			design, err := Load(opts)
			if c.Result != "reject" {
				if err != nil {
					t.Fatal(err)
				}
				checkWellFormed(t, design)
				return
			}
			list, _ := errors.AsType[diag.List](err)
			if len(list) == 0 {
				t.Fatal("accepted")
			}
			for _, e := range list {
				if !slices.Contains(c.ErrorLines, e.Line) {
					t.Errorf("%v\nwant one of the lines %v", e, c.ErrorLines)
				}
			}
		})
	}
}
