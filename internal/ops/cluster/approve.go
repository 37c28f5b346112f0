package cluster

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"instep/internal/checker/explore"
	"instep/internal/checker/mixed"
	"instep/internal/checker/stamp"
	"instep/internal/compile/build"
	"instep/internal/engine/process/deploy"
)

// Unapproved is the error for a change of design that its check has not passed. Nothing has been changed.
type Unapproved struct {
	Reason string
	// Found is the violation. Without one, some part of the change was not judged.
	Found *explore.Result
	// StopPasses says that the change has passed as a full stop.
	StopPasses bool
}

func (e *Unapproved) Error() string { return e.Reason }

// approve requires that an upgrade passes its check. It also checks the way back, so that a reversal need not wait.
func (f *Folder) approve(ctx context.Context, source, target *version, o UpgradeOptions) ([]mixed.Run, error) {
	if err := approveCommands(source, target); err != nil {
		return nil, err
	}
	o.Search.Stop = o.Stop
	if pass, passed := f.recall(source, target, o.Options); passed {
		o.progress("this change has passed its check before")
		return pass.Runs, nil
	}
	runs, err := f.checkChange(ctx, source, target, o.Options)
	if refusal, refused := errors.AsType[*Unapproved](err); refused && !o.Stop && ctx.Err() == nil {
		o.Search.Stop = true
		_, err = f.checkChange(ctx, source, target, o.Options)
		refusal.StopPasses = err == nil
		if worse, refused := errors.AsType[*Unapproved](err); refused && worse.Found != nil {
			return nil, worse
		}
		return nil, refusal
	} else if err != nil {
		return nil, err
	}
	if o.Build.Project == nil || requireStorage(target.Schema, source.Schema) != nil {
		return runs, nil // it is a reversal, or has been said not to be reversible
	}
	o.progress("looking at the way back")
	_, err = f.checkChange(ctx, target, source, o.Options)
	if refusal, refused := errors.AsType[*Unapproved](err); refused && ctx.Err() == nil {
		o.progress("note: --reverse would be refused: %s", refusal.Reason)
		return runs, nil
	}
	return runs, err
}

// approveRestart requires that a build fits the cluster, and passes the check of a full stop, if the folder has other designs or their data.
func (f *Folder) approveRestart(ctx context.Context, o Options, built *build.Result) (runs []mixed.Run, err error) {
	others := slices.DeleteFunc(f.versionsInUse(), func(hash string) bool { return hash == built.Schema.Hash })
	if len(others) == 0 {
		return nil, nil
	}
	target, err := builtVersion(o, built)
	if err != nil {
		return nil, err
	}
	for _, hash := range others {
		source, err := f.storedVersion(ctx, hash)
		if err != nil && !o.Build.Unchecked {
			return nil, &Unapproved{Reason: "the cluster's design cannot be read, to judge the change: " + err.Error()}
		} else if err != nil {
			source = target // it must still fit the layout
		}
		if err := f.keepMeaning(ctx, source, target, true); err != nil {
			return nil, err
		}
		if o.isReversal && source.Schema.Level == target.Schema.Level { // or else the hosts refuse a level that is in use
			if err := keepTables(nil, source, target, true); err != nil {
				return nil, err
			}
		}
		if o.Build.Unchecked {
			if err := o.requireOwnParts(source, target); err != nil {
				return nil, err
			}
			continue
		}
		if err := requireStorage(source.Schema, target.Schema); err != nil {
			return nil, err
		}
		runs, err = f.approve(ctx, source, target, UpgradeOptions{Options: o, Stop: true})
		if err != nil {
			return nil, err
		}
	}
	return runs, nil
}

// versionsInUse gives the installed version, those of an upgrade that is under way, and those of the data that is here.
// A host that has not run since the last change still has data of the one before.
func (f *Folder) versionsInUse() (hashes []string) {
	from, to := f.versions().UnderWay()
	all := []string{f.versions().Installed(), from, to}
	for id := range f.Hosts {
		all = append(all, f.writtenBy(id))
	}
	for _, hash := range all {
		if hash != "" && !slices.Contains(hashes, hash) {
			hashes = append(hashes, hash)
		}
	}
	return hashes
}

// checkChange requires that the mixed model passes, or has passed.
func (f *Folder) checkChange(ctx context.Context, source, target *version, o Options) ([]mixed.Run, error) {
	how := "while old and new nodes run side by side"
	if o.Search.Stop {
		how = "with a full stop"
	}
	pass, passed := f.recall(source, target, o)
	if passed {
		return pass.Runs, nil
	}
	o.progress("checking the change %s", how)
	report, err := mixed.Check(ctx, source.Version, target.Version, o.Search)
	switch {
	case err != nil:
		return nil, err
	case report.Violation():
		run := report.Runs[len(report.Runs)-1]
		reason := fmt.Sprintf("the change is unsafe %s, as the model of %s shows", how, run.Config)
		if run.StandIns != "" {
			reason += "; for the change of constants, it has " + run.StandIns
		}
		return nil, &Unapproved{Reason: reason, Found: report.Result}
	case report.Verdict == explore.Incomplete:
		return nil, &Unapproved{Reason: fmt.Sprintf("the change was not judged %s:\n%s", how, report.Reason)}
	}
	pass.Runs = report.Runs
	passes := f.passes()
	text, _ := json.Marshal(append(passes[max(len(passes)-keptPasses, 0):], pass)) // its types cannot fail
	return report.Runs, deploy.WriteFile(filepath.Join(f.Dir, passFile), text, 0o600)
}

// passFile, in a cluster's folder, remembers the last mixed models that passed. So an upgrade that follows
// --check-only, one that was interrupted, and a reversal do not search again.
const (
	passFile   = "upgrade-pass.json"
	keptPasses = 32
)

// mixedPass is a pass of the mixed model of two versions.
type mixedPass struct {
	Subject string      `json:"subject"` // as passSubject gives it
	Effort  float64     `json:"effort"`
	Stop    bool        `json:"stop"`
	Runs    []mixed.Run `json:"runs"`
}

// recall gives the pass of a change, which lacks its runs if the change has not passed.
// A full stop is one of the ways in which hosts can change one by one, so a pass of those stands for it.
// A reversal takes a pass of any effort, unless one is asked for.
func (f *Folder) recall(source, target *version, o Options) (pass mixedPass, passed bool) {
	pass = mixedPass{Subject: passSubject(source, target), Effort: cmp.Or(o.Search.Effort, 1), Stop: o.Search.Stop}
	least := pass.Effort
	if o.Build.Project == nil {
		least = o.Search.Effort
	}
	for _, earlier := range f.passes() {
		if earlier.Subject == pass.Subject && earlier.Effort >= least && (pass.Stop || !earlier.Stop) {
			return earlier, true
		}
	}
	return pass, false
}

// passSubject digests all that the mixed model of an upgrade depends on.
func passSubject(source, target *version) string {
	text, _ := json.Marshal([]map[string][]byte{source.design, target.design}) // its types cannot fail
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(text, "%s %s %s", stamp.Tool(), source.hash(), target.hash())))
}

func (f *Folder) passes() (passes []mixedPass) {
	text, _ := os.ReadFile(filepath.Join(f.Dir, passFile)) // without it, the model is searched
	if json.Unmarshal(text, &passes) != nil {
		return nil
	}
	return passes
}
