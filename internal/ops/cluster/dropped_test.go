package cluster

import (
	"testing"

	"instep/internal/engine/process/deploy"
	"instep/internal/model/project"
)

// No level holds the alarm back. The first version sets it, the second only runs it, and the third lacks it.
func TestAnOpIsDroppedOnlyOnceNoneIsLeftAndNoneCanBeMade(t *testing.T) {
	t.Parallel()
	machine := func(pairs ...string) *project.Project { return rewritten(t, tipMachine(t, `"tip"`, "count"), pairs...) }
	const alarm = `Alarm(s.now + 86400000, Cmd("due", <<c.key>>))`
	retired, dropped := machine(alarm, ""), machine(alarm, "", `AlarmOps == {"due"}`, "", `Cancel(Cmd("due", <<c.key>>))`, "")
	f, o := upStore(t, deploy.Plan{Groups: 1, Replicas: 3, Settings: deploy.Settings{NoCheck: true, NoCopy: true}}, machine())
	change := func(design *project.Project, stop bool) error {
		o.Build.Project = design
		_, err := Upgrade(t.Context(), UpgradeOptions{Options: o, Stop: stop})
		return err
	}
	client := connect(t, f)
	do := func(op string) {
		eventually(t, op+" was answered", func() bool { return client.Do(t.Context(), op, "cy").Err() == nil })
	}
	requireRefusal(t, change(dropped, false), "could make one")
	requireRefusal(t, change(dropped, true), "could make one")
	do("later")
	succeed(t, change(retired, false))

	must(f.Down(t.Context()))
	requireRefusal(t, change(dropped, true), "only a cluster that serves")
	_, err := Up(t.Context(), o)
	requireRefusal(t, err, "only a cluster that serves")
	o.Build.Project = nil
	must(Up(t.Context(), o))

	requireRefusal(t, change(dropped, false), `1 alarm with the op "due"`)
	do("never")
	succeed(t, change(dropped, false))
}

func TestAReversalDropsOnlyOpsThatItsLevelKeepsFromBeingMade(t *testing.T) {
	t.Parallel()
	earlier := versionOf(t, tipMachine(t, "", ""))
	back := func(newCommands string, pairs ...string) error {
		later := *earlier
		later.Project = rewritten(t, tipMachine(t, newCommands, "count"), pairs...)
		later.Schema = new(*earlier.Schema)
		later.Schema.Level += 2
		_, err := landingsBetween(&later, earlier)
		return err
	}
	const alarm = `Alarm(s.now + 86400000, Cmd("due", <<c.key>>))`
	succeed(t, back(`"later", "tip"`), back(`"soon", "tip"`, "<<"+alarm+">>", `IF ~Since(s, "soon") THEN <<>> ELSE <<`+alarm+">>"))
	requireRefusal(t, back(`"never", "tip"`), `op "due"`)
	requireRefusal(t, back(`"later", "never"`), `op "tipped"`)
	requireRefusal(t, back(`"later", "tip"`, `AlarmOps == {"due"}`, `AlarmOps == {"due", "pay"}`), "from a request with that op")
}
