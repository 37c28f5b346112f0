package cluster

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/verdict"
	"instep/internal/trace/verify"
	"instep/internal/trace/watch"
)

// withReports is a cluster that has a machine, a group and a node for each result. Its hosts only take reports.
func withReports(t *testing.T, results ...verify.Result) *Folder {
	plan := deploy.Plan{Groups: len(results), Replicas: 1, Layout: deploy.NodeLayout, Port: 7000}
	for m := range results {
		plan.Machines = append(plan.Machines, deploy.Machine{Name: fmt.Sprint("m", m), Address: loopback()})
	}
	c := must(deploy.Place(plan))
	c.Dir = t.TempDir()
	hosts := httptest.NewServer(admin.Guard(c, 1<<20, nil, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		var r verdict.Report
		if request.URL.Path == admin.ReportPath && json.NewDecoder(request.Body).Decode(&r) == nil {
			must(fmt.Fprint(w, must(verdict.Offer(c, &r))))
		}
	})))
	t.Cleanup(hosts.Close)
	for i, result := range results {
		c.Hosts[i].Admin = hosts.Listener.Addr().String()
		found := verdict.Findings{Result: verdict.Pass, Until: time.Now().Add(time.Hour), Detail: must(json.Marshal(result))}
		succeed(t, verdict.Store(c, &verdict.Report{Share: i, Machine: plan.Machines[i].Name, Sent: time.Now(), Findings: found}))
	}
	return &Folder{Machine: machine.Machine{Cluster: c}, admin: must(admin.NewClient(c))}
}

func TestABadLetterBetweenTwoCheckersBecomesTheVerdictThatTheMetricsShow(t *testing.T) {
	const key, sum, readAt = record.PostKey(5), 11, 100
	sent := verify.Sender{Nonce: 7, Sent: 8, Key: key}
	read := verify.Sender{Nonce: 7, Sums: sum, Tags: key.Tag(sum), Latest: &verify.LetterRead{Sent: 9, Node: 1, Group: 1, Host: 1, Event: 20, Clock: readAt}}
	f := withReports(t,
		verify.Result{Clock: readAt, Letters: &verify.Letters{Senders: []verify.Sender{sent}, Replayed: map[int]uint64{0: readAt}}},
		verify.Result{Clock: readAt, Letters: &verify.Letters{Senders: []verify.Sender{read}}})
	var joiner watch.Joiner
	began := time.Now()
	for minutes, want := range []string{verdict.Pass, verdict.Pass, verdict.Fail} {
		noError(t, joiner.Look(t.Context(), f.admin, f.Cluster, began.Add(time.Duration(minutes)*time.Minute)))
		if stored, _ := verdict.Load(f.Cluster, 1); stored.Result != want {
			t.Errorf("after %d minutes, the reader's machine has the verdict %s", minutes, stored.Result)
		}
	}
}

// Node 1 has read a letter from event 9 of node 0, and each checker has passed its own group.
func TestStatusJudgesALetterBetweenTwoCheckers(t *testing.T) {
	const key, sum, readAt = record.PostKey(5), 11, 100
	tail := []verify.LostTail{{Node: 0, Clock: readAt - 10}}
	for name, c := range map[string]struct {
		tag             uint64
		lastSent        int64
		clock, replayed uint64 // of the sender's checker
		lost            []verify.LostTail
		want            string
	}{
		"sent":                     {key.Tag(sum), 9, readAt, readAt, nil, verdict.Pass},
		"forged":                   {key.Tag(sum) ^ 1, 9, readAt, readAt, nil, verdict.Fail},
		"unsent":                   {key.Tag(sum), 8, readAt, readAt, nil, verdict.Fail},
		"from a lost tail":         {key.Tag(sum), 8, readAt, math.MaxUint64, tail, verdict.Gaps},
		"behind":                   {key.Tag(sum), 8, readAt - 1, readAt - 1, nil, verdict.Pass},
		"behind, at a log's end":   {key.Tag(sum), 8, readAt - 1, math.MaxUint64, tail, verdict.Pass},
		"without the sender's log": {key.Tag(sum), 8, readAt, readAt - 10, tail, verdict.Pass},
	} {
		t.Run(name, func(t *testing.T) {
			sent := verify.Sender{Nonce: 7, Sent: c.lastSent, Key: key}
			read := verify.Sender{Nonce: 7, Sums: sum, Tags: c.tag, Latest: &verify.LetterRead{Sent: 9, Node: 1, Group: 1, Host: 1, Event: 20, Clock: readAt}}
			f := withReports(t,
				verify.Result{Clock: c.clock, LostTails: c.lost, Letters: &verify.Letters{Senders: []verify.Sender{sent}, Replayed: map[int]uint64{0: c.replayed}}},
				verify.Result{Clock: readAt, Letters: &verify.Letters{Senders: []verify.Sender{read}}})
			got := f.WithVerdict(t.Context(), &Status{}).Verdict
			isNamed := strings.HasPrefix(got.FirstBad, "node 1, event 20: no group sent this letter")
			if got.Result != c.want || isNamed != (c.want == verdict.Fail) {
				t.Errorf("want %s, but status has %v", c.want, got)
			}
			if c.clock >= readAt {
				if whole := must(watch.Await(t.Context(), f.Cluster, nil)); string(whole.Result) != got.Result || len(whole.Gaps) != got.Gaps {
					t.Errorf("status has %v\nbut verify has %v", got, whole)
				}
			}
			failures := must(watch.Acknowledge(t.Context(), f.Cluster))
			reader, _ := verdict.Load(f.Cluster, 1)
			if reader.Skips != (c.want == verdict.Fail) || failures != reader.Acknowledged {
				t.Errorf("%d failures were acknowledged, and the reader's checker has %d", failures, reader.Acknowledged)
			}
			if after := f.WithVerdict(t.Context(), &Status{}).Verdict; after.Result == verdict.Fail {
				t.Errorf("after that, status has %v", after)
			}
		})
	}
}
