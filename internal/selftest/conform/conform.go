// Package conform tests that the runtime and the model mean the same by a design.
//
// It draws a random design, whose generated code runs on real hosts and JSON ports in the
// simulator, with clients and faults. Each run must be a behaviour of the model that
// `instep check` explores, with its bounds lifted: every step of a node, every flush, every
// fault, and all that clients sent and got, is followed by that model's own step. When the
// nodes come to rest, the model must have no fair step left either.
//
// The package has no idea of its own of what a resource does, and does not read the recording.
package conform

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"strconv"

	"instep/internal/model/project"
	"instep/runtime/node"
)

// runs is the number of runs of each design. The first has no faults.
const runs = 3

// Outcome is what became of one design.
type Outcome struct {
	Seed uint64
	// Refusal is why the tool does not accept the design, if it does not.
	Refusal string
	// Disagreement describes a run that is no behaviour of the model, if there was one.
	Disagreement string
	// Undecided describes a run for which the search gave up, if there was one.
	Undecided string
	// Events counts the events that the model followed, by kind.
	Events map[string]int
}

// Folder is where a design's files are, under the folder of its batch.
func Folder(batch string, seed uint64) string {
	return filepath.Join(batch, strconv.FormatUint(seed, 10))
}

// Main is the program that a batch of compiled designs, by seed, is linked into. Its
// argument is the batch's folder. It prints each Outcome as a line of JSON.
func Main(compiled map[uint64]*node.Design) {
	for seed, d := range compiled {
		if err := json.NewEncoder(os.Stdout).Encode(judge(Draw(seed), Folder(os.Args[1], seed), d)); err != nil {
			log.Fatal(err)
		}
	}
}

func judge(design *Design, dir string, compiled *node.Design) Outcome {
	o := Outcome{Seed: design.Seed, Events: map[string]int{}}
	var m *model
	p, err := project.Open(dir)
	if err == nil {
		m, err = loadModel(design, p)
	}
	if err != nil {
		o.Refusal = err.Error()
		return o
	}
	for i := range uint64(runs) {
		trace, err := simulate(design, compiled, design.Seed*runs+i, i > 0 && !design.calm)
		if err == nil {
			err = follow(m, design, trace)
		}
		if _, refused := errors.AsType[modelFailure](err); refused {
			o.Refusal = err.Error()
			return o
		} else if errors.Is(err, errUndecided) {
			o.Undecided = fmt.Sprintf("run %d: %v", i, err)
			return o
		} else if err != nil {
			o.Disagreement = fmt.Sprintf("run %d: %v", i, err)
			return o
		}
		for _, e := range trace {
			o.Events[string(e.kind)]++
		}
	}
	return o
}
