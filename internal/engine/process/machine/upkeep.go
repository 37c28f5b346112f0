package machine

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// A supervisor only notices what is due. The folder's Tool judges that again, and does the work.

// runTool runs one of the Tool's commands for a machine. It pauses after a failure.
func (m Machine) runTool(ctx context.Context, log *slog.Logger, machine string, pause time.Duration, args ...string) {
	cmd := deploy.Program(ctx, m.Tool(), append(args, "--dir", m.Dir, "--machine="+machine)...)
	cmd.Dir = m.Dir
	said, err := cmd.CombinedOutput()
	if text := strings.TrimSpace(string(said)); err == nil {
		log.Info(args[0]+" has ended", "said", text)
	} else if ctx.Err() == nil {
		log.Warn(args[0]+" will be tried again", "reason", err, "said", text)
		_ = Sleep(ctx, pause) // the caller sees the end of ctx
	}
}

// catchUpWhenBehind has the machine make the changes that it has missed, whenever there is a sign of some.
func (m Machine) catchUpWhenBehind(ctx context.Context, machine string, behind <-chan struct{}, log *slog.Logger) {
	for retry := firstRetry; ; {
		select {
		case <-behind:
			retry = min(2*retry, lastRetry)
			m.runTool(ctx, log, machine, retry, "catch-up")
		case <-ctx.Done():
			return
		}
	}
}

// abandonedAfter is how long a removal may stand still before a machine that has not begun it goes on with it.
const abandonedAfter = 10 * time.Second

// finishWhenAbandoned asks for the end of a removal that stands still, whoever has begun it.
func (m Machine) finishWhenAbandoned(ctx context.Context, machine string, log *slog.Logger) {
	last, since := m.Current(), time.Now()
	for Sleep(ctx, rosterEvery) == nil {
		now := m.Current()
		if now.Revision != last.Revision || now.Secret != last.Secret || !slices.Equal(now.OtherSecrets, last.OtherSecrets) {
			last, since = now, time.Now()
		} else if time.Since(since) >= abandonedAfter && (now.OwesRenewal() || len(now.GivenUp()) > 0 && now.RepairDelay() > 0) {
			m.runTool(ctx, log, machine, lastRetry, "repair")
		}
	}
}

// repairWhenSilent asks for the repair of the machines to which this one's hosts have had no working link for repair_after,
// and for the withdrawal of a vote for one.
func (m Machine) repairWhenSilent(ctx context.Context, machine string, log *slog.Logger) {
	since := map[string]time.Time{}
	for Sleep(ctx, rosterEvery) == nil {
		now := Machine{m.Current()}
		unlinked := now.unlinkedFrom(ctx, machine)
		maps.DeleteFunc(since, func(name string, _ time.Time) bool { return !unlinked[name] })
		args := []string{"repair"}
		for name := range unlinked {
			if since[name].IsZero() {
				since[name] = time.Now()
			} else if after := m.Current().RepairDelay(); after > 0 && time.Since(since[name]) >= after {
				args = append(args, "--silent="+name)
			}
		}
		if len(args) > 1 || len(m.Current().VotedOut()) > 0 {
			m.runTool(ctx, log, machine, lastRetry, args...)
		}
	}
}

// unlinkedFrom gives the other machines to which a running host of one should have a link, and none has.
// A link to a host that hangs does not count, as that host does not for a tool.
func (m Machine) unlinkedFrom(ctx context.Context, machine string) map[string]bool {
	client, err := admin.NewClient(m.Cluster)
	if err != nil {
		return nil
	}
	unlinked, linked := map[string]bool{}, map[string]bool{machine: true}
	for _, host := range m.HostsOf(machine) {
		if report, err := client.Status(ctx, host); err == nil && report.State == "" {
			for _, peer := range m.Peers(host) {
				name := m.Hosts[peer].Machine
				unlinked[name] = true
				linked[name] = linked[name] || slices.Contains(report.Connected, peer) && !hangs(ctx, client, peer)
			}
		}
	}
	maps.DeleteFunc(unlinked, func(name string, _ bool) bool { return linked[name] })
	return unlinked
}

func hangs(ctx context.Context, client *admin.Client, host int) bool {
	report, err := client.Status(ctx, host)
	return errors.Is(err, admin.ErrHung) || err == nil && report.State == admin.Hung
}
