package audit

import (
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// newsLimit is how soon every host learns of a dead node.
const newsLimit = 6 * time.Second

// text returns a node's reply to a command whose reply is one long string.
func text(n node, command string) string {
	c, err := dial(n)
	if err != nil {
		return err.Error()
	}
	defer c.close()
	_ = c.SetDeadline(time.Now().Add(patient))
	_, _ = io.WriteString(c, command+"\r\n")
	line, _ := c.in.ReadString('\n')
	size, err := strconv.Atoi(strings.TrimSpace(strings.TrimPrefix(line, "$")))
	if err != nil {
		return line
	}
	body := make([]byte, size)
	_, _ = io.ReadFull(c.in, body)
	return string(body)
}

// mustTell requires that `status` gives the nodes of these hosts these roles, and that it and every other node say which groups are down.
func (r *trial) mustTell(roleByHost map[int]string) {
	roles := map[int]string{}
	for _, n := range r.nodes {
		if role, ok := roleByHost[n.Host]; ok {
			roles[n.ID] = role
		}
	}
	r.mustTellOfNodes(roles)
}

func (r *trial) mustTellOfNodes(roles map[int]string) {
	dead := make([]int, r.groups)
	for id := range roles {
		dead[r.nodes[id].Group]++
	}
	failedSlots := 0
	for _, group := range r.slots {
		if dead[group] >= 3 {
			failedSlots++
		}
	}
	took := r.eventually(func() string {
		for _, n := range r.nodes {
			if roles[n.ID] == "" {
				if complaint := r.checkClusterCommands(n, roles, dead, failedSlots); complaint != "" {
					return fmt.Sprintf("%s: node %d: %s", r.name, n.ID, complaint)
				}
			}
		}
		return ""
	})
	if took > newsLimit {
		pickByLength(r.t.Logf, r.t.Errorf)("broken: every host learns of a dead node within a few seconds\n%s: %v", r.name, took)
	}
	r.eventually(func() string {
		for _, n := range r.status() {
			if want := roles[n.ID]; want != "" && n.Role != want || want == "" && slices.Contains([]string{"down", "hung", "unreachable"}, n.Role) {
				return fmt.Sprintf("%s: status calls node %d %s; the roles should be %v", r.name, n.ID, n.Role, roles)
			}
		}
		out, err := r.instep("status")
		exit, failed := errors.AsType[*exec.ExitError](err)
		if failed != (failedSlots > 0) || failed && exit.ExitCode() != 3 {
			return fmt.Sprintf("%s: with %d slots down, status ended with %v: %s", r.name, failedSlots, err, out)
		}
		return ""
	})
}

func (r *trial) checkClusterCommands(asked node, roles map[int]string, deadByGroup []int, failedSlots int) (complaint string) {
	state := "ok"
	if failedSlots == len(r.slots) {
		state = "fail"
	}
	info := text(asked, "CLUSTER INFO")
	if !strings.Contains(info, fmt.Sprintf("cluster_slots_fail:%d\r\n", failedSlots)) || !strings.Contains(info, "cluster_state:"+state) {
		return fmt.Sprintf("with %d slots down, CLUSTER INFO is %q", failedSlots, info)
	}
	nodes, listed := text(asked, "CLUSTER NODES"), 0
	for line := range strings.Lines(nodes) {
		fields := strings.Fields(line)
		if len(fields) < 3 {
			break
		}
		addr, _, _ := strings.Cut(fields[1], "@")
		n, _ := r.nodeAt(addr)
		flags := strings.Split(fields[2], ",")
		failed := slices.Contains(flags, "fail")
		if failed == (roles[n.ID] != "") && (failed || deadByGroup[n.Group] < 3 || !slices.Contains(flags, "master")) {
			listed++
		}
	}
	if listed != len(r.nodes) {
		return fmt.Sprintf("the dead nodes are %v, and CLUSTER NODES is\n%s", roles, nodes)
	}
	return ""
}

// `status`, CLUSTER INFO and CLUSTER NODES name dead and hung nodes, and groups without a majority, and then stop naming them.
func TestStatus(t *testing.T) {
	inLayouts(t, "node", func(t *testing.T, layout string) {
		r := newTrial(recipe{layout: layout, groups: 2, direct: true}.create(t))
		takeAway := func(n int) func(*trial) {
			return func(r *trial) {
				r.mustTell(nil)
				roles := map[int]string{}
				for i, h := range r.h[:n] {
					if i%2 == 0 {
						r.pause(h)
						roles[h] = "hung"
					} else {
						r.kill(h)
						roles[h] = "down"
					}
				}
				r.mustTell(roles)
			}
		}
		r.inflictAll([]fault{{"two are away", takeAway(2)}, {"three are away", takeAway(3)}}, pickByLength(1, 3))
		r.mustTell(nil)
		r.finish(passes, "--lost=-1")
	})
}
