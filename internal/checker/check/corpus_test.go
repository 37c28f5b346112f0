package check

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"instep/internal/checker/explore"
	"instep/internal/front/diag"
	"instep/internal/model/project"
)

const corpusDir = "../../../../shared/corpus"

// corpusCase is an entry of the corpus's cases.json, with TLC's answer.
type corpusCase struct {
	Name, Dir, Module, Config string
	Result                    explore.Verdict
	Violated                  string
	Distinct                  *int64 `json:"distinct_states"`
	Depth                     *int
	TraceLength               *int  `json:"trace_length"`
	ErrorLines                []int `json:"error_lines"`
	Features                  []string
}

var corpusLib = []string{filepath.Join(corpusDir, "modules")}

// eachCase runs test on a copy of each case from which the translations are deleted.
func eachCase(t *testing.T, test func(*testing.T, corpusCase, *project.Project, project.Check)) {
	text, err := os.ReadFile(filepath.Join(corpusDir, "cases.json"))
	if err != nil {
		t.Skip("no corpus:", err)
	}
	var cases []corpusCase
	must(t, json.Unmarshal(text, &cases))
	for _, c := range cases {
		t.Run(c.Name, func(t *testing.T) {
			if strings.HasPrefix(c.Name, "speed") && os.Getenv("INSTEP_SPEED_CASES") == "" {
				t.Skip("set INSTEP_SPEED_CASES=1 to run it")
			}
			t.Parallel()
			dir := t.TempDir()
			files, err := os.ReadDir(filepath.Join(corpusDir, c.Dir))
			must(t, err)
			for _, f := range files {
				text, err := os.ReadFile(filepath.Join(corpusDir, c.Dir, f.Name()))
				must(t, err)
				must(t, os.WriteFile(filepath.Join(dir, f.Name()), withoutTranslations(text), 0o644))
			}
			p, err := project.Open(filepath.Join(dir, c.Module))
			must(t, err)
			run := project.Check{Module: p.Module}
			if c.Config != "" {
				run.Config = filepath.Join(dir, c.Config)
			}
			test(t, c, p, run)
		})
	}
}

var translation = regexp.MustCompile(`(?s)BEGIN (?:PLUSCAL )?TRANSLATION[^\n]*\n(.*?\n)[^\n]*END (?:PLUSCAL )?TRANSLATION`)

// withoutTranslations keeps the markers and the numbers of the lines.
func withoutTranslations(text []byte) []byte {
	for _, at := range translation.FindAllSubmatchIndex(text, -1) {
		for i := at[2]; i < at[3]; i++ {
			if text[i] != '\n' {
				text[i] = ' '
			}
		}
	}
	return text
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// accidents corrects the answers that come from a slip in TLC or its translator. docs/checking.md has the reasons.
var accidents = map[string]func(*corpusCase){
	// TLC drops this symmetry. It swaps two replicas, which pairs off all states but the first.
	"ex-MultiPaxos": func(c *corpusCase) { c.Distinct = new((*c.Distinct-1)/2 + 1) },
}

func TestCorpusGivesTLCsAnswers(t *testing.T) {
	eachCase(t, func(t *testing.T, c corpusCase, p *project.Project, run project.Check) {
		r, err := All(t.Context(), p, []project.Check{run}, Options{Lib: corpusLib, Options: explore.Options{Workers: 2}})
		if c.Result == "reject" {
			if list, _ := errors.AsType[diag.List](err); len(list) == 0 || !slices.Contains(c.ErrorLines, list[0].Line) {
				t.Fatalf("want a refusal at one of the lines %v, got %v", c.ErrorLines, err)
			}
			return
		}
		must(t, err)
		if correct := accidents[c.Name]; correct != nil {
			correct(&c)
		}
		if r.Verdict != c.Result || c.Violated != "" && r.Violated != c.Violated {
			t.Fatalf("want %s %s, got\n%s", c.Result, c.Violated, r)
		}
		if c.Distinct != nil && r.Distinct != *c.Distinct {
			t.Errorf("%d distinct states, want %d", r.Distinct, *c.Distinct)
		}
		if c.Depth != nil && r.Depth != *c.Depth {
			t.Errorf("depth %d, want %d", r.Depth, *c.Depth)
		}
		if c.TraceLength != nil && (r.TraceLength == nil || *r.TraceLength != *c.TraceLength) {
			t.Errorf("want a counterexample of %d states, got\n%s", *c.TraceLength, r)
		}
		if r.Violation() && r.TraceLength != nil {
			again, err := Load(p, run, corpusLib)
			must(t, err)
			replayed, err := explore.Replay(t.Context(), again, explore.Options{}, r.Trace)
			must(t, err)
			if replayed.Verdict != r.Verdict || *replayed.TraceLength != *r.TraceLength {
				t.Errorf("the counterexample replays as\n%s", replayed)
			}
		}
	})
}
