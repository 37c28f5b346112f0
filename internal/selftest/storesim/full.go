package storesim

import (
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"instep/internal/engine/process/deploy"
	"instep/runtime/node"
)

// fillMemory fails unless a full group gives keys their first expiry only while it has a reserve of memory.
func (s Store) fillMemory(seed uint64) (string, error) {
	r, err := s.startSteady(seed, deploy.HostLayout, 1, 2*ms)
	if err != nil {
		return "", err
	}
	r.Run(time.Second) // the level rises
	c := r.callLeader(0)
	for _, step := range []struct {
		pressure      node.Pressure
		command, want string
	}{
		{node.MemoryAmple, "MSET {k}a 1 {k}b 1", "+OK"},
		{node.MemoryFull, "EXPIRE {k}a 600", ":1"},
		{node.MemorySpent, "EXPIRE {k}b 600", "-OOM"},
		{node.MemorySpent, "GETEX {k}b EX 600", "-OOM"},
		{node.MemorySpent, "EXPIRE {k}a 60", ":1"},
		{node.MemorySpent, "TTL {k}b", ":-1"},
	} {
		for _, m := range r.Machines {
			m.Press(step.pressure)
		}
		r.Run(300 * ms)
		if got := c.await(strings.Fields(step.command)...); !strings.HasPrefix(got, step.want) {
			err = errors.Join(err, fmt.Errorf("while memory is %v, %s gets %q", step.pressure, step.command, got))
		}
	}
	return "each reply was right\n", cmp.Or(r.Err, err)
}
