package verify_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync/atomic"
	"testing"

	"instep/internal/trace/agent"
	"instep/internal/trace/verify"
)

// agents puts each host on a machine of its own, which can read no other's folder.
func (r *recorded) agents(roundBytes int, wrap func(host int, agent http.Handler) http.Handler) (machines []verify.Machine) {
	for id := range r.Hosts {
		recording := r.recording()
		for other := range recording.Hosts {
			if other != id {
				recording.Hosts[other].Dir = os.DirFS(r.t.TempDir())
			}
		}
		handler := agent.Handler(verify.NewReplayer(r.open(), recording, verify.Options{Workers: 2, RoundBytes: roundBytes}), "token")
		if wrap != nil {
			handler = wrap(id, handler)
		}
		server := httptest.NewServer(handler)
		r.t.Cleanup(server.Close)
		machines = append(machines, verify.Machine{Name: fmt.Sprint("m", id), Hosts: []int{id}, Call: agent.Caller(http.DefaultClient, server.URL, "token")})
	}
	return machines
}

func (r *recorded) remotely(ctx context.Context, remote []verify.Machine, opts verify.Options) *verify.Result {
	r.t.Helper()
	result, err := verify.RunRemote(ctx, r.open(), r.recording(), remote, opts)
	if err != nil {
		r.t.Fatal(err)
	}
	return result
}

func TestAgentsGiveTheSameVerdictAsOneMachine(t *testing.T) {
	t.Parallel()
	for _, args := range [][]string{
		{"groups"}, {"killed"}, {"power"}, {"wipe"}, {"rollback"}, {"trimmed"}, {"empty"},
		{"restarts", "half a message"}, {"restarts", "a duplicated message"}, {"restarts", "an invented message"},
		{"restarts", "truncating division"}, {"restarts", "a repeated nonce"},
	} {
		t.Run(args[len(args)-1], func(t *testing.T) {
			t.Parallel()
			r := simulate(t, args[0], args[1:]...)
			want := must(verify.Run(t.Context(), r.open(), r.recording(), defaults))
			for _, roundBytes := range []int{0, 1500} {
				got := r.remotely(t.Context(), r.agents(roundBytes, nil), defaults)
				if got.Seconds = want.Seconds; got.Result != want.Result || fmt.Sprint(got.FirstBad) != fmt.Sprint(want.FirstBad) ||
					want.Result != verify.Fail && got.String() != want.String() {
					t.Fatalf("got:\n%v\nwant:\n%v", got, want)
				}
			}
		})
	}
}

func TestOnlyDigestsTravel(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	remote := r.agents(0, func(_ int, agent http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, in *http.Request) {
			seen := httptest.NewRecorder()
			if agent.ServeHTTP(seen, in); strings.Contains(seen.Body.String(), "1<script>") {
				t.Error("a message's text was sent")
			}
			_, _ = w.Write(seen.Body.Bytes())
		})
	})
	if result := r.remotely(t.Context(), remote, defaults); result.Result != verify.Pass {
		t.Error(result)
	}
}

// dropping loses the answers of one machine's calls for which lose is true.
func dropping(host int, lose func(call int64) bool) func(int, http.Handler) http.Handler {
	var calls atomic.Int64
	return func(id int, agent http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, in *http.Request) {
			if id == host && lose(calls.Add(1)) {
				agent.ServeHTTP(httptest.NewRecorder(), in)
				panic(http.ErrAbortHandler)
			}
			agent.ServeHTTP(w, in)
		})
	}
}

func TestWhatWasCheckedOutlivesItsMachine(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	whole := r.expect(defaults, verify.Pass)
	lost := r.remotely(t.Context(), r.agents(1500, dropping(1, func(call int64) bool { return call > 20 })), defaults)
	absent := r.remotely(t.Context(), r.agents(1500, dropping(1, func(int64) bool { return true })), defaults)
	for _, result := range []*verify.Result{lost, absent} {
		if result.Result != verify.Gaps || len(result.Gaps) != 1 || !strings.Contains(result.Gaps[0].Reason, "m1 does not answer") {
			t.Fatal(result)
		}
	}
	if lost.Gaps[0].After == 0 || lost.Events <= absent.Events || lost.Unrecorded == 0 || lost.Unrecorded >= absent.Unrecorded {
		t.Errorf("lost on the way: %v\nnever there: %v", lost, absent)
	}

	back := r.remotely(t.Context(), r.agents(1500, dropping(1, func(call int64) bool { return call == 20 })), verify.Options{Follow: true})
	if back.Result != verify.Pass || back.Messages != whole.Messages || back.Events != whole.Events {
		t.Errorf("after one lost answer: %v\nwant: %v", back, whole)
	}
}

func TestAgentsRefuseStrangers(t *testing.T) {
	t.Parallel()
	r := simulate(t, "restarts")
	remote := r.agents(0, nil)
	stranger := r.agents(0, func(_ int, handler http.Handler) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, in *http.Request) {
			in.Header.Set("Authorization", "Bearer guess")
			handler.ServeHTTP(w, in)
		})
	})
	if _, err := verify.RunRemote(t.Context(), r.open(), r.recording(), stranger, defaults); err == nil || !strings.Contains(err.Error(), "secret") {
		t.Errorf("with a wrong token: %v", err)
	}
	r.edit("n := n + 1;", "n := n + 2;")
	if _, err := verify.RunRemote(t.Context(), r.open(), r.recording(), remote, defaults); err == nil || !strings.Contains(err.Error(), "another design") {
		t.Errorf("with another design: %v", err)
	}
}

// checkers runs a test with one machine's check, and with a new coordinator and new agents for each call.
func checkers(t *testing.T, scenario string, test func(r *recorded, expect func(verify.Options, verify.Verdict) *verify.Result)) {
	t.Run("local", func(t *testing.T) {
		t.Parallel()
		r := simulate(t, scenario)
		test(r, func(opts verify.Options, want verify.Verdict) *verify.Result { return r.expect(opts, want) })
	})
	t.Run("remote", func(t *testing.T) {
		t.Parallel()
		r := simulate(t, scenario)
		test(r, func(opts verify.Options, want verify.Verdict) *verify.Result {
			result := r.remotely(t.Context(), r.agents(20000, nil), opts)
			if result.Result != want {
				t.Fatalf("want %s, got:\n%v", want, result)
			}
			return result
		})
	})
}
