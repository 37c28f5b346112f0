package e2e

import (
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// probe asks a host without credentials. The status is 0 if it does not answer.
func (c *cluster) probe(host int, path string) (status int, text string) {
	response, err := http.Get("http://" + c.Hosts[host].Admin + path)
	if err != nil {
		return 0, err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	body, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(body)
}

func TestAHostWithoutALeaderIsHealthyAndNotReady(t *testing.T) {
	t.Parallel()
	c := upStore(t, 1, "--password", "sesame")
	await := func(path string, status int, text string) {
		eventually(t, path+" said "+text, func() bool {
			got, said := c.probe(2, path)
			return got == status && strings.Contains(said, text)
		})
	}
	await("/readyz", http.StatusOK, "ok")
	await("/metrics", http.StatusUnauthorized, "credentials")
	c.kill(0)
	c.kill(1)
	await("/readyz", http.StatusServiceUnavailable, "node 2 knows no leader")
	await("/healthz", http.StatusOK, "ok")
	c.restart()
	await("/readyz", http.StatusOK, "ok")
}

func TestTheAlertsUseMetricsThatHostsHave(t *testing.T) {
	t.Parallel()
	c := upStore(t, 1, "--tls", "clients")
	rules, err := os.ReadFile("../ops/alerts.yml")
	must(t, err)
	for _, name := range regexp.MustCompile(`instep_\w+`).FindAllString(string(rules), -1) {
		eventually(t, "a host had "+name, func() bool {
			_, metrics := c.probe(0, "/metrics")
			return strings.Contains(metrics, "\n"+name+" ") || strings.Contains(metrics, "\n"+name+"{")
		})
	}
	if _, err := exec.LookPath("promtool"); err == nil {
		if said, err := exec.Command("promtool", "test", "rules", "../ops/alerts_test.yml").CombinedOutput(); err != nil {
			t.Errorf("promtool: %v\n%s", err, said)
		}
	}
}
