package cluster

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"instep/gateway/jsonport"
	"instep/internal/compile/build"
	"instep/internal/model/project"
)

const inCents = `
[[migration]]
name = "cents"
forward.total = "100 * old.total"
back.total = 'new.total \div 100'
`

// purse is a cluster of one node of the design in testdata/purse.
type purse struct {
	*Folder
	t    *testing.T
	node int
}

// purseDesign is that design with more settings, and with pairs of texts of which the second replaces the first.
func purseDesign(t *testing.T, settings string, edits ...string) *project.Project {
	dir := t.TempDir()
	for name, more := range map[string]string{"purse.tla": "", project.FileName: settings} {
		text := strings.NewReplacer(edits...).Replace(string(must(os.ReadFile("testdata/purse/" + name))))
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text+more), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return must(project.Open(dir))
}

func newPurse(t *testing.T) purse {
	t.Parallel()
	return upPurse(t, purseDesign(t, ""))
}

func (p purse) pay(amount int, want string) {
	p.t.Helper()
	client := jsonport.NewClient(must(net.Dial("tcp", p.Nodes[p.node].Client)), p.Password)
	defer func() { _ = client.Close() }()
	var got string
	if err := client.Call(amount, &got); err != nil || got != want {
		p.t.Fatalf("the purse has %s, not %s; error: %v", got, want, err)
	}
}

// change upgrades to a design, or reverses if that is nil. It must fail if a refusal is given. The result is all that it said.
func (p purse) change(design *project.Project, stop bool, refusal string) (said string) {
	p.t.Helper()
	var mu sync.Mutex
	o := Options{Dir: p.Dir, Build: build.Options{Project: design, Unchecked: true, Progress: func(format string, args ...any) {
		mu.Lock()
		defer mu.Unlock()
		said += fmt.Sprintf(format+"\n", args...)
	}}}
	_, err := Upgrade(p.t.Context(), UpgradeOptions{Options: o, Stop: stop})
	if (err != nil) != (refusal != "") || err != nil && !strings.Contains(err.Error(), refusal) {
		p.t.Fatalf("the change gave the error %v, where %q was due", err, refusal)
	}
	return fmt.Sprint(said, err)
}

func TestAReversalThatWouldLoseMoneyIsRefused(t *testing.T) {
	p := newPurse(t)
	p.pay(10, "<<10, {0, 10}, FALSE, 1>>")
	p.change(purseDesign(t, inCents), false, "")
	p.pay(99, "<<1099, {0, 99}, FALSE, 2>>")
	said := p.change(nil, false, "would lose data")
	p.pay(1, "<<1100, {0, 1}, FALSE, 3>>")

	if strings.Contains(said, "--reverse") {
		t.Errorf("a reversal that failed said %s", said)
	}
	p.change(purseDesign(t, inCents), false, "")
	p.change(nil, false, "")
	p.pay(0, "<<11, {0, 1}, FALSE, 3>>")
}

func TestADeletedMigrationIsNotUndone(t *testing.T) {
	p := newPurse(t)
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	before := must(p.Migrations(t.Context()))
	p.change(purseDesign(t, inCents), false, "")
	copied := folder(t, *p.Cluster) // it has no binary to ask
	if after := must(copied.Migrations(t.Context())); before == nil || fmt.Sprint(before, after) != "[] [cents]" {
		t.Errorf("the data had the migrations %#v, and then %#v", before, after)
	}
	for _, stop := range []bool{false, true} {
		p.change(purseDesign(t, ""), stop, "keep earlier migrations")
		p.pay(0, "<<100, {0, 1}, FALSE, 1>>")
	}
}

func TestAReversalAfterAFullStopGoesBackOneDesign(t *testing.T) {
	p := newPurse(t)
	p.pay(1, "<<1, {0, 1}, FALSE, 1>>")
	p.change(purseDesign(t, inCents), false, "")
	p.change(purseDesign(t, inCents, "Len(paid)", "-Len(paid)"), true, "")
	p.pay(0, "<<100, {0, 1}, FALSE, -1>>")
	p.change(nil, false, "")
	p.pay(0, "<<100, {0, 1}, FALSE, 1>>")
	p.change(nil, false, "no upgrade to reverse")
}

func TestAChangeSaysIfItCannotBeReversed(t *testing.T) {
	p := newPurse(t)
	const drop = "[[migration]]\nname = 'gone'\ndrop = ['last']\n"
	if said := p.change(purseDesign(t, drop, `last = 0,   \* @durable`, "last = 0,"), false, ""); !strings.Contains(said, "cannot be reversed") {
		t.Errorf("a drop said %s", said)
	}
	p.change(nil, false, "no back.last")
	if said := p.change(purseDesign(t, drop), true, ""); !strings.Contains(said, "cannot be reversed") {
		t.Errorf("a new variable said %s", said)
	}
}

func TestStoredValuesOutlastTheStepsThatWroteThem(t *testing.T) {
	p := newPurse(t)
	p.pay(42, "<<42, {0, 42}, TRUE, 1>>")
	p.pay(200, "<<242, {0, 200}, TRUE, 2>>")
	p.change(purseDesign(t, "", `last := r.body; seen := seen \cup {r.body}; paid := Append(paid, r.body);`, ""), false, "")
	p.pay(0, "<<242, {0, 200}, TRUE, 2>>")
}
