package cluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/versions"
)

// lostAfter is how long a host may give no answer before an upgrade goes on without it.
const lostAfter = 10 * time.Second

// roller takes a cluster's hosts to one version. It keeps nothing that matters in memory:
// at each look it asks the hosts what they run, so a second command goes on where a first was cut short.
type roller struct {
	*Folder
	UpgradeOptions
	source, target *version
	bundles        []bundle
	upgrade        versions.Upgrade
	tool           *admin.Upload // the checker for the machines, or nil
	toolSum        string
	landings       []landing // where the way to the target gives up what data may need

	prepared map[string]bool   // the machines that have both versions
	changed  map[int]bool      // the hosts that have been told to change
	moving   map[int]time.Time // those of them that are not back yet, with the start of the process that was told
	goals    map[int]int64     // by node: the progress at which it has caught up after its restart
	heard    map[int]time.Time // when each host last answered
	revived  map[int]time.Time // when each dead host on this machine was last started
	limited  map[int]time.Time // the start of each host's process that has been given the level
	pinned   map[int]bool      // the hosts that had the target already, and have been told to keep it
	stopped  bool              // some host waits in a full stop
	undoing  bool              // it undoes a full stop that a host has refused
	ahead    []int             // the hosts that a rolling upgrade had changed before a full stop began; undoing that leaves them
	absent   []int             // the hosts without which it finishes
	advanced time.Time         // when the upgrade last got further
	waitsFor string
}

// bundle is a version, and the request that gives it to a machine.
type bundle struct {
	*versions.Bundle
	upload *admin.Upload
}

func newRoller(f *Folder, source, target *version, o UpgradeOptions) *roller {
	o.Timeout = cmp.Or(o.Timeout, 2*time.Minute)
	r := &roller{
		Folder: f, UpgradeOptions: o, source: source, target: target, advanced: time.Now(),
		prepared: map[string]bool{}, changed: map[int]bool{}, moving: map[int]time.Time{}, goals: map[int]int64{},
		heard: map[int]time.Time{}, revived: map[int]time.Time{}, limited: map[int]time.Time{}, pinned: map[int]bool{},
	}
	for _, host := range f.HostIDs() {
		r.heard[host] = r.advanced
	}
	return r
}

// rollingGCPercent is low because the heap is then a few large programs, which cost a collection nothing to pass over.
const rollingGCPercent = 20

func (r *roller) run(ctx context.Context) error {
	defer debug.SetGCPercent(debug.SetGCPercent(rollingGCPercent))
	s := r.awaitLatecomers(ctx)
	if err := r.requireKnownVersions(s); err != nil {
		return err
	}
	if r.Stop && !s.isStopped() {
		toChange := slices.DeleteFunc(r.HostIDs(), func(host int) bool { return r.hasTarget(s, host) })
		if err := r.checkRestart(ctx, toChange); err != nil {
			return err
		}
	}
	// In a full stop no host runs the target until all have found their data fit, and then none refuses.
	// So if there is a refusal to undo, these were changed by a rolling upgrade.
	if r.Stop && (s.isStopped() || r.versions().MayRunBeside(r.source.hash())) {
		r.ahead = slices.DeleteFunc(r.HostIDs(), func(host int) bool { return !r.hasTarget(s, host) || s.waiting[host] != nil })
	}
	if !s.isStopped() { // or else it has been done
		if err := r.descend(ctx, r.landings); err != nil {
			return err
		}
	}
	if err := r.renewTool(ctx, r.Tool); err != nil {
		return err
	}
	if r.target.replaces != "" {
		if err := r.replaceOrigin(ctx); err != nil {
			return err
		}
	}
	if err := r.beginRolling(ctx, s); err != nil {
		return err
	}
	if err := r.drive(ctx); err != nil {
		return err
	}
	if err := r.requireNoNewHost(ctx, r.HostIDs()); err != nil {
		return r.unfinished(err.Error())
	}
	return r.finish(ctx)
}

// drive returns once every host runs the target.
func (r *roller) drive(ctx context.Context) error {
	_, err := r.await(ctx, func(s *Status) (bool, error) {
		done, err := r.look(ctx, s)
		if err == nil && !done && time.Since(r.advanced) > r.Timeout {
			err = r.stalled(ctx, r.waitsFor)
		}
		return done, err
	})
	if ctx.Err() != nil {
		return r.unfinished("it was interrupted")
	}
	return err
}

func (r *roller) unfinished(why string) error {
	if r.undoing {
		return errors.New(why)
	}
	return &Unfinished{fmt.Sprintf("The upgrade is not finished: %s.\nRun the same command to go on, or undo it with: %s", why, r.undoCommand())}
}

// stalled is unfinished after a wait in vain. Nodes that have moved seem to be down, so why is then untrue.
func (r *roller) stalled(ctx context.Context, why string) error {
	before := slices.Clone(r.Nodes)
	if r.TryFollowMoves(context.WithoutCancel(ctx)) == nil && !slices.EqualFunc(before, r.Nodes, func(a, b deploy.Node) bool { return a.Host == b.Host }) {
		why = "nodes have moved to other machines meanwhile"
	}
	return r.unfinished(why)
}

// awaitLatecomers gives the machines without which the last upgrade finished the time to take that.
func (r *roller) awaitLatecomers(ctx context.Context) *Status {
	ctx, cancel := context.WithTimeout(ctx, r.Timeout)
	defer cancel()
	r.recallStragglers(ctx)
	s, _ := r.await(ctx, func(s *Status) (bool, error) { // the caller judges the status
		return s.holderOf(deploy.DesignKey, r.source.hash()) < 0 || r.requireKnownVersions(s) == nil, nil
	})
	r.advanced = time.Now()
	return s
}

// recallStragglers leaves word of the cluster's design if a few machines run an earlier one. Release 0.5.0 could overlook those that had joined.
func (r *roller) recallStragglers(ctx context.Context) {
	if from, _ := r.versions().UnderWay(); from != "" || r.Local() {
		return
	}
	var others []int
	someAreBehind := false
	s := r.Status(ctx)
	for _, host := range r.HostIDs() {
		if report := s.placed(host); report == nil || report.Design != r.source.hash() {
			others = append(others, host)
			someAreBehind = someAreBehind || report != nil && !r.hasTarget(s, host) && r.versions().Has(report.Design)
		}
	}
	if someAreBehind && r.absence(others) != nil {
		_ = r.leaveFirstWord(ctx, map[string]string{deploy.DesignKey: r.source.hash()}) // or they are refused
	}
}

// requireKnownVersions refuses to work from a copy of the folder that has missed an upgrade.
func (r *roller) requireKnownVersions(s *Status) error {
	for _, host := range r.HostIDs() {
		if report := s.placed(host); report != nil && !slices.Contains([]string{r.source.hash(), r.target.hash(), r.target.replaces}, report.Design) {
			return fmt.Errorf("host %d runs a version that this folder does not know; use the folder from which it was upgraded, or that of its machine", host)
		}
	}
	return nil
}

// renewTool makes a program the folder's checker, since an older one may be unable to read the target.
func (r *roller) renewTool(ctx context.Context, program string) (err error) {
	if program == "" || !r.needsTool() {
		return nil
	}
	if err := r.installTool(program); err != nil {
		return err
	}
	if r.Local() {
		return r.startChecker(ctx)
	}
	r.toolSum = r.versions().ToolSum()
	packed, err := r.versions().PackTool()
	if err == nil {
		r.tool = admin.UploadOfTool(packed)
	}
	return err
}

// begin puts both versions in the tool's own folder.
func (r *roller) begin() error {
	if r.source == r.target {
		return nil
	}
	for _, v := range []*version{r.source, r.target} {
		stored, err := r.store(v)
		if err != nil {
			return err
		}
		r.bundles = append(r.bundles, bundle{stored, admin.UploadOfVersion(stored)})
	}
	r.upgrade = versions.Upgrade{From: r.source.Schema, To: r.target.Schema, Rolling: !r.Stop}
	if r.goesBack() {
		// Going back to the original version undoes an upgrade. If that is cut short, --reverse must still mean the same.
		r.upgrade.From, r.upgrade.To = r.upgrade.To, r.upgrade.From
	}
	return r.versions().Begin(r.upgrade)
}

// store packs a version, and puts it in the tool's own folder.
func (f *Folder) store(v *version) (*versions.Bundle, error) {
	bundle, err := versions.NewBundle(v.Schema, v.binary, v.design)
	if err == nil && !f.versions().Has(v.hash()) {
		err = f.versions().Store(bundle)
	}
	return bundle, err
}

// goesBack reports whether the target is the design that the last upgrade set out from.
func (r *roller) goesBack() bool {
	return r.Build.Project == nil || r.versions().Origin() == r.target.hash()
}

// look does whatever the cluster's state allows next, and reports whether every host runs the target.
func (r *roller) look(ctx context.Context, s *Status) (bool, error) {
	r.stopped = s.isStopped()
	for host, isSilent := range s.silent {
		if !isSilent {
			r.heard[host] = time.Now()
		}
	}
	if err := errors.Join(r.prepareMachines(ctx, s), r.reviveHosts(), r.welcomeBack(ctx, s)); err != nil {
		return false, err
	}
	told := r.limitLevels(ctx, s, r.target.Schema.Level)
	if len(r.landings) > 0 && r.lowersLevel() && !r.stopped && slices.ContainsFunc(told, func(host int) bool { return !r.hasTarget(s, host) }) {
		// A host that restarts forgets its limit, so the level may have risen for a while.
		last := r.landings[len(r.landings)-1]
		last.above = last.level
		return false, r.descend(ctx, []landing{last})
	}
	if !r.pinHosts(ctx, s) {
		return false, nil
	}
	var pending, lost []int
	for _, host := range r.HostIDs() {
		if r.Hosts[host].Embedded || r.undoing && slices.Contains(r.ahead, host) {
			continue
		} else if r.isLost(host) {
			lost = append(lost, host)
		} else if !r.hasTarget(s, host) {
			pending = append(pending, host)
		}
	}
	switch {
	case len(pending) > 0:
		return false, r.nextRound(ctx, s, pending, lost)
	case len(lost) > 0 && !slices.Equal(lost, r.absent) && !r.mayFinishWithout(ctx, lost):
		return false, r.unfinished(r.names(lost) + " did not answer; every other host has the design")
	}
	r.absent = lost
	return r.isComplete(s), nil
}

// mayFinishWithout reports whether some lost hosts can take the target by themselves later. A change of level needs every node.
func (r *roller) mayFinishWithout(ctx context.Context, lost []int) bool {
	return r.absence(lost) != nil && !r.Stop && !r.goesBack() && r.source.Schema.Level == r.target.Schema.Level &&
		r.catchesUp(ctx, r.source) && r.catchesUp(ctx, r.target)
}

// hasTarget reports whether a host runs the target, or waits to.
func (r *roller) hasTarget(s *Status, host int) bool {
	report := s.placed(host)
	return report != nil && report.Design == r.target.hash()
}

// isLost reports whether to go on without a host. Hosts that wait for it cannot, and it is silent while it tries its conversion.
func (r *roller) isLost(host int) bool { return !r.stopped && time.Since(r.heard[host]) > lostAfter }

// names is some hosts for a message: their machines, if they have any.
func (f *Folder) names(hosts []int) string {
	if !f.Local() {
		return strings.Join(f.machinesOf(hosts), ", ")
	}
	var names []string
	for _, host := range hosts {
		names = append(names, fmt.Sprint("host ", host))
	}
	return strings.Join(names, ", ")
}

// uploadsAtOnce machines share the tool's network, so the time that each needs does not grow with the cluster.
const uploadsAtOnce = 16

// prepareMachines sends the checker and both versions to each machine that answers and has not been sent them.
func (r *roller) prepareMachines(ctx context.Context, s *Status) error {
	if r.Local() {
		return nil
	}
	hosts := r.OnePerMachine(slices.DeleteFunc(r.HostIDs(), func(h int) bool { return s.placed(h) == nil || r.prepared[r.Hosts[h].Machine] }))
	failed := admin.EachLimited(uploadsAtOnce, hosts, func(host int) error {
		ctx, cancel := context.WithTimeout(ctx, r.Timeout)
		defer cancel()
		err := r.prepareMachine(ctx, host)
		if err != nil && r.displace(ctx, s, host) {
			err = r.prepareMachine(ctx, host)
		}
		return err
	})
	for _, host := range hosts {
		r.prepared[r.Hosts[host].Machine] = failed[host] == nil
		r.heard[host] = time.Now()
		if failed[host] == nil {
			r.advanced = time.Now()
		} else if _, silence := r.admin.Status(ctx, host); silence == nil {
			return r.unfinished(fmt.Sprintf("%s did not take the new version: %v", r.names([]int{host}), failed[host]))
		}
	}
	if len(hosts) > 0 {
		// Nobody was asked while the versions travelled.
		for host := range r.heard {
			r.heard[host] = time.Now()
		}
	}
	return nil
}

// prepareMachine sends them to the machine of a host, and begins the upgrade there.
func (r *roller) prepareMachine(ctx context.Context, host int) error {
	has, err := r.admin.Versions(ctx, host)
	if err == nil && r.tool != nil && has.ToolSum != r.toolSum {
		err = r.admin.Send(ctx, host, r.tool)
	}
	for _, bundle := range r.bundles {
		mayHaveGrown := bundle.Design[versions.InitialFile] != nil || bundle.Design[shapesFile] != nil || bundle.Design[packedFile] != nil
		if err == nil && (mayHaveGrown || !slices.Contains(has.Stored, bundle.Schema.Hash)) {
			err = r.admin.Send(ctx, host, bundle.upload)
		}
	}
	if err != nil || r.source == r.target {
		return err
	}
	return r.admin.Begin(ctx, host, r.upgrade)
}

// reviveHosts starts the dead hosts of a cluster on this machine, since nothing else would. They start as the target.
func (r *roller) reviveHosts() error {
	for _, host := range r.HostIDs() {
		_, moving := r.moving[host]
		mayBeStarting := time.Since(r.revived[host]) < lostAfter/2 || moving && time.Since(r.heard[host]) < lostAfter/2
		// A host that keeps nothing on disk is left to `up --revive`.
		if h := r.Hosts[host]; !r.Local() || h.Embedded || r.Forgetful(host) || r.Running(host) || mayBeStarting {
			continue
		}
		if chosen := r.versions().Chosen(host); len(r.bundles) > 0 && r.source != r.target && chosen.Refusal == "" && !r.lowersLevel() {
			if err := r.versions().Choose(versions.Choice{Host: host, Hash: r.target.hash()}); err != nil {
				return err
			}
			r.changed[host] = true
		}
		r.revived[host] = time.Now()
		if _, err := r.Machine.Start(host); err != nil {
			return err
		}
	}
	return nil
}

// welcomeBack notes the hosts that have restarted, and where their groups were then.
func (r *roller) welcomeBack(ctx context.Context, s *Status) error {
	for host, told := range r.moving {
		report := s.placed(host)
		if r.isLost(host) {
			delete(r.moving, host)
		}
		if report == nil || report.Started.Equal(told) {
			continue
		}
		delete(r.moving, host)
		r.advanced = time.Now()
		if report.Design != r.target.hash() {
			if has, err := r.admin.Versions(ctx, host); err == nil && has.Chosen.Refusal != "" {
				return r.refused(ctx, has.Chosen)
			}
		}
		for _, n := range r.NodesOn(host) {
			r.goals[n.ID] = s.Nodes[n.ID].progress + s.Nodes[n.ID].Lag
		}
	}
	return nil
}

// refused is the error for a host whose data the target cannot take. After a full stop, the others are waiting for it, and go back.
func (r *roller) refused(ctx context.Context, c versions.Choice) error {
	why := fmt.Sprintf("host %d keeps its design, since the new one cannot take over its data: %s", c.Host, c.Refusal)
	if !r.Stop {
		return errors.Join(fmt.Errorf("%s\nUndo the change with: %s", why, r.undoCommand()), r.reopen(ctx))
	} else if r.undoing {
		return errors.New(why)
	}
	back := newRoller(r.Folder, r.target, r.source, r.UpgradeOptions)
	back.undoing, back.bundles, back.upgrade, back.ahead = true, r.bundles, r.upgrade, r.ahead
	back.upgrade.Rolling = len(r.ahead) > 0
	err := r.versions().Begin(back.upgrade)
	if err == nil {
		err = back.drive(ctx)
	}
	if err != nil {
		return &Unfinished{fmt.Sprintf("%s\nNot all the others have gone back: %v.\nUndo the change with: %s --stop", why, err, r.undoCommand())}
	}
	return errors.Join(errors.New(why), r.reopen(ctx))
}

// undoCommand takes all hosts to the source again. During a reversal, --reverse would only go on with that.
func (r *roller) undoCommand() string {
	if r.goesBack() {
		return fmt.Sprintf("instep upgrade DESIGN --dir %s, where DESIGN is the later design", r.Folder.Dir)
	}
	return "instep upgrade --reverse --dir " + r.Folder.Dir
}

// isComplete reports whether every node is fit again, and uses all that the design knows.
func (r *roller) isComplete(s *Status) bool {
	for _, n := range s.Nodes {
		if !r.fit(n) && !n.Embedded && !slices.Contains(r.absent, n.Host) {
			r.waitsFor = fmt.Sprintf("node %d has not caught up; %s", n.ID, cmp.Or(n.Problem, s.summary()))
			return false
		} else if s.awaitsLevel(n) && !r.undoing {
			r.waitsFor = fmt.Sprintf("node %d does not use the design's new features yet", n.ID)
			return false
		}
	}
	r.waitsFor = s.summary()
	return s.isUp()
}

// finish makes the target the installed version: on each machine, and last in the tool's folder.
func (r *roller) finish(ctx context.Context) error {
	if !r.Local() {
		ctx, cancel := context.WithTimeout(ctx, r.Timeout)
		defer cancel()
		present := slices.DeleteFunc(r.HostIDs(), func(h int) bool { return slices.Contains(r.absent, h) })
		failed := admin.Each(r.OnePerMachine(present), func(host int) error { return r.admin.Finish(ctx, host, r.target.hash()) })
		if err := firstError(failed); err != nil {
			return r.unfinished(err.Error())
		}
	}
	for _, host := range r.absent {
		r.admin.GiveUp(host)
	}
	word := map[string]string{deploy.DesignKey: r.target.hash()}
	if err := r.leaveWord(ctx, word, len(r.absent) > 0); err != nil {
		return r.unfinished(err.Error())
	} else if err := r.leaveFirstWord(ctx, word); err != nil {
		return r.unfinished(err.Error())
	}
	if err := r.NoteDesign(r.target.Schema, r.HostIDs()...); err != nil {
		return err
	}
	return r.versions().Finish(r.target.hash())
}
