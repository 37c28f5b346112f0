package cluster

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/versions"
)

// MakeMissedChanges gives a machine, whose folder this is, the version and the settings that the others got without it.
// It notes them last, so it may be interrupted at any point.
func (f *Folder) MakeMissedChanges(ctx context.Context, name string, timeout time.Duration, progress func(string, ...any)) error {
	unlock, err := f.lock()
	if err != nil {
		return err
	}
	defer unlock()
	// A command may give a key a later value while this sets an earlier one, so it asks again until nothing is new.
	for made := f.Wanted(); ; {
		s := f.Status(ctx)
		for host, isSilent := range s.silent {
			if isSilent && f.Hosts[host].Machine != name {
				f.admin.GiveUp(host)
			}
		}
		latest, err := f.exchangeWanted(ctx, deploy.Wanted{})
		if err != nil {
			return err
		}
		missed := latest.Since(made)
		maps.DeleteFunc(missed, func(key string, c deploy.Change) bool { return s.holderOf(key, c.Value) < 0 }) // edits have overruled it
		if len(missed) == 0 {
			return f.NoteWanted(made)
		} else if err := f.makeChanges(ctx, s, f.HostsOf(name), missed, timeout, progress); err != nil {
			return err
		}
		made.Merge(missed)
	}
}

// makeChanges makes some changes for the hosts of this folder. The version comes first, since only that may know a setting.
func (f *Folder) makeChanges(ctx context.Context, s *Status, own []int, missed deploy.Wanted, timeout time.Duration, progress func(string, ...any)) error {
	if change, isMissed := missed[deploy.DesignKey]; isMissed {
		if err := f.takeVersion(ctx, own, s.holderOf(deploy.DesignKey, change.Value), change.Value, timeout); err != nil {
			return err
		}
	}
	assignments := missed.Assignments()
	if len(assignments) == 0 {
		return nil
	}
	progress("setting %v", assignments)
	return f.takeSettings(ctx, own, assignments, timeout, progress)
}

// takeSettings is Set for the hosts of this folder.
func (f *Folder) takeSettings(ctx context.Context, own []int, assignments []string, timeout time.Duration, progress func(string, ...any)) error {
	if _, _, err := f.findLost(ctx, own, lostAfter); err != nil { // they may only just have been started
		return err
	}
	saved, failed := f.changeSettings(ctx, own, admin.SettingsChange{Assignments: assignments})
	if err := firstError(failed); err != nil {
		return err
	}
	return f.restartInRounds(ctx, slices.DeleteFunc(slices.Clone(own), func(h int) bool { return !saved[h].AreAhead }), timeout, progress)
}

// takeVersion upgrades the hosts of this folder to the version that a holder has installed.
func (f *Folder) takeVersion(ctx context.Context, own []int, holder int, hash string, timeout time.Duration) error {
	_, to := f.versions().UnderWay()
	isInOther := to != "" && to != hash
	if to != hash && f.versions().Installed() == hash {
		return nil
	} else if there, err := f.admin.Versions(ctx, holder); err != nil {
		return err
	} else if there.UnderWay && (isInOther || f.versions().Origin() == hash) {
		return errors.New("the machine takes part in an upgrade that is under way")
	} else if err := f.fetchVersion(ctx, holder, hash); err != nil {
		return err
	}
	if isInOther { // it died during that one, which has ended without it
		if err := f.upgradeAlone(ctx, own, to, timeout); err != nil {
			return err
		}
	}
	return f.upgradeAlone(ctx, own, hash, timeout)
}

// upgradeAlone takes the hosts of this folder to one of its versions. They need no turns, since no peer links to them.
func (f *Folder) upgradeAlone(ctx context.Context, own []int, hash string, timeout time.Duration) error {
	from, _ := f.versions().UnderWay()
	if err := f.beginAlone(ctx, cmp.Or(from, f.versions().Installed()), hash); err != nil {
		return err
	}
	for _, host := range own {
		if err := f.versions().Choose(versions.Choice{Host: host, Hash: hash}); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := firstError(admin.Each(own, func(host int) error { return f.restartAs(ctx, host, hash) })); err != nil {
		return err
	}
	return f.versions().Finish(hash)
}

// beginAlone begins a rolling upgrade between two of the folder's versions, in this folder only.
func (f *Folder) beginAlone(ctx context.Context, from, to string) error {
	source, noSource := f.storedVersion(ctx, from)
	target, noTarget := f.storedVersion(ctx, to)
	if err := errors.Join(noSource, noTarget); err != nil {
		return err
	} else if target.early || target.hash() != to {
		return fmt.Errorf("%s is not that version's program", f.VersionBinary(to))
	} else if err := errors.Join(requireStorage(source.Schema, target.Schema), f.versions().RequireMigrations(source.Schema, target.Schema)); err != nil {
		return err
	} else if _, err := f.store(source); err != nil {
		return err
	}
	return f.versions().Begin(versions.Upgrade{From: source.Schema, To: target.Schema, Rolling: true})
}

// restartAs returns once a host runs the version that has been chosen for it.
func (f *Folder) restartAs(ctx context.Context, host int, hash string) error {
	for {
		report, err := f.admin.Status(ctx, host)
		switch refusal := f.versions().Chosen(host).Refusal; {
		case refusal != "":
			return fmt.Errorf("host %d keeps its design, since the new one cannot take over its data: %s", host, refusal)
		case err != nil || report.Draining:
		case report.Design != hash:
			err = f.admin.Restart(ctx, host)
		case report.State == "":
			return nil
		}
		if ended := machine.Sleep(ctx, turnPause); ended != nil {
			return errors.Join(ended, err)
		}
	}
}

// fetchVersion stores a version and the checker of a host's machine.
func (f *Folder) fetchVersion(ctx context.Context, holder int, hash string) error {
	if f.versions().Has(hash) {
		return nil
	}
	files := mirror.FilesAt(ctx, f.admin, []int{holder})
	there := new(deploy.Cluster) // its paths are relative
	design, err := designAt(files, hash)
	read := func(name string) (content []byte) {
		if err == nil {
			content, err = fs.ReadFile(files, name)
		}
		return content
	}
	tool, binary := read(there.Tool()), read(there.VersionBinary(hash))
	if err != nil {
		return err
	} else if err := deploy.WriteFile(f.Tool(), tool, 0o700); err != nil {
		return err
	}
	return f.versions().Keep(hash, bytes.NewReader(binary), design)
}

// catchesUp reports whether a machine with a stored version makes the changes that it has missed. Those of release 0.4.0 do not.
func (f *Folder) catchesUp(ctx context.Context, v *version) bool {
	return exists(f.Tool()) && deploy.KnowsMoves(ctx, f.VersionBinary(v.hash()))
}
