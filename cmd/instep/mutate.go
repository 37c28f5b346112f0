package main

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"instep/internal/checker/mutate"
	"instep/internal/model/project"
)

type mutateCmd struct {
	modelFlags
	In       []string    `help:"Change only these definitions, macros or labels." placeholder:"NAME"`
	Lines    []lineRange `help:"Change only these lines, such as 40-90 or Commands.tla:12." placeholder:"RANGE"`
	Quick    bool        `help:"Run only the first seconds of each check. What they do not kill is undecided."`
	Accepted bool        `help:"Also try the mutants that mutants.toml accepts."`
	List     bool        `help:"List the mutants, and run nothing."`
	Workers  uint16      `help:"The number of threads. The default is one for each core." placeholder:"N"`
	limitFlags
}

// lineRange is some lines of a module or, without a file, of the root module.
type lineRange struct {
	file        string
	first, last int
}

var lineRangeForm = regexp.MustCompile(`^(?:(.+):)?(\d{1,9})(?:-(\d{1,9}))?$`)

func (r *lineRange) UnmarshalText(text []byte) error {
	parts := lineRangeForm.FindStringSubmatch(string(text))
	if parts == nil {
		return fmt.Errorf("expected lines such as 40-90 or Commands.tla:12, found %q", text)
	}
	r.file = parts[1]
	r.first, _ = strconv.Atoi(parts[2])
	r.last = r.first
	if parts[3] != "" {
		r.last, _ = strconv.Atoi(parts[3])
	}
	return nil
}

// chosen says whether --in or --lines picks a mutant.
func (c *mutateCmd) chosen(p *project.Project, m *mutate.Mutant) bool {
	return len(c.In)+len(c.Lines) == 0 || slices.Contains(c.In, m.In) || slices.ContainsFunc(c.Lines, func(r lineRange) bool {
		if r.file == "" {
			r.file = p.Module
		}
		return filepath.Base(r.file) == filepath.Base(m.File) && r.first <= m.Line && m.Line <= r.last
	})
}

// mutantList is the result of mutate --list.
type mutantList struct {
	Mutants []*mutate.Mutant `json:"mutants"`
}

func (l mutantList) String() string {
	var lines []string
	for _, m := range l.Mutants {
		lines = append(lines, mutate.Outcome{Mutant: m}.String())
	}
	return strings.Join(lines, "\n")
}

func (c *mutateCmd) Run(ctx context.Context, out *Output) error {
	p, checks, err := c.plan()
	if err != nil {
		return err
	}
	choose := func(m *mutate.Mutant) bool { return c.chosen(p, m) }
	if c.List {
		mutants, err := mutate.List(p, c.Lib)
		if err != nil {
			return err
		}
		return out.Result(mutantList{slices.DeleteFunc(mutants, func(m *mutate.Mutant) bool { return !choose(m) })})
	}
	r, err := mutate.Run(ctx, p, checks, mutate.Options{
		Limits: c.limits(), Lib: c.Lib, Workers: int(c.Workers), Choose: choose, Quick: c.Quick, Accepted: c.Accepted, Progress: out.say,
	})
	if unfit, ok := errors.AsType[*mutate.Unfit](err); ok {
		out.Progress("the design must pass its checks before it is mutated")
		return errors.Join(out.Result(unfit.Report), checkExit(unfit.Report))
	} else if err != nil {
		return err
	}
	if err := out.Result(r); err != nil {
		return err
	} else if len(r.Survivors) > 0 {
		return Violation
	} else if len(r.Undecided) > 0 {
		return Incomplete
	}
	return nil
}
