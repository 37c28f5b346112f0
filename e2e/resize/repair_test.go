package resize_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"instep/internal/engine/process/machine"
	"instep/internal/ops/cluster"
)

func (f *fleet) hang(name string) {
	f.signal(name, machine.SupervisorLock(name), syscall.SIGSTOP)
	f.signal(name, machine.CheckerLock(name), syscall.SIGSTOP)
	for _, host := range f.open(name).HostsOf(name) {
		f.signal(name, machine.HostLock(host), syscall.SIGSTOP)
	}
}

func TestThreeMachinesOfACellDieInTurnAndNobodyActs(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 5, "groups = 2")
	f.join("m6", "m7", "m8")
	f.instep("load", "--keys", "1000", "--preload", "--duration", "0").ends(0)
	f.requireSaid(f.instep("set", "repair_after=soon").ends(2), "repair_after is a time")
	f.requireSaid(f.instep("set", "repair_after=3s").ends(0), "Restarted 0 processes")
	for i, silence := range []func(string){f.cutPower, f.hang, f.cutPower} {
		name := fmt.Sprint("m", i+1)
		f.instep("verify").ends(0)
		judge := f.instep("judge", "--duration", "15s", "--rate", "500", "--load-rate", "100")
		silence(name)
		died := time.Now()
		f.eventually(name+"'s nodes have new places", func() bool { return len(f.open("m5").NodesOf(name)) == 0 })
		f.awaitWhole()
		if took := time.Since(died); took > 63*time.Second {
			t.Errorf("the groups of %s were whole after %v", name, took)
		} else {
			t.Log(name, took)
		}
		f.eventually(name+" is forgotten", func() bool { return len(f.open("m5").HostsOf(name)) == 0 })
		judge.ends(0)
	}
	f.requireSaid(f.start("m1").ends(1), "machine m1 was removed")
	f.instep("verify").ends(0)
}

func TestRivalRepairsMakeOneBlankNodeWhichOpensNoGroup(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, "groups = 1\nreplicas = 3\nrepair_after = '0s'")
	f.join("m4") // the first spare is the one that is taken
	f.join("m5")
	db := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{f.status().Nodes[2].Addr}, Password: f.open("tool").Password})
	defer func() { f.must(db.Close()) }()
	f.must(db.Set(t.Context(), "k", "v", 0).Err())
	repair := func(folder string) *process {
		return f.spawn(tool, "repair", "--dir", f.dir(folder), "--machine", "m2", "--silent", "m1")
	}
	f.requireSaid(repair("m2").ends(2), "m1 answers")

	// Until its supervisor goes on, the spare starts no host.
	f.signal("m4", machine.SupervisorLock("m4"), syscall.SIGSTOP)
	f.cutPower("m1")
	f.eventually("the group has a new leader", func() bool { return len(f.status().AtRisk) == 1 })
	// Those that come to the very same change all go on.
	rivals := map[string]*process{"tool": repair("tool"), "m4": repair("m4"), "m5": repair("m5")}
	for folder, rival := range rivals {
		f.eventually(folder+" has stood back, or has the change", func() bool { return rival.hasEnded() || f.open(folder).IsResizing() })
	}
	f.eventually("the spare has the change", func() bool { return len(f.open("m4").NodesOf("m4")) == 1 })
	for folder, rival := range rivals {
		if rival.hasEnded() && strings.Contains(rival.ends(2), "in use") {
			t.Errorf("the repair of %s stood back only for a folder's lock", folder)
		}
	}

	// The group loses power, and the old machine returns with all that it had.
	for _, name := range []string{"m2", "m3"} {
		f.cutPower(name)
	}
	for _, name := range []string{"m1", "m2", "m3"} {
		f.start(name)
	}
	f.signal("m4", machine.SupervisorLock("m4"), syscall.SIGCONT)
	const heir = 5
	waiver := filepath.Join(f.open("m4").DataDir(heir), "start-blank")
	f.eventually("the blank node waits, and the old one has gone", func() bool {
		s := f.status()
		if s.Serving > 0 || f.boots("m4", heir) != nil {
			t.Fatal("the blank node has started, or the group serves")
		}
		return strings.Contains(s.Nodes[0].Problem, waiver) && s.Nodes[1].Unsure && s.Nodes[2].Unsure && f.stateOf("m1") == cluster.MachineSpare
	})
	f.must(os.WriteFile(waiver, nil, 0o600))
	f.awaitWhole()
	f.eventually("the key is read", func() bool { return db.Get(t.Context(), "k").Val() == "v" })
	f.eventually("the repair is over", func() bool { return !f.open("m4").IsResizing() })
	if hosts := f.open("m4").Hosts; len(hosts) != heir+1 {
		t.Error(hosts)
	}
}

func TestARepairHeedsASettingThatComesWhileItWaits(t *testing.T) {
	t.Parallel()
	f := found(t, "kv", 3, "groups = 1\nreplicas = 3\nno_check = true\nno_copy = true\nrepair_after = '1h'")
	f.join("m4")
	repairer := f.open("m4")
	f.instep("set", "repair_after=0s").ends(0)
	f.cutPower("m1")
	f.eventually("the group has a new leader", func() bool { return len(f.status().AtRisk) == 1 })
	_, err := repairer.Repair(t.Context(), "m2", []string{"m1"}, cluster.ResizeOptions{Timeout: time.Minute, Progress: t.Logf})
	f.requireSaid(fmt.Sprint(err), "repair_after has been set to 0s")
}
