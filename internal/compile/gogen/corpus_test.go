package gogen_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/compile/gogen"
	"instep/internal/compile/types"
	"instep/internal/front/ir"
	"instep/internal/front/lower"
	"instep/internal/model/layout"
	"instep/internal/model/project"
)

const corpus = "../../../../shared/corpus"

// standsFor says which standard view each of the corpus's usual macros is.
var standsFor = map[string]layout.View{
	"TCPChannel": layout.ReliableLink, "FIFOChannel": layout.ReliableLink, "ReliableFIFOLink": layout.ReliableLink,
	"NetworkToggle": layout.LinkEnabled, "NetworkBufferLength": layout.LinkLength,
	"PerfectFD": layout.Detector, "PracticalFD": layout.Detector,
}

// settingsFor puts real resources behind the usual macros, and gives each node its own copy of every other global.
func settingsFor(design *ir.Design) project.Settings {
	settings := project.Settings{Resources: map[string]project.Resource{}}
	for _, v := range design.Vars {
		settings.Resources[v.Name] = project.Resource{Kind: project.Private}
	}
	for _, p := range design.Processes {
		for _, view := range p.Views {
			if standard, ok := standsFor[view.Macro]; ok && view.Indexed {
				r := settings.Resources[view.Var.Name]
				if r.Views == nil {
					r = project.Resource{Views: map[string]string{}}
				}
				if r.Views[view.Macro] = string(standard); standard == layout.ReliableLink {
					r.Kind = string(layout.KindReliableLink)
				}
				settings.Resources[view.Var.Name] = r
			}
		}
	}
	return settings
}

// TestCorpusCompiles compiles each MPCal design that passes its check, with its model's constants, and vets the result.
func TestCorpusCompiles(t *testing.T) {
	text, err := os.ReadFile(filepath.Join(corpus, "cases.json"))
	if err != nil {
		t.Skip("there is no corpus")
	}
	t.Parallel()
	var cases []struct{ Name, Dir, Module, Config, Result string }
	if err := json.Unmarshal(text, &cases); err != nil {
		t.Fatal(err)
	}
	module := workDir(t)
	emit(t, "../../../designs/kv", module)
	count := 0
	for _, c := range cases {
		if c.Result != "ok" || !strings.Contains(c.Name, "mpcal") && !strings.HasPrefix(c.Name, "pgo") {
			continue
		}
		dir := filepath.Join(corpus, c.Dir)
		design := must(lower.Load(lower.Options{Module: filepath.Join(dir, c.Module), Config: filepath.Join(dir, c.Config), Lib: []string{corpus + "/modules"}}))
		placed, err := layout.Of(design, settingsFor(design))
		var program *types.Program
		if err == nil && len(placed.Roles) == 0 {
			t.Logf("%s has no archetype instance", c.Name)
			continue
		} else if err == nil {
			program, err = types.Infer(design, placed)
		}
		var out *gogen.Output
		if err == nil {
			out, err = gogen.Generate(program, gogen.Options{Package: "design"})
		}
		if err != nil {
			t.Errorf("%s: %v", c.Name, err)
			continue
		}
		for name, text := range out.Files {
			writeFile(t, filepath.Join(module, "designs", c.Name, name), string(text))
		}
		count++
	}
	t.Logf("%d designs", count)
	goTool(t, module, "vet", "./designs/...")
}
