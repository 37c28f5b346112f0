package cluster

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
	"instep/internal/selftest/known"
)

// This file tests what hosts do while the machine m2 of their three is dead.

// heldUpByM2 waits until the first host runs, or says that it waits for m2. It gives what that says.
func heldUpByM2(t *testing.T, f *Folder, words string) (wrong error) {
	t.Helper()
	eventually(t, "the host ran, or said "+words, func() bool {
		n := f.Status(t.Context()).Nodes[0]
		if strings.Contains(n.Problem, words) {
			wrong = errors.New(n.Problem)
		}
		return n.Up() || wrong != nil
	})
	return wrong
}

func TestAMajorityOfMachinesFoundsACluster(t *testing.T) {
	t.Parallel()
	folders := planned(t, func(*deploy.Host) {})
	for m, f := range folders[:2] {
		supervise(f, fmt.Sprint("m", m), "--found")
	}
	for m, f := range folders[:2] {
		var file string
		eventually(t, "it offered to do without m2", func() (isOffered bool) {
			problem := f.Status(t.Context()).Nodes[m].Problem
			_, file, isOffered = strings.Cut(problem, "creating the file ")
			return isOffered && strings.Contains(problem, "heard from m2 that")
		})
		noError(t, os.WriteFile(file, nil, 0o600))
		if said := awaitMessage(t, f, m, "msg=booted"); !strings.Contains(said, "state=founded") {
			t.Fatal(said)
		}
	}
	// It comes too late to be a founder.
	supervise(folders[2], "m2", "--found")
	if said := awaitMessage(t, folders[2], 2, "msg=booted"); !strings.Contains(said, "state=blank") {
		t.Error(said)
	}
}

func TestAMinorityOfMachinesIsOfferedNoFounding(t *testing.T) {
	t.Parallel()
	f := planned(t, func(*deploy.Host) {})[0]
	supervise(f, "m0", "--found")
	if said := awaitMessage(t, f, 0, "that the cluster is new"); strings.Contains(said, "creating the file") {
		t.Error(said)
	}
}

func TestAMajorityThatDoesNotArmItsWitnessStartsAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for name, rebooted := range map[string][]int{"of all machines": {0, 1}, "of one machine": {0}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			noError(t, project.Copy("../../../designs/register", dir))
			_, machines := onMachines(t, must(project.Open(dir)), 3, 1, func(*Folder) {})
			cutPower(t, machines[2], 2)
			for _, m := range rebooted {
				cutPower(t, machines[m], m)
			}
			for _, m := range rebooted {
				supervise(machines[m], fmt.Sprint("m", m))
			}
			known.Issue(t, "a-dead-referee-keeps-a-majority-down", heldUpByM2(t, machines[0], "compared its log with m2"))
		})
	}
}
