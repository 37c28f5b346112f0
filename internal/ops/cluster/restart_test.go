package cluster

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"instep/internal/engine/process/admin"
)

// outages gives the times from each of a host's stops to its next start, as it has logged them.
func outages(f *Folder, host int) (spans [][2]time.Time) {
	lines := regexp.MustCompile(`(?m)^time=(\S+) level=INFO msg=(stopped|started) `)
	var stopped time.Time
	for _, line := range lines.FindAllStringSubmatch(string(must(os.ReadFile(f.LogFile(host)))), -1) {
		if at := must(time.Parse(time.RFC3339, line[1])); line[2] == "stopped" {
			stopped = at
		} else if !stopped.IsZero() {
			spans = append(spans, [2]time.Time{stopped, at})
		}
	}
	return spans
}

func TestTwoRestartsAtOnceTakeTurns(t *testing.T) {
	t.Parallel()
	const rounds = 5
	f := newFleet(t, 3)
	for range rounds {
		var both sync.WaitGroup
		for m, name := range []string{"m0", "m1"} {
			both.Go(func() {
				if _, err := f.file(m).Restart(t.Context(), []string{name}, time.Minute, t.Logf); err != nil {
					t.Error(err)
				}
			})
		}
		both.Wait()
	}
	f.stop(0, 1)
	first, second := outages(f.folders[0], 0), outages(f.folders[1], 1)
	if len(first) != rounds || len(second) != rounds {
		t.Fatalf("the hosts restarted %d and %d times", len(first), len(second))
	}
	for i := range rounds {
		if first[i][0].Before(second[i][1]) && second[i][0].Before(first[i][1]) {
			t.Errorf("two nodes of three were down at once: %v and %v", first[i], second[i])
		}
	}
}

// The store's leader names the node after it. If that one restarted next, the lead would move at every host.
func TestAHostRestartsAfterItsHeir(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	must(f.file(0).Restart(t.Context(), nil, time.Minute, t.Logf))
	f.stop(0, 1, 2)
	for host := range 2 {
		if own, heirs := outages(f.folders[host], host), outages(f.folders[host+1], host+1); own[0][0].Before(heirs[0][1]) {
			t.Errorf("host %d restarted at %v, and its heir at %v", host, own[0], heirs[0])
		}
	}
}

func TestARestartGoesOnWithoutDeadMachinesWhileAMajorityStays(t *testing.T) {
	t.Parallel()
	for want, c := range map[string]struct{ dead, restarted []int }{
		"m3 did not answer": {[]int{3}, []int{0, 1, 2, 4}},
		"Restarted 0 of 5 processes: m3, m4 did not answer, and a restart of m0, m1, m2 would leave a group without a majority.": {[]int{3, 4}, nil},
	} {
		t.Run(fmt.Sprint(c.dead), func(t *testing.T) {
			t.Parallel()
			f := newFleet(t, 5)
			noError(t, f.Wait(t.Context()))
			f.stop(c.dead...)
			before := f.Status(t.Context())
			_, err := f.Restart(t.Context(), nil, time.Minute, t.Logf)
			if _, isAbsence := errors.AsType[*Absent](err); isAbsence != (c.restarted != nil) || fmt.Sprint(err) != want {
				t.Errorf("the restart ended with: %v", err)
			}
			var restarted []int
			for host, report := range f.Status(t.Context()).reports {
				if report != nil && !report.Started.Equal(before.reports[host].Started) {
					restarted = append(restarted, host)
				}
			}
			if !slices.Equal(restarted, c.restarted) {
				t.Errorf("hosts %v were restarted", restarted)
			}
		})
	}
}

func TestARestartOutlastsALostOrderAndALostAnswer(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	host := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: f.Hosts[0].Admin})
	host.Transport = &http.Transport{DisableKeepAlives: true}
	host.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	var orders atomic.Int32
	relay := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != admin.TurnPath {
			host.ServeHTTP(w, r)
			return
		} else if orders.Add(1) > 1 {
			host.ServeHTTP(httptest.NewRecorder(), r)
		}
		panic(http.ErrAbortHandler)
	}))
	defer relay.Close()
	f.Hosts[0].Admin = relay.Listener.Addr().String()
	succeed(t, f.restartInRounds(t.Context(), f.HostIDs(), time.Minute, t.Logf))
	if f.stop(0); len(outages(f.folders[0], 0)) != 1 {
		t.Errorf("the host was down at %v", outages(f.folders[0], 0))
	}
}
