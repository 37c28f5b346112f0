package deploy

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Settings is what an operator may change in a cluster that exists. Each machine has them in its own cluster file.
// A field is an int64, a bool or a string, whose zero value is the default.
type Settings struct {
	// RetainMiB is how much recording each host keeps, if not the default.
	RetainMiB int64 `toml:"retain_mib,omitempty"`
	// MemoryMiB is each host's memory budget, if that is less than its share of its real limits.
	MemoryMiB int64 `toml:"memory_mib,omitempty"`
	// DiskMiB is each host's disk budget, if that is less than its share of the free space.
	DiskMiB int64 `toml:"disk_mib,omitempty"`
	// StrictWrites refuses a write that has no id, unless its connection has said that it never resends.
	StrictWrites bool `toml:"strict_writes,omitempty"`
	// StrictLibraries does so only for a connection that names a library which may resend. It has no key of its own: see Strictness.
	StrictLibraries bool `toml:"strict_libraries,omitempty" json:",omitempty"`
	// OldDisks is how many of a group's disks may have gone back unnoticed at once, if not a minority.
	OldDisks Count `toml:"old_disks,omitempty"`
	// PreferZone is the zone in which leaders should be.
	PreferZone string `toml:"prefer_zone,omitempty"`
	// RepairAfter is how long a machine is silent before its nodes are rebuilt elsewhere. See RepairDelay.
	RepairAfter string `toml:"repair_after,omitempty"`
	// NoCheck says that no checker runs with the cluster, and NoCopy that logs are not copied to other hosts.
	NoCheck bool `toml:"no_check,omitempty"`
	NoCopy  bool `toml:"no_copy,omitempty"`
	// EagerCopies sends events to both keepers ahead of their messages, so that a host and its checker may be lost in
	// the same second without a gap. It is off since it doubles checking's packets. See journal/lazy-standby.md.
	EagerCopies bool `toml:"eager_copies,omitempty"`
}

// Count is a whole number whose default is not 0. It is empty if it is not set.
type Count string

// UnmarshalText lets a file give it as a number.
func (c *Count) UnmarshalText(text []byte) error {
	*c = Count(text)
	return nil
}

// Value reports false unless a number is set.
func (c Count) Value() (int64, bool) {
	n, err := strconv.ParseUint(string(c), 10, 16)
	return int64(n), err == nil
}

// HasChecker reports whether the machines run checkers, which also keep the copies of logs.
func (s Settings) HasChecker() bool { return !s.NoCheck || !s.NoCopy }

// RepairDelay is RepairAfter or its default. It is 0 for never, and negative if RepairAfter is no duration.
func (s Settings) RepairDelay() time.Duration {
	delay, err := time.ParseDuration(cmp.Or(s.RepairAfter, "5m"))
	if err != nil {
		return -1
	}
	return delay
}

// NeedRestart reports whether a process that started with other settings must start again to follow these.
func (s Settings) NeedRestart(started Settings) bool {
	s.StrictWrites, s.StrictLibraries, s.RepairAfter = started.StrictWrites, started.StrictLibraries, started.RepairAfter
	return s != started
}

// strictKey has three values. The file keeps them in two fields, since release 0.5.0 reads a boolean under this name.
const strictKey = "strict_writes"

// Strictness is the value of strict_writes: true, libraries or false.
func (s Settings) Strictness() string {
	if s.StrictLibraries && !s.StrictWrites {
		return "libraries"
	}
	return strconv.FormatBool(s.StrictWrites)
}

// SetStrictness takes such a value.
func (s *Settings) SetStrictness(value string) error {
	if s.StrictWrites, s.StrictLibraries = value == "true", value == "libraries"; s.Strictness() != value {
		return fmt.Errorf("%s is true, libraries or false, not %q", strictKey, value)
	}
	return nil
}

// fields yields each setting with its key.
func (s *Settings) fields(yield func(string, reflect.Value) bool) {
	for field, value := range reflect.ValueOf(s).Elem().Fields() {
		if key, _, _ := strings.Cut(field.Tag.Get("toml"), ","); field.Name != "StrictLibraries" && !yield(key, value) {
			return
		}
	}
}

// Assign carries out assignments of the form KEY=VALUE. After an error, s must not be used.
func (s *Settings) Assign(assignments ...string) error {
	for _, assignment := range assignments {
		if err := s.assign(assignment); err != nil {
			return err
		}
	}
	return s.validate()
}

func (s *Settings) assign(assignment string) error {
	var keys []string
	for key, value := range s.fields {
		keys = append(keys, key)
		text, isMeant := strings.CutPrefix(assignment, key+"=")
		if !isMeant {
			continue
		}
		switch number, err := strconv.ParseInt(text, 10, 64); {
		case key == strictKey:
			return s.SetStrictness(text)
		case value.Kind() == reflect.String:
			value.SetString(text)
		case value.CanInt() && err == nil:
			value.SetInt(number)
		case value.CanInt():
			return fmt.Errorf("%s is a whole number, not %q", key, text)
		case text == "true" || text == "false":
			value.SetBool(text == "true")
		default:
			return fmt.Errorf("%s is true or false, not %q", key, text)
		}
		return nil
	}
	return fmt.Errorf("%q is not KEY=VALUE with one of the keys %s", assignment, strings.Join(keys, ", "))
}

// Since gives the assignments that turn other settings into these.
func (s Settings) Since(other Settings) (assignments []string) {
	theirs := maps.Collect(other.fields)
	for key, value := range s.fields {
		if key == strictKey && s.Strictness() != other.Strictness() {
			assignments = append(assignments, key+"="+s.Strictness())
		} else if !value.Equal(theirs[key]) {
			assignments = append(assignments, fmt.Sprintf("%s=%v", key, value))
		}
	}
	return assignments
}

// SettingsCommand is the command of a node program that succeeds if it knows the assignments which follow.
const SettingsCommand = "settings"

// UnknownTo gives the assignments that would keep a node program from reading the cluster file, or "".
func (s Settings) UnknownTo(ctx context.Context, program string) string {
	// Release 0.4.0 has these, and lacks the command.
	later := s.Since(Settings{RetainMiB: s.RetainMiB, MemoryMiB: s.MemoryMiB, DiskMiB: s.DiskMiB, NoCheck: s.NoCheck, NoCopy: s.NoCopy})
	if len(later) == 0 || Program(ctx, program, append([]string{SettingsCommand}, later...)...).Run() == nil {
		return ""
	}
	return strings.Join(later, " ")
}

func (s Settings) validate() error {
	switch {
	case s.RepairDelay() < 0:
		return fmt.Errorf(`repair_after is a time such as "5m", or "0s" for never, not %q`, s.RepairAfter)
	case s.RetainMiB < 0 || s.RetainMiB > 1<<40:
		return fmt.Errorf("a host cannot keep %d MiB of recording", s.RetainMiB)
	case s.DiskMiB != 0 && (s.DiskMiB < MinDiskMiB || s.DiskMiB > 1<<40):
		return fmt.Errorf("a host cannot have a disk budget of %d MiB; the least is %d", s.DiskMiB, MinDiskMiB)
	case s.MemoryMiB != 0 && (s.MemoryMiB < MinMemoryMiB || s.MemoryMiB > 1<<40):
		return fmt.Errorf("a host cannot have a memory budget of %d MiB; the least is %d", s.MemoryMiB, MinMemoryMiB)
	}
	return nil
}

// MostOldDisks is the highest value of OldDisks, and its default.
func (c *Cluster) MostOldDisks() int64 { return int64(c.Replicas-1) / 2 }

// OldDisksOf is how many old disks a value of OldDisks allows for.
func (c *Cluster) OldDisksOf(setting Count) int64 {
	if count, isSet := setting.Value(); isSet {
		return count
	}
	return c.MostOldDisks()
}

// Admits refuses settings that do not fit the cluster.
func (c *Cluster) Admits(s Settings) error {
	if s.PreferZone != "" && !slices.ContainsFunc(c.Hosts, func(h Host) bool { return h.Zone == s.PreferZone }) {
		return fmt.Errorf("prefer_zone is %q, and no machine is in that zone", s.PreferZone)
	}
	if count, isSet := s.OldDisks.Value(); s.OldDisks != "" && (!isSet || count > c.MostOldDisks()) {
		return fmt.Errorf("old_disks is from 0 to %d with %d replicas, not %q", c.MostOldDisks(), c.Replicas, s.OldDisks)
	}
	return s.validate()
}
