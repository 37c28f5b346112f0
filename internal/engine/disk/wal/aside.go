package wal

import (
	"fmt"
	"io/fs"
	"strings"

	"instep/internal/engine/disk/record"
)

const (
	asidePrefix = "damaged-"
	// keptIncidents is how many incidents' damaged files are kept.
	keptIncidents = 3
)

// incident keeps the damaged files that one recovery or one scrub found, as evidence.
type incident struct {
	*Config
	message string
	prefix  string // of the files' new names, once there is one
}

// move sets files aside.
func (in *incident) move(names ...string) error {
	for _, name := range names {
		to, err := in.report(name)
		if err != nil {
			return err
		}
		if err := in.Disk.Rename(name, to); err != nil {
			return err
		}
	}
	return nil
}

// copy sets a copy of a segment aside, if the disk has room for it.
func (in *incident) copy(number int) error {
	name := record.SegmentName(number)
	data, err := record.ReadFile(in.Disk, name)
	if err != nil {
		return err
	}
	to, err := in.report(name)
	if err != nil {
		return err
	}
	if err := writeFile(in.Disk, to, data); !isFull(err) {
		return err
	}
	return nil
}

// report logs a damaged file, and gives the name to keep it under.
func (in *incident) report(name string) (string, error) {
	if in.prefix == "" {
		if err := in.begin(); err != nil {
			return "", err
		}
	}
	in.Logger.Warn(in.message, "file", name, "kept_as", in.prefix+name)
	return in.prefix + name, nil
}

// begin numbers the incident, and removes the files of old ones.
func (in *incident) begin() error {
	old, err := fs.Glob(in.Disk, asidePrefix+"*")
	if err != nil {
		return err
	}
	numbers := make([]int, len(old))
	own := 1
	for i, name := range old {
		if _, err := fmt.Sscanf(strings.TrimPrefix(name, asidePrefix), "%d-", &numbers[i]); err == nil {
			own = max(own, numbers[i]+1)
		}
	}
	for i, name := range old {
		if numbers[i] > 0 && numbers[i] <= own-keptIncidents {
			if err := remove(in.Disk, name); err != nil {
				return err
			}
		}
	}
	in.prefix = fmt.Sprintf("%s%d-", asidePrefix, own)
	return nil
}
