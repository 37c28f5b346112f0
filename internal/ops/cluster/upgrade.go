package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"instep/internal/checker/mixed"
	"instep/internal/compile/build"
	"instep/internal/engine/host"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/versions"
	"instep/internal/model/project"
	"instep/runtime/schema"
)

// UpgradeOptions says which upgrade to make. Without a Project, it goes back to the version before.
// Timeout bounds each wait for hosts or groups.
type UpgradeOptions struct {
	Options
	// Stop changes all hosts at once, so that no two versions run side by side.
	Stop bool
	// CheckOnly ends once the mixed model has passed.
	CheckOnly bool
}

// Upgraded is the result of an upgrade that has come to its end.
type Upgraded struct {
	Result string `json:"result"`
	From   string `json:"from"`
	To     string `json:"to"`
	// Hosts is how many this command has restarted.
	Hosts   int         `json:"hosts"`
	Checks  []mixed.Run `json:"checks,omitempty"`
	Message string      `json:"message"`
	// Absent lists the machines that did not answer.
	Absent []string `json:"absent,omitempty"`
}

func (u *Upgraded) String() string { return u.Message }

// NeedsStop is the error for an upgrade that cannot be made host by host. Nothing has been changed.
type NeedsStop struct{ Reason string }

func (e *NeedsStop) Error() string { return e.Reason }

// Unfinished is the error for an upgrade that the same command can take up again.
type Unfinished struct{ Reason string }

func (e *Unfinished) Error() string { return e.Reason }

// version is a build of the design, with all that a machine needs of it.
type version struct {
	mixed.Version
	binary []byte
	design map[string][]byte
	// early says that the binary is of a release that cannot tell its schema, so Schema is made from the sources.
	early bool
	// readsLogs says that a stored binary reads the format in which this cluster's hosts may have written logs.
	readsLogs bool
	// undoesSafely says that it undoes migrations only if no data is lost.
	undoesSafely bool
	// replaces is the version from which the upgrade under way set out, if this is its design compiled again.
	replaces string
	packed   *packing // once it has been asked for
}

func (v *version) hash() string { return v.Schema.Hash }

// Upgrade changes the design of a running cluster.
func Upgrade(ctx context.Context, o UpgradeOptions) (*Upgraded, error) {
	f, err := Open(o.Dir)
	if err == nil && f.Local() && !o.CheckOnly {
		err = f.requireOwnHosts(ctx)
	} else if err == nil && !o.CheckOnly {
		err = admin.RequireCurrent(ctx, f.Cluster)
	}
	if err != nil {
		return nil, err
	}
	if f.Local() && !o.CheckOnly && (o.Stop || !slices.ContainsFunc(f.HostIDs(), f.Running)) {
		if o.Build.Project != nil {
			return f.changeAtOnce(ctx, o.Options)
		} else if f.embeds() {
			return f.reverseAtOnce(ctx, o.Options)
		}
	}
	target, err := f.targetOf(ctx, o.Options)
	if err != nil {
		return nil, err
	}
	lock, err := machine.Lock(f.Dir, "tool")
	if err != nil {
		return nil, err
	}
	defer lock.Release()
	if err := f.resolveChange(); err != nil {
		return nil, err
	} else if err := f.TryFollowMoves(ctx); err != nil {
		return nil, err
	}
	if err := f.endEarlier(ctx, target, o); err != nil {
		return nil, err
	}
	return f.rollTo(ctx, target, o)
}

// rollTo checks the change to a version, and makes it. Its caller holds the tool's lock.
func (f *Folder) rollTo(ctx context.Context, target *version, o UpgradeOptions) (*Upgraded, error) {
	source, err := f.sourceFor(ctx, target)
	if err != nil {
		return nil, err
	}
	// Hosts that wait in a full stop can only go on or go back together.
	s := f.Status(ctx)
	f.giveUpHung(ctx, s)
	o.Stop = o.Stop || s.isStopped()
	converts := source != target && (o.CheckOnly || !f.hasOnlyDataOf(ctx, s, target.hash()))
	result := &Upgraded{Result: "ok", From: source.hash(), To: target.hash()}
	if o.Build.Project != nil {
		if err := f.versions().RequireMigrations(source.Schema, target.Schema); err != nil {
			return nil, err
		}
	}
	var landings []landing
	if converts {
		if err := f.requireFit(ctx, source, target, o.Stop); err != nil {
			return nil, errors.Join(err, f.doubtAboutData(s, target))
		} else if err := keepTables(s, source, target, o.Build.Project == nil); err != nil {
			return nil, err
		} else if err := f.requireKnownSettings(ctx, target); err != nil {
			return nil, err
		} else if landings, err = landingsBetween(source, target); err != nil {
			return nil, err
		}
	}
	if o.Build.Project != nil {
		o.noteWayBack(source.Schema, target.Schema)
		o.noteNewTables(source, target)
	}
	if !o.Build.Unchecked && converts {
		result.Checks, err = f.approve(ctx, source, target, o)
	} else if converts {
		err = o.requireOwnParts(source, target)
	}
	if err != nil {
		return nil, err
	}
	if o.CheckOnly {
		result.Message = "No violation was found in the change from the old design to the new. Nothing was changed."
		return result, nil
	}
	r := newRoller(f, source, target, o)
	r.landings = landings
	if converts {
		if err := f.supplyInitialStates(ctx, source, target, o.Options); err != nil {
			return nil, err
		} else if err := f.passShapesOn(source, target); err != nil {
			return nil, err
		} else if err := f.passPackingOn(source, target); err != nil {
			return nil, err
		}
	}
	if err := r.run(ctx); err != nil {
		return nil, err
	}
	result.Hosts = len(r.changed)
	result.Message = describeUpgrade(len(f.HostIDs()), result.Hosts, "restarted")
	if absent := f.absence(r.absent); absent != nil {
		result.Absent = absent.Machines
		result.Message = absent.Error() + ", and will take the design on returning. Every other host runs it."
	}
	return result, nil
}

// noteWayBack says so if a change cannot be reversed, whatever the data.
func (o Options) noteWayBack(source, target *schema.Schema) {
	if err := requireStorage(target, source); err != nil {
		reason, _, _ := strings.Cut(err.Error(), "\n")
		o.progress("note: this change cannot be reversed: on the way back, %s", reason)
	}
}

// isMixed reports whether the nodes that answered run more than one version.
func (s *Status) isMixed() bool {
	first := slices.IndexFunc(s.Nodes, func(n Node) bool { return n.Design != "" })
	return first >= 0 && slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.Design != "" && n.Design != s.Nodes[first].Design })
}

func describeUpgrade(hosts, changed int, how string) string {
	switch {
	case changed == 0:
		return "The cluster runs this design already."
	case hosts == 1:
		return "The host was " + how + ", and runs the design."
	case changed == 1:
		return fmt.Sprintf("All %d hosts run the design; one was %s for it.", hosts, how)
	}
	return fmt.Sprintf("All %d hosts run the design; %d were %s for it.", hosts, changed, how)
}

func (f *Folder) versions() versions.Folder { return versions.Folder{Cluster: f.Cluster} }

// changeAtOnce stops a cluster on this machine, and starts it with another design. If that cannot take the data, the old one starts again.
func (f *Folder) changeAtOnce(ctx context.Context, o Options) (*Upgraded, error) {
	o.Plan.Replicas = f.Replicas
	o.Build.Installed = f.DesignDir()
	built, err := compile(ctx, o) // while the cluster still serves
	if err != nil {
		return nil, err
	}
	unlock, err := f.lock()
	if err != nil {
		return nil, err
	}
	err = f.forgetFruitless(ctx)
	unlock()
	if err != nil {
		return nil, err
	}
	result := &Upgraded{Result: "ok", From: f.versions().Installed(), To: built.Schema.Hash, Hosts: len(f.HostIDs())}
	result.Checks, err = f.approveRestart(ctx, o, built)
	if err != nil {
		return nil, err
	}
	if from, _ := f.versions().UnderWay(); from == "" && result.From == result.To {
		result.Hosts = 0
	} else if err := f.downFor(ctx, o, built); err != nil {
		return nil, err
	}
	o.Build.Unchecked = true // it has just passed
	o.isApproved = true
	if _, err := Up(ctx, o); err != nil {
		o.Build.Project = nil
		if _, late := errors.AsType[*NotReady](err); !late {
			_, again := Up(ctx, o)
			err = errors.Join(err, again)
		}
		return nil, err
	}
	if from, _ := f.versions().UnderWay(); from != "" {
		return nil, errors.New("the cluster keeps its design, since a program that embeds one of its hosts still runs; stop that first")
	}
	result.Message = describeUpgrade(len(f.HostIDs()), result.Hosts, "stopped and started")
	return result, nil
}

// targetOf builds the design to go to. Without one, it is the version that the last upgrade set out from.
func (f *Folder) targetOf(ctx context.Context, o Options) (*version, error) {
	if o.Build.Project == nil {
		return f.reversalTarget(ctx, o)
	}
	return f.buildVersion(ctx, o)
}

func (f *Folder) buildVersion(ctx context.Context, o Options) (*version, error) {
	o.Plan.Replicas = f.Replicas
	o.Build.Installed = f.DesignDir()
	built, err := compile(ctx, o)
	if err != nil {
		return nil, err
	}
	return builtVersion(o, built)
}

func builtVersion(o Options, built *build.Result) (v *version, err error) {
	v = &version{Version: mixed.Version{
		Project: o.Build.Project, Lib: o.Build.Lib, Schema: built.Schema, Constants: built.Constants,
	}}
	v.binary, err = deploy.ReadOperatorsFile(built.Binary)
	if err != nil {
		return nil, err
	}
	v.design, err = operatorsDesign(o.Build, built)
	if err == nil && deploy.ActsForUser() {
		err = v.keepForUser(o.Dir)
	}
	return v, err
}

// sourceFor gives the version that hosts may run in place of the target. It is the target itself if there is none.
func (f *Folder) sourceFor(ctx context.Context, target *version) (*version, error) {
	hash := f.versions().Installed()
	switch from, to := f.versions().UnderWay(); {
	case from == "" && hash == target.hash():
		return target, nil
	case from == "":
	case target.hash() == to:
		hash = from
	case target.hash() == from || target.replaces == from:
		hash = to
	default:
		return nil, fmt.Errorf("an upgrade to another design is under way; finish it, or undo it with: instep upgrade --reverse --dir %s", f.Dir)
	}
	return f.storedVersion(ctx, hash)
}

// isRecent reports whether a node binary is of a release that locks its witness and tests what it undoes. Those can tell an initial state.
func isRecent(ctx context.Context, binary string) bool {
	return deploy.Program(ctx, binary, host.InitialCommand, "0").Run() == nil
}

// storedVersion reads a version that the folder has, installed or not.
func (f *Folder) storedVersion(ctx context.Context, hash string) (v *version, err error) {
	binary := f.VersionBinary(hash)
	dir := f.VersionDesign(hash)
	if !f.versions().Has(hash) && hash == f.versions().Installed() {
		binary = f.Binary()
		dir = f.DesignDir()
	}
	v = &version{}
	v.binary, err = os.ReadFile(binary)
	if err != nil {
		return nil, err
	}
	v.Project, err = project.Open(dir)
	if err != nil {
		return nil, err
	}
	v.readsLogs = versions.FormatOf(ctx, binary) >= f.versions().Format(ctx, "")
	v.undoesSafely = isRecent(ctx, binary)
	described, err := deploy.Program(ctx, binary, "schema").Output()
	v.early = err != nil || json.Unmarshal(described, &v.Schema) != nil
	if v.early {
		built, err := build.Source(ctx, build.Options{Project: v.Project, Unchecked: true})
		if err != nil {
			return nil, err
		}
		v.Schema = built.Schema
	}
	v.design, err = versions.ReadFiles(dir)
	return v, err
}

func (f *Folder) embeds() bool {
	return slices.ContainsFunc(f.Hosts, func(h deploy.Host) bool { return h.Embedded })
}

// requireFit refuses what can be seen to fail before any host is touched.
func (f *Folder) requireFit(ctx context.Context, source, target *version, stop bool) error {
	const embedded = "some hosts are embedded in other programs, which instep cannot replace"
	if err := f.keepMeaning(ctx, source, target, stop); err != nil {
		return err
	} else if f.embeds() && f.Local() {
		return &NeedsStop{Reason: embedded}
	} else if f.embeds() {
		return errors.New(embedded + "; stop every machine, and give each the design with instep plan. To go back, add a migration that undoes the last")
	} else if source.early || target.early {
		return &NeedsStop{Reason: "the cluster is of an earlier release, whose hosts cannot run beside this one's"}
	} else if schema.CouriersBetween(source.Schema, target.Schema).Moves() != nil && !stop {
		return &NeedsStop{Reason: "the largest integer id of the design's processes changes, and its mailboxes' packets depend on that"}
	} else if host := f.firstRemembered(f.HostIDs()); host >= 0 && !stop {
		return &NeedsStop{Reason: fmt.Sprintf(wouldBeRevived, host)}
	}
	if !stop {
		if err := cmp.Or(keepCommands(source, target), requireRoomForLevels(source.Schema, target.Schema)); err != nil {
			return err
		}
	}
	return requireStorage(source.Schema, target.Schema)
}

// keepMeaning refuses a change after which stored data or logged entries would mean something else, checked or not.
func (f *Folder) keepMeaning(ctx context.Context, source, target *version, stop bool) error {
	err := cmp.Or(f.requirePlaces(source, target), f.keepLayouts(ctx, source, target), keepFixLevel(source, target))
	if from, _ := f.versions().UnderWay(); err == nil && from == "" { // one that an earlier release began must have a way out
		err = cmp.Or(requireNewNames(source, target), f.keepPacking(ctx, source, target, stop))
	}
	return err
}

// requireStorage refuses a target that has no place for some of the source's data.
func requireStorage(source, target *schema.Schema) error {
	route, err := schema.RouteBetween(source, target)
	if err != nil {
		return err
	} else if err := route.RequireWhole(); err != nil {
		return err
	}
	for _, role := range source.Roles {
		for _, v := range role.Vars {
			if v.Durable && !target.Stores(v.Name) && !route.Drops(v.Name) {
				return fmt.Errorf("the design has no durable variable %s to hold its data, and no [[migration]] in instep.toml reads or drops it\n"+
					"    hint: to rename it, give a migration forward.NEW = \"old.%[1]s\"; to give its data up, drop = [\"%[1]s\"]; see docs/upgrading.md", v.Name)
			}
		}
	}
	return nil
}
