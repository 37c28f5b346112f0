package cluster

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/selftest/known"
)

// withReplacedSpare gives three machines that still take the secret of a fourth.
func withReplacedSpare(t *testing.T) *fleet {
	f := newFleet(t, 3)
	succeed(t, f.revise(t.Context(), joinOf("spare")))
	succeed(t, f.adopt(must(f.Cluster.Replace("spare", loopback())).Roster()))
	f.spread(t.Context())
	return f
}

// takeStages takes the folder through some stages of a new secret, and the hosts through others.
func (f *fleet) takeStages(own, theirs deploy.SecretStage) {
	secret := f.SoundSecret()
	for stage := range max(own, theirs) + 1 {
		if stage <= own {
			succeed(f.t, f.edit(func(c *deploy.Cluster) error { return c.TakeSecret(secret, stage) }))
		}
		if stage <= theirs {
			succeed(f.t, firstError(admin.Each([]int{0, 1, 2}, func(host int) error { return f.admin.ChangeSecret(f.t.Context(), host, secret, stage) })))
		}
	}
}

func TestAFolderThatHasMissedTheEndOfASecretDropsItAndRotates(t *testing.T) {
	t.Parallel()
	f := withReplacedSpare(t)
	f.takeStages(deploy.UseSecret, deploy.OnlySecret)
	err := f.RotatePassword(t.Context(), "second")
	if _, lacksOnlyTheSpare := errors.AsType[*Absent](err); !lacksOnlyTheSpare || f.file(0).Password != "second" {
		t.Errorf("the rotation gives %v", err)
	}
	if kept := must(Open(f.Dir)).OtherSecrets; len(kept) > 0 {
		t.Error("the folder keeps the ended secret")
	}
}

func TestAFolderThatAloneHasEndedASecretDoesNotRotate(t *testing.T) {
	t.Parallel()
	f := withReplacedSpare(t)
	f.takeStages(deploy.OnlySecret, deploy.UseSecret)
	if err := f.RotatePassword(t.Context(), "second"); !errors.Is(err, ErrUnconfirmed) || f.file(0).Password != "first" {
		t.Errorf("the replaced machine can fetch the new password: %v", err)
	}
}

// renewAfterARival ends a command whose folder was opened before another renewed the secret, with a higher one.
func renewAfterARival(t *testing.T) (warning string, _ error) {
	t.Parallel()
	f := withReplacedSpare(t)
	late := must(Open(f.Dir))
	highest := fmt.Sprint(f.Departures(), ".~")
	succeed(t, f.edit(func(c *deploy.Cluster) error { return c.TakeSecret(highest, deploy.AcceptSecret) }))
	f.takeStages(deploy.OnlySecret, deploy.OnlySecret)
	if f.file(0).AcceptsDeparted() {
		t.Fatal("the rival has not ended the secret")
	}
	return late.endDeparted(t.Context(), []int{0, 1, 2}, nil)
}

func TestARivalRenewalFailsNoCommandThatHasDoneItsWork(t *testing.T) {
	if _, err := renewAfterARival(t); err != nil {
		t.Error(err)
	}
}

func TestARivalRenewalGivesNoWarning(t *testing.T) {
	var wrong error
	if warning, _ := renewAfterARival(t); strings.Contains(warning, "still works") {
		wrong = errors.New(warning)
	}
	known.Issue(t, "a-resize-and-a-repair-renew-the-secret-at-once", wrong)
}
