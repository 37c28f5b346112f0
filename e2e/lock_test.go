package e2e

import (
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

type lockRequest struct {
	Op    string `json:"op"`
	Token int64  `json:"token"`
	Value int64  `json:"value"`
}

type lockReply struct {
	OK bool
	N  int64
}

const keepers, vaultNode = 3, 3

func acquire(t *testing.T, keeper *client) (token int64) {
	t.Helper()
	eventually(t, "the lock was granted", func() bool {
		r := ask[lockReply](t, keeper, lockRequest{Op: "acquire"})
		token = r.N
		return r.OK
	})
	return token
}

func TestTheVaultRefusesAHolderWhoseLeaseHasEnded(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/lock"))
	slow := acquire(t, c.client(0, 0))
	c.kill(0)
	next := acquire(t, c.client(1, 0))
	if !ask[lockReply](t, c.client(vaultNode, 0), lockRequest{"write", next, 7}).OK {
		t.Fatal("the new holder was refused")
	}
	c.kill(vaultNode)
	c.restart()
	vault := c.client(vaultNode, 0)
	if ask[lockReply](t, vault, lockRequest{"write", slow, 8}).OK {
		t.Fatalf("token %d was accepted after %d", slow, next)
	}
	if r := ask[lockReply](t, vault, lockRequest{"read", next, 0}); r.N != 7 {
		t.Fatalf("the vault holds %d", r.N)
	}
	c.verify()
}

// Clients add 1 to the vault's value under the lock, while every node is killed.
func TestTheLockLosesNoUpdateUnderKills(t *testing.T) {
	t.Parallel()
	c := up(t, design(t, "../designs/lock"))
	var highest, added, unknown atomic.Int64
	var seen sync.Map
	var clients []func()
	for i := range 2 * keepers {
		keeper, vault := c.client(i%keepers, 0), c.client(vaultNode, 0)
		var pause backoff
		clients = append(clients, func() {
			var grant, r lockReply
			floor := highest.Load()
			if keeper.call(lockRequest{Op: "acquire"}, &grant) != nil || !grant.OK {
				pause.wait()
				return
			}
			pause.reset()
			if _, twice := seen.LoadOrStore(grant.N, true); twice || grant.N <= floor {
				t.Errorf("token %d was granted twice, or after %d", grant.N, floor)
			}
			highest.CompareAndSwap(floor, grant.N)
			if vault.call(lockRequest{Op: "read", Token: grant.N}, &r) == nil && r.OK {
				if vault.call(lockRequest{"write", grant.N, r.N + 1}, &r) != nil {
					unknown.Add(1)
				} else if r.OK {
					added.Add(1)
				}
			}
			_ = keeper.call(lockRequest{Op: "release", Token: grant.N}, &r) // if it fails, the lease ends by itself
		})
	}
	stop := workers(t, clients...)
	c.killInTurn(added.Load, 20, 0, vaultNode, 1, 2, vaultNode)
	stop()
	value := ask[lockReply](t, c.client(vaultNode, 0), lockRequest{Op: "read", Token: acquire(t, c.client(0, 0))}).N
	if value < added.Load() || value > added.Load()+unknown.Load() {
		t.Errorf("the vault holds %d after %d updates and %d of unknown outcome", value, added.Load(), unknown.Load())
	}
	if v := c.verify(); v.Restarts != 5 {
		t.Errorf("the recording has %d restarts", v.Restarts)
	}
}

// Each edit takes out something that a design needs, and the check must notice.
func TestChecksCatchWeakenedDesigns(t *testing.T) {
	t.Parallel()
	for _, weak := range []struct{ design, old, text, invariant string }{
		{"lock", ` /\ r.body.token >= fence`, ``, "NoUpdateIsLost"},
		{"lock", `fence = 1,  \* @durable`, `fence = 1,  \*`, "NoUpdateIsLost"},
		{"lock", `Keepers \div 2 + 1`, `1`, "ExclusiveWhileLeased"},
		{"lock", ` /\ m.token > promised`, ``, "TokensRise"},
		{"ledger", `\* @durable By payer and id`, `\* By payer and id`, "MoneyIsConserved"},
		{"ledger", `outgoing[m.id].committed := TRUE;`, ``, "MoneyIsConserved"},
		{"register", `if (m.seen > newest) { newest := m.seen; old := m.value; };`, ``, "HistoryIsLinearizable"},
		{"register", `value = 0,     \* @durable`, `value = 0,     \*`, "HistoryIsLinearizable"},
		{"replicated", ` : a.at > ourClock[a.by]}`, ` : TRUE}`, "SetFollowsUpdates"},
	} {
		dir := design(t, "../designs/"+weak.design)
		edit(t, filepath.Join(dir, weak.design+".tla"), weak.old, weak.text)
		if out, _ := instep(t, 1, "check", dir); !strings.Contains(string(out), weak.invariant+" is violated") {
			t.Errorf("without %s:\n%s", weak.old, out)
		}
	}
}
