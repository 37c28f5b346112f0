package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
)

func keep(t *testing.T, name string) {
	noError(t, os.MkdirAll(filepath.Dir(name), 0o700))
	noError(t, os.WriteFile(name, []byte("mine"), 0o600))
}

func requireKept(t *testing.T, name string) {
	t.Helper()
	if text, err := os.ReadFile(name); string(text) != "mine" {
		t.Errorf("%s has %q; error: %v", name, text, err)
	}
}

func TestANewClusterTakesNoFileOfTheUsers(t *testing.T) {
	t.Parallel()
	o := Options{Build: build.Options{Project: purseDesign(t, ""), Unchecked: true}}
	o.Plan.Machines = []deploy.Machine{{Name: "m", Address: "127.0.0.1"}}
	for _, name := range []string{"change/1042.md", "ops/alerts.yml", "ca.pem", "copies/thesis", "checked.json", "run/cluster.toml"} {
		o.Dir = t.TempDir()
		keep(t, filepath.Join(o.Dir, name))
		if _, err := Prepare(t.Context(), o); err == nil || !strings.Contains(err.Error(), "a folder of its own") {
			t.Errorf("a folder with %s gave %v", name, err)
		}
		requireKept(t, filepath.Join(o.Dir, name))
	}
	o.Dir = t.TempDir()
	keep(t, filepath.Join(o.Dir, "machines.toml"))
	keep(t, filepath.Join(o.Dir, "run", "tool"))
	must(Prepare(t.Context(), o))
	requireKept(t, filepath.Join(o.Dir, "machines.toml"))
}

func TestAClusterKeepsToItsOwnNames(t *testing.T) {
	p := newPurse(t)
	notes := filepath.Join(p.Dir, "change", "1042.md")
	keep(t, notes)
	p.change(purseDesign(t, inCents), true, "")
	p.change(nil, false, "")
	must(p.Down(t.Context()))
	requireKept(t, notes)
	for _, entry := range must(os.ReadDir(p.Dir)) {
		if !isOwnName(entry.Name()) {
			t.Errorf("a new cluster would take the user's %s", entry.Name())
		}
	}
}

func TestARefusalNamesTheVariableThatGaveThePort(t *testing.T) {
	t.Setenv("INSTEP_PORT", "9000")
	f := folder(t, *must(deploy.Place(deploy.Plan{Groups: 1, Replicas: 1, Layout: deploy.NodeLayout, Port: 7000})))
	if err := f.matches(deploy.Plan{Port: 9000}); err == nil || !strings.Contains(err.Error(), "INSTEP_PORT") {
		t.Errorf("another port gave %v", err)
	}
}
