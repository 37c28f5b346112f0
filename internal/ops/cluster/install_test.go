package cluster

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"instep/gateway/jsonport"
	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
	"instep/internal/selftest/porttest"
)

// switches is a cluster of two nodes that each remember a mode. The design's
// version v2 adds a durable variable, so there is no way back, and lacks the mode "legacy".
type switches struct {
	*Folder
	t *testing.T
}

func switchOptions(dir, version string) Options {
	o := Options{Dir: dir, Build: build.Options{Unchecked: true}}
	if version != "" {
		o.Build.Project = must(project.Open("testdata/switch/" + version))
	}
	return o
}

// crashedSwitches runs v1, sets the nodes' modes and kills them, so that their logs are not settled.
func crashedSwitches(t *testing.T, modes ...string) switches {
	o := switchOptions(t.TempDir(), "v1")
	o.Plan = deploy.Plan{Port: porttest.Reserve(t)}
	s := switches{must(Up(t.Context(), o)), t}
	t.Cleanup(func() { _ = s.Remove(context.Background()) })
	for id, mode := range modes {
		s.ask(id, mode)
		_ = syscall.Kill(s.Pid(id), syscall.SIGKILL)
	}
	must(s.Down(t.Context()))
	return s
}

func (s switches) ask(id int, request string) (mode string) {
	s.t.Helper()
	client := jsonport.NewClient(must(net.Dial("tcp", s.Nodes[id].Client)), s.Password)
	defer func() { _ = client.Close() }()
	if err := client.Call(request, &mode); err != nil {
		s.t.Fatal(err)
	}
	return mode
}

// requireRuns starts the cluster with whatever design it has, and requires that this is a version, with its data.
func (s switches) requireRuns(version string, modes ...string) {
	s.t.Helper()
	if _, err := Up(s.t.Context(), switchOptions(s.Dir, "")); err != nil {
		s.t.Fatal(err)
	}
	for id, want := range modes {
		if got := s.ask(id, "off"); got != want {
			s.t.Errorf("node %d has the mode %q, not %q", id, got, want)
		}
	}
	if string(must(os.ReadFile(filepath.Join(s.DesignDir(), "sw.tla")))) != string(must(os.ReadFile("testdata/switch/"+version+"/sw.tla"))) {
		s.t.Errorf("the folder's design is not %s", version)
	}
	for host, report := range s.Status(s.t.Context()).reports {
		if report.Design != string(must(os.ReadFile(s.hashFile()))) {
			s.t.Errorf("host %d runs another design than the folder's", host)
		}
	}
	if earlier, _ := filepath.Glob(filepath.Join(s.Dir, "earlier", "*", "sw.tla")); (len(earlier) == 1) != (version == "v2") || exists(s.changeDir()) {
		s.t.Errorf("the earlier designs are %v, and a change is left over: %v", earlier, exists(s.changeDir()))
	}
}

func TestAnInstallationMayBeCutShortAfterAnyStage(t *testing.T) {
	t.Parallel()
	built := must(compile(t.Context(), switchOptions("", "v2")))
	for _, mode := range []string{"on", "legacy"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			versions := map[string]bool{}
			for count, last := 0, false; !last; count++ {
				s := crashedSwitches(t, mode, "on")
				in := must(s.newInstallation(switchOptions(s.Dir, "v2"), built))
				stages := in.stages(t.Context())
				err := runStages(stages[:count])
				in.unlockHosts()
				if err != nil && (mode != "legacy" || !strings.Contains(err.Error(), `"legacy" is no longer in the design`)) {
					t.Fatalf("after %d stages: %v", count, err)
				}
				last = err != nil || count == len(stages)
				version := "v1"
				if string(must(os.ReadFile(s.Binary()))) == string(in.binary) {
					version = "v2"
				}
				versions[version] = true
				s.requireRuns(version, mode, "on")
				must(s.Down(t.Context()))
			}
			if !versions["v1"] || versions["v2"] != (mode == "on") {
				t.Errorf("the clusters ended with %v", versions)
			}
		})
	}
}

func TestAChangeGoesOnWhenOnlySomeHostsHaveStarted(t *testing.T) {
	t.Parallel()
	s := crashedSwitches(t, "on", "on")
	must(Prepare(t.Context(), switchOptions(s.Dir, "v2")))
	if err := s.Start(1); err != nil {
		t.Fatal(err)
	}
	eventually(t, "one host converted its data", func() bool { return s.Status(t.Context()).Nodes[1].Up() })
	must(s.Down(t.Context()))
	if _, err := Up(t.Context(), switchOptions(s.Dir, "v1")); err == nil || !strings.Contains(err.Error(), "keeps its design") {
		t.Errorf("going back gave %v", err)
	}
	s.requireRuns("v2", "on", "on")
}
