package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"instep/internal/engine/clients/port"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/placement"
	"instep/internal/engine/process/verdict"
	"instep/internal/model/project"
	"instep/runtime/declare"
)

// The roles that the tool gives a node, beside the design's own and the other values of admin.State.
const (
	RoleDown        = "down"             // nothing listens at its host's address, or a step that failed has stopped it
	RoleUnreachable = "unreachable"      // its host cannot be connected to, or gives a bad answer
	RoleHung        = string(admin.Hung) // its host is there, but its process, its loop or its disk is stuck
	RoleRunning     = "running"          // the design has no roles
	RoleDeposed     = "deposed"          // it believes that it leads, but there is a later term
	RoleLeader      = port.Leader
)

// Status is the state of a cluster, as its hosts report it.
type Status struct {
	Groups  int `json:"groups"`
	Serving int `json:"serving"` // groups
	// Restoring counts the groups that would serve, but for a restore that is loading them.
	Restoring int    `json:"restoring,omitempty"`
	Nodes     []Node `json:"nodes"` // by id
	// Down lists the groups that do not serve, and AtRisk those that have lost nodes, and serve with a bare majority.
	Down   []int `json:"down,omitempty"`
	AtRisk []int `json:"at_risk,omitempty"`
	// Machines is empty for a cluster on one.
	Machines []MachineState `json:"machines"`
	Outages  []Outage       `json:"outages,omitempty"`
	// Recordings has those of the hosts that answered.
	Recordings []Recording `json:"recordings"`
	// DepartedSecret says that the secret of a machine which has left still works. No folder can enrol meanwhile.
	DepartedSecret bool `json:"departed_secret,omitempty"`
	// Verdict is set by WithVerdict.
	Verdict *verdict.Summary `json:"verdict,omitempty"`
	// ListsAll has String list every node, however many there are.
	ListsAll bool `json:"-"`

	table   *placement.Table
	reports []*admin.Report // by host; nil for one that did not answer, or runs no steps
	waiting []*admin.Report // by host; nil unless it waits for other machines to take its design
	silent  []bool          // by host: it gave no answer, or is hung
	hung    []int           // the hosts in the role RoleHung
}

// Group is a copy of the states of a group's nodes, by index.
func (s *Status) Group(g int) (nodes []Node) {
	for _, n := range s.table.Group(g) {
		nodes = append(nodes, s.Nodes[n.ID])
	}
	return nodes
}

// isUp reports whether every group serves its clients, or a restore.
func (s *Status) isUp() bool { return s.Serving+s.Restoring == s.Groups }

// placed gives the report of a host that has settled on a version, which it runs or waits with. Otherwise it gives nil.
func (s *Status) placed(host int) *admin.Report { return cmp.Or(s.reports[host], s.waiting[host]) }

// isStopped reports whether some host waits in a full stop.
func (s *Status) isStopped() bool {
	return slices.ContainsFunc(s.waiting, func(r *admin.Report) bool { return r != nil })
}

// Recording is how many bytes a host has recorded, and how many of them the checker has passed.
type Recording struct {
	Host     int   `json:"host"`
	Recorded int64 `json:"recorded"`
	Checked  int64 `json:"checked"`
}

// Node is the state of one node.
type Node struct {
	ID      int    `json:"id"`
	Group   int    `json:"group"`
	Host    int    `json:"host"`
	Machine string `json:"machine,omitempty"`
	// Design is the hash of the version that its host runs.
	Design  string `json:"design,omitempty"`
	Pid     int    `json:"pid"` // 0 if it is down, or cannot be seen from this PID namespace
	Role    string `json:"role"`
	Serving bool   `json:"serving"`
	// Embedded says that a program of the user's runs it. Its group serves without it.
	Embedded bool `json:"embedded,omitempty"`
	Unsure   bool `json:"unsure"` // it does not trust its disk
	// Lag is how far its progress is behind the group's highest.
	// Hosts are asked at slightly different times, so under load it is rough.
	Lag      int64          `json:"lag"`
	Addr     string         `json:"addr"`
	HostAddr string         `json:"host_addr,omitempty"` // serves all the groups of its host
	Admin    string         `json:"admin"`
	DataDir  string         `json:"data_dir"`
	Vars     map[string]any `json:"vars,omitempty"`
	Problem  string         `json:"problem,omitempty"`

	up           bool
	draining     bool // its host is about to stop or restart
	failed       bool // a step has stopped it, and its host runs on
	outlived     bool // its host is back on a computer that it had left
	term, leader int64
	progress     int64
	leaderless   bool // its design names leaders, and it knows none
	saysServing  bool
	roleVar      string
}

// Up reports whether the node's host answered, and runs its steps.
func (n Node) Up() bool { return n.up }

// Well reports whether the node is up and stays so, trusts its disk, and knows its leader, as far as its design has those notions.
func (n Node) Well() bool {
	return n.Up() && !n.draining && !n.Unsure && !n.leaderless && n.Role != RoleDeposed
}

func countWell(group []Node) int {
	return len(slices.DeleteFunc(slices.Clone(group), func(n Node) bool { return !n.Well() }))
}

// take reads a running node's report, in which names says what its variables mean.
func (n *Node) take(r admin.NodeReport, names declare.Status) {
	n.up = true
	n.Role = cmp.Or(r.Status.Role, RoleRunning)
	n.Serving = r.Status.Serving
	n.Vars = r.Vars
	n.Unsure = r.Vars[names.Trusted] == false
	n.term = r.Status.Term
	n.leader = r.Status.Leader
	n.leaderless = r.Vars[names.Leader] != nil && n.leader == 0
	n.saysServing = r.Vars[names.Serving] != nil
	n.roleVar = names.Role
	number, _ := r.Vars[names.Progress].(json.Number)
	n.progress, _ = number.Int64() // 0 if the design has no such variable
}

// statusNames says what the status variables of the folder's design mean.
func (f *Folder) statusNames() declare.Status {
	var settings project.Settings
	_ = project.ReadTOML(filepath.Join(f.DesignDir(), project.FileName), &settings) // the usual names are then the best guess
	return settings.StatusNames()
}

// Status asks every host.
func (f *Folder) Status(ctx context.Context) *Status {
	s := &Status{table: &f.Table, Groups: f.Groups, Recordings: []Recording{}, reports: make([]*admin.Report, len(f.Hosts))}
	s.waiting = make([]*admin.Report, len(f.Hosts))
	s.silent = make([]bool, len(f.Hosts))
	hosts := make([]hostStatus, len(f.Hosts))
	admin.Each(f.HostIDs(), func(host int) error {
		hosts[host] = f.ask(ctx, host)
		s.reports[host] = hosts[host].report
		s.waiting[host] = hosts[host].waiting
		s.silent[host] = !hosts[host].answered
		return nil
	})
	for _, n := range f.Nodes {
		h := f.Hosts[n.Host]
		state := hosts[n.Host]
		s.Nodes = append(s.Nodes, Node{ID: n.ID, Group: n.Group, Host: h.ID, Machine: h.Machine, Embedded: h.Embedded,
			Pid: state.pid, Role: state.role, Problem: state.problem, Addr: n.Client, HostAddr: h.Client, Admin: h.Admin, DataDir: f.DataDir(h.ID)})
	}
	names, outlived := f.statusNames(), s.outlivedHosts()
	for host, report := range s.reports {
		if hosts[host].role == RoleHung {
			s.hung = append(s.hung, host)
		}
		if report == nil {
			continue
		}
		s.Recordings = append(s.Recordings, Recording{host, report.Recorded, report.Checked})
		for _, r := range report.Nodes {
			if r.ID >= 0 && r.ID < len(s.Nodes) && s.Nodes[r.ID].Host == host {
				n := &s.Nodes[r.ID]
				n.Design = report.Design
				n.draining = report.Draining
				n.Problem = report.Unlinked
				if n.outlived = outlived[host]; n.outlived {
					n.Problem = outlivedProblem
				}
				if r.Failure != "" {
					n.Role = RoleDown
					n.Problem = r.Failure
					n.failed = true
					continue
				}
				n.take(r, names)
			}
		}
	}
	for g := range s.Groups {
		group := s.Group(g)
		switch {
		case !compare(group) || stalled(group):
			s.Down = append(s.Down, g)
			s.noteOutage(group)
		case slices.ContainsFunc(group, func(n Node) bool { return n.Serving && n.Vars[declare.RestoringVar] == true }):
			s.Restoring++
		default:
			s.Serving++
			if well := countWell(group); well < len(group) && well <= len(group)/2+1 {
				s.AtRisk = append(s.AtRisk, g)
			}
		}
		for _, n := range group {
			s.Nodes[n.ID] = n
		}
	}
	for id, n := range s.Nodes {
		if n.Problem == outlivedProblem {
			s.Nodes[id].Problem += s.outlivedAdvice(n, f.GroupsOn(n.Host))
		}
	}
	s.Machines = s.machineStates()
	s.DepartedSecret = f.showsDepartedSecret(s)
	f.noteLastCopies(ctx, s)
	return s
}

// hostStatus is a host's report or, if it runs no steps, the role and the problem of all its nodes.
type hostStatus struct {
	pid             int
	report, waiting *admin.Report
	role, problem   string
	answered        bool
}

func (f *Folder) ask(ctx context.Context, host int) hostStatus {
	pid, here := machine.Holder(f.Dir, machine.HostLock(host))
	// Whoever listens at the address of a host that is down must not be sent the token.
	if !here && f.Local() && !f.runsElsewhere(host) {
		return hostStatus{role: RoleDown, problem: machine.StopReason(f.LastMessage(host))}
	}
	report, err := f.admin.Status(ctx, host)
	// A host knows its pid only in its own PID namespace, which for a host on this machine may not be ours.
	if err == nil && !here {
		pid = report.Pid
	}
	refused := errors.Is(err, syscall.ECONNREFUSED)
	switch {
	case refused && !f.Running(host):
		return hostStatus{role: RoleDown, problem: machine.StopReason(f.LastMessage(host))}
	case errors.Is(err, admin.ErrHung):
		return hostStatus{pid: pid, role: RoleHung, problem: err.Error()}
	case err != nil:
		return hostStatus{pid: pid, role: RoleUnreachable, problem: err.Error()}
	case report.State == admin.Waiting:
		return hostStatus{pid: pid, answered: true, role: string(report.State), problem: report.Problem, waiting: report}
	case report.State != "":
		return hostStatus{pid: pid, answered: report.State != admin.Hung, role: string(report.State), problem: report.Problem}
	}
	return hostStatus{pid: pid, answered: true, report: report, role: RoleDown}
}

// whereItsDataIs names the node's data folder. Only its own machine knows where the cluster's folder is there.
func (n Node) whereItsDataIs() string {
	if n.Machine == "" {
		return n.DataDir
	}
	return fmt.Sprintf("%s from the cluster's folder on %s", filepath.Base(n.DataDir), n.Machine)
}

// compare fills in what a group's nodes say about each other, and reports whether the group serves.
func compare(group []Node) (serves bool) {
	var progress, term int64
	for i, n := range group {
		if isLeftOut(n, group) {
			group[i].Problem = fmt.Sprintf("it missed a run of trust, and its group serves without it: stop host %d, empty its disk by deleting %s, and start it",
				n.Host, n.whereItsDataIs())
			continue
		}
		progress = max(progress, n.progress)
		if n.Role == RoleLeader {
			term = max(term, n.term)
		}
	}
	saysServing := false
	allUp := true
	for i := range group {
		n := &group[i]
		if n.Role == RoleLeader && n.term < term {
			n.Role = RoleDeposed
			n.Serving = false
		}
		if n.Up() {
			n.Lag = max(progress-n.progress, 0)
		}
		serves = serves || n.Serving
		saysServing = saysServing || n.saysServing
		allUp = allUp && (n.Up() || n.Embedded)
	}
	return serves || !saysServing && allUp
}

// stalled reports whether most of a group's nodes are out, and one of those is hung.
// A node with a hung disk still talks to its leader, which may then believe that it serves.
func stalled(group []Node) bool {
	out := 0
	for _, n := range group {
		if !n.Up() && !n.Embedded {
			out++
		}
	}
	return out > len(group)/2 && slices.ContainsFunc(group, func(n Node) bool { return !n.Up() && n.Role == RoleHung })
}
