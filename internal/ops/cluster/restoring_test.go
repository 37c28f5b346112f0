package cluster

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"instep/internal/engine/process/deploy"
	"instep/runtime/declare"
)

func TestAGroupThatARestoreHasClaimedDoesNotServe(t *testing.T) {
	t.Parallel()
	f, o := store(t, deploy.Plan{Replicas: 1})
	restorer := redis.NewClient(&redis.Options{Addr: f.Nodes[0].Client, Username: deploy.RestoreUser, Password: f.RestorePassword()})
	defer func() { _ = restorer.Close() }()
	require := func(serving int, gauge string) {
		t.Helper()
		if s := f.Status(t.Context()); s.Serving != serving || strings.Contains(s.String(), "restor") != (serving == 0) {
			t.Errorf("%d groups should serve:\n%s", serving, s)
		}
		response := must(http.Get("http://" + f.Hosts[0].Admin + "/metrics"))
		defer func() { _ = response.Body.Close() }()
		if got := regexp.MustCompile(`variable="serving".*`).Find(must(io.ReadAll(response.Body))); !strings.HasSuffix(string(got), gauge) {
			t.Errorf("the metric is %s, not %s", got, gauge)
		}
	}
	require(1, " 1")
	noError(t, restorer.Do(t.Context(), declare.ClaimCommand, "a run").Err())
	require(0, " 0")
	must(f.Restart(t.Context(), nil, time.Minute, t.Logf))
	must(Up(t.Context(), o))
	require(0, " 0")
	noError(t, restorer.Do(t.Context(), declare.FinishCommand, "a run", 1).Err())
	require(1, " 1")
}
