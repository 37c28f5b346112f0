package serve

import (
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/host"
	"instep/runtime/declare"
)

func TestOnlyLongTroubleIsLogged(t *testing.T) {
	var (
		well    = host.NodeReport{Status: port.Status{Leader: 1}}
		lost    = host.NodeReport{}
		behind  = host.NodeReport{Status: port.Status{Leader: 1}, Vars: map[string]any{"sure": false}}
		stalled = host.NodeReport{Status: port.Status{Leader: 1, Role: port.Leader}}
		text    strings.Builder
	)
	log := slog.New(slog.NewTextHandler(&text, nil))
	watcher := troubles{spells: map[int]*spell{}}
	seconds := []host.NodeReport{lost, lost, well, lost, lost, lost, behind, behind, stalled, stalled, stalled, stalled, well, well}
	for i, n := range seconds {
		watcher.note(log, time.Duration(i)*time.Second, n, declare.Status{Leader: "leader", Trusted: "sure"})
	}
	var got []string
	for _, line := range regexp.MustCompile(`"the node (.*?)".* after=(\w+)`).FindAllStringSubmatch(text.String(), -1) {
		got = append(got, line[2]+" "+line[1])
	}
	if want := []string{"2s knows no leader", "4s has not caught up", "8s leads, and does not serve", "9s is well again"}; !slices.Equal(got, want) {
		t.Errorf("the log has %q", got)
	}
}
