package cluster

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/model/project"
	"instep/internal/selftest/porttest"
	"instep/runtime/node"
	"instep/runtime/node/nodetest"
	"instep/runtime/schema"
	"instep/runtime/serve"
)

func upPurse(t *testing.T, design *project.Project) purse {
	o := Options{Dir: t.TempDir(), Build: build.Options{Project: design, Unchecked: true}, Plan: deploy.Plan{Port: porttest.Reserve(t)}}
	p := purse{must(Up(t.Context(), o)), t, 0}
	t.Cleanup(func() { _ = p.Remove(context.Background()) })
	return p
}

// withPorts is the purse with these ports. It pays into clients, and drops what comes to spare.
func withPorts(t *testing.T, names ...string) *project.Project {
	return purseDesign(t, "",
		"ref port[_])", "ref port[_], ref other[_])",
		"with (r = port[self]) {", "either { with (r = other[self]) { skip; }; } or with (r = port[self]) {",
		"clients = Ports({1});", strings.Join(names, " = Ports({1}),\n\\* @type: Int -> Bytes;\n")+" = Ports({1});",
		"ref clients[_])", "ref clients[_], ref spare[_])", "via Port;", "via Port mapping @2[_] via Port;")
}

func TestAChangeKeepsEachPortsAddress(t *testing.T) {
	t.Parallel()
	p := upPurse(t, withPorts(t, "clients", "spare"))
	for _, stop := range []bool{false, true} {
		p.change(withPorts(t, "spare", "clients"), stop, "port clients would get another port's address")
	}
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	p.change(purseDesign(t, ""), false, "")
	p.change(withPorts(t, "clients", "spare"), false, "")
	p.pay(1, "<<2, {0, 1}, FALSE, 2>>")
}

func TestAChangeAddsNoPortWithoutAnAddress(t *testing.T) {
	p := newPurse(t)
	for _, stop := range []bool{false, true} {
		p.change(withPorts(t, "clients", "spare"), stop, "port spare would have no address")
	}
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
}

func TestAChangeKeepsEachNodesData(t *testing.T) {
	t.Parallel()
	withNodes := func(first, second string) *project.Project {
		return purseDesign(t, "", "Ports({1})", "Ports({1, 2})", "process (Machine = 1)",
			"process (Twin = "+first+") == instance Purse(ref clients[_]) mapping @1[_] via Port;\nprocess (Machine = "+second+")")
	}
	p := upPurse(t, withNodes("1", "2"))
	for _, stop := range []bool{false, true} {
		p.change(withNodes("2", "1"), stop, "process 1 would get another node's data")
	}
}

func TestAChangeKeepsEachThreadOnItsNode(t *testing.T) {
	paired := func(a, b string) *schema.Schema {
		return &schema.Schema{Nodes: []schema.Node{{Name: "1", IDs: []string{"1", a}}, {Name: "2", IDs: []string{"2", b}}}}
	}
	noError(t, keepProcesses(paired("3", "4"), paired("3", "5")))
	if err := keepProcesses(paired("3", "4"), paired("4", "3")); err == nil || !strings.Contains(err.Error(), "process 3") {
		t.Errorf("threads that change nodes gave %v", err)
	}
}

func TestAChangeKeepsEachInstanceOfASingleNodeWithItsData(t *testing.T) {
	t.Parallel()
	tills := func(ids string) *schema.Schema {
		dir := t.TempDir()
		noError(t, os.WriteFile(filepath.Join(dir, project.FileName), []byte("durable = true\n[[node]]\nprocesses = ['Till']\nsingle = true\n"), 0o600))
		noError(t, os.WriteFile(filepath.Join(dir, "tills.tla"), []byte(`---- MODULE tills ----
EXTENDS Integers
(* --algorithm tills { process (Till \in {`+ids+`}) variable cash = 0; { pay: cash := cash + 1; } } *)
====`), 0o600))
		return must(build.Source(t.Context(), build.Options{Project: must(project.Open(dir)), Unchecked: true})).Schema
	}
	old := tills(`"eur", "usd"`)
	noError(t, keepInstances(old, tills(`"eur", "usd", "zar"`)))
	noError(t, keepInstances(old, tills(`"eur"`)))
	requireRefusal(t, keepInstances(old, tills(`"chf", "eur", "usd"`)), `"chf" would get the data of "eur"`)
	requireRefusal(t, keepInstances(old, tills(`"usd"`)), `"usd" would get the data of "eur"`)
}

func TestAChangeKeepsEachPartOfAGlobalWithItsNode(t *testing.T) {
	t.Parallel()
	shards := func(shardOf, boxOf string) *project.Project {
		dir := t.TempDir()
		noError(t, os.WriteFile(filepath.Join(dir, project.FileName), []byte("durable = true\n[mailbox.inbox]\nkind = 'set'\n"), 0o600))
		noError(t, os.WriteFile(filepath.Join(dir, "shards.tla"), []byte(`---- MODULE shards ----
EXTENDS Integers
ShardOf == `+shardOf+`
BoxOf == `+boxOf+`
(* --algorithm shards {
    variables held = [s \in {"a", "b", "c"} |-> 0], inbox = [p \in {1, 2} |-> {}];
    process (P \in {1, 2}) {
    give: inbox[BoxOf[3 - self]] := @ \cup {self};
    take: with (n \in inbox[BoxOf[self]]) { inbox[BoxOf[self]] := @ \ {n}; held[ShardOf[self]] := @ + n; };
    }
} *)
====`), 0o600))
		return must(project.Open(dir))
	}
	p := upPurse(t, shards(`<<"a", "b">>`, "<<1, 2>>"))
	p.change(shards(`<<"b", "a">>`, "<<1, 2>>"), true, "a part of held would no longer be node 0's own")
	p.change(shards(`<<"a", "b">>`, "<<2, 1>>"), true, "a part of inbox")
	p.change(shards(`<<"a", "c">>`, "<<1, 2>>"), true, "a part of held would no longer be node 1's own")
	p.change(shards(`<<"a", "b", "c">>`, "<<1, 2>>"), true, "")
}

func TestAChangeLetsNoNodeReadAFieldThatAnotherHasStored(t *testing.T) {
	t.Parallel()
	fees := func(rate, quote string) *version {
		dir := t.TempDir()
		noError(t, os.WriteFile(filepath.Join(dir, project.FileName), []byte("durable = true\n[[node]]\nprocesses = ['A']\n[[node]]\nprocesses = ['B']\n"), 0o600))
		noError(t, os.WriteFile(filepath.Join(dir, "fees.tla"), []byte(`---- MODULE fees ----
EXTENDS Integers
(* --algorithm fees {
    variables acct = [cash |-> 0, fee |-> 0];
    process (A = 1) { open: acct.cash := @ + 1; rate: `+rate+`; }
    process (B = 2) variables quote = 1; { ask: quote := `+quote+`; }
} *)
====`), 0o600))
		v := &version{}
		v.Project = must(project.Open(dir))
		v.Schema = must(build.Source(t.Context(), build.Options{Project: v.Project, Unchecked: true})).Schema
		return v
	}
	noError(t, keepHoldings(fees("acct.fee := 2", "1"), fees("skip", "1")))
	if err := keepHoldings(fees("acct.fee := 2", "1"), fees("skip", "acct.fee")); err == nil {
		t.Error("B may read the fee that only A has")
	}
}

func embeddedPurse(t *testing.T, settings string) *project.Project {
	p := purseDesign(t, settings)
	p.Embedded = []string{"Machine"}
	return p
}

// asProgram runs the embedded node for a while. The folder's binary stands for the user's program.
func (p purse) asProgram(do func()) {
	noError(p.t, p.Start(0))
	defer func() { noError(p.t, p.Stop(context.Background(), machine.Halt, machine.HostLock(0))) }()
	eventually(p.t, "the node ran", func() bool { return p.Status(p.t.Context()).Nodes[0].Up() })
	do()
}

func TestAChangeKeepsWhichNodesAreEmbedded(t *testing.T) {
	p := newPurse(t)
	p.change(embeddedPurse(t, ""), true, "whether node 1 is embedded")
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
}

func TestEmbeddedDataFollowsEachChangeThoughItsProgramDoesNotRun(t *testing.T) {
	t.Parallel()
	p := upPurse(t, embeddedPurse(t, ""))
	p.asProgram(func() { p.pay(7, "<<7, {0, 7}, FALSE, 1>>") })
	p.change(embeddedPurse(t, inCents), true, "")
	p.asProgram(func() { p.pay(0, "<<700, {0, 7}, FALSE, 1>>") })
	p.change(nil, true, "")
	p.change(embeddedPurse(t, strings.ReplaceAll(inCents, "100", "1000")), true, "")
	p.asProgram(func() { p.pay(0, "<<7000, {0, 7}, FALSE, 1>>") })
}

func TestAChangeIsJudgedFromTheVersionOfTheData(t *testing.T) {
	p := newPurse(t)
	p.pay(7, "<<7, {0, 7}, FALSE, 1>>")
	must(p.Down(t.Context()))
	written := p.versions().Installed()
	must(Prepare(t.Context(), Options{Dir: p.Dir, Build: build.Options{Project: purseDesign(t, inCents), Unchecked: true}}))
	if used := p.versionsInUse(); len(used) != 2 || used[0] != p.versions().Installed() || used[1] != written {
		t.Errorf("the next change would be judged from %v, and the data is of %s", used, written)
	}
}

func TestAProgramRunsOnlyTheClustersDesignAndIsNotRestarted(t *testing.T) {
	t.Parallel()
	p := upPurse(t, embeddedPurse(t, ""))
	design := nodetest.Design(1, node.KindLink)
	design.Settings[nodetest.Port].Protocol = ""
	program := serve.Program{Log: slog.New(slog.DiscardHandler)}
	if embedded, err := serve.Embed(design, p.Dir, 0, program); err == nil {
		t.Fatal("a design that the cluster has not taken was started", embedded.Stop())
	} else if !strings.Contains(err.Error(), "another version of the design") {
		t.Fatal(err)
	}

	design.Schema.Hash = p.versions().Installed()
	embedded := must(serve.Embed(design, p.Dir, 0, program))
	defer func() { noError(t, embedded.Stop()) }()
	if _, err := p.Restart(t.Context(), nil, 10*time.Second, t.Logf); err == nil || !strings.Contains(err.Error(), "restart their programs") {
		t.Errorf("a restart gave %v", err)
	}
	if err := p.admin.Restart(t.Context(), 0); err == nil || !strings.Contains(err.Error(), "embedded in a program") {
		t.Errorf("the order to restart gave %v", err)
	}
}
