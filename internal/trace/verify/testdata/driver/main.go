// Command driver runs a test design in the simulator, and leaves a cluster folder.
//
//	driver DIR SCENARIO [BUG]
//	driver DIR SEED
//
// With a bug it runs twice from one seed, with the bug and without, and prints
// the node and the number of the first event at which the two runs differ.
// With a seed it has a keeper copy the logs, and takes its faults from its standard input.
package main

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"instep/designs/fence"
	"instep/designs/fifo"
	"instep/designs/lab"
	"instep/designs/relay"
	"instep/designs/zoo"
	"instep/internal/engine/clients/port"
	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/host"
	"instep/internal/engine/network/netio"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/sim"
	"instep/plant"
	"instep/runtime/node"
	"instep/runtime/wire"
)

// client sends a request on each tick, and opens a new connection after every third.
type client struct {
	net   netio.Net
	sent  int64
	queue []port.Request
	gone  []int64
}

var amount int64

// miscompiled has the lab as the generator writes it with each of its bugs. The test adds files that fill it.
var miscompiled = map[string]*node.Design{}

func (c *client) Requests() ([]port.Request, []int64) {
	queue, gone := c.queue, c.gone
	c.queue, c.gone = nil, nil
	return queue, gone
}

func (c *client) Tick(time.Duration, port.Status) {
	c.queue = append(c.queue, port.Request{Conn: 1 + c.sent/3, Seq: 1 + c.sent%3, Body: string(wire.AppendInt(nil, amount))})
	if c.sent++; c.sent%3 == 0 {
		c.gone = append(c.gone, c.sent/3)
	}
}

func (c *client) Reply(_, _ int64, _ []byte) {}
func (c *client) Shutdown()                  {}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func run(scenario string, armed bool) (*deploy.Cluster, *sim.Cluster) {
	design, options := lab.Design, host.Options{}
	plan := deploy.Plan{Groups: 1, Replicas: 3, Layout: deploy.HostLayout, Hosts: 3, Port: 10000}
	switch scenario {
	case "fifo", "fifo-cut", "fifo-upgrade", "fifo-upgrade-cut":
		design = fifo.Design
	case "fifo-long", "fifo-long-before":
		design, options.Retain = fifo.Design, 640<<10
	case "fence-before", "fence-brief":
		design = fence.Design
	case "zoo":
		design = zoo.Design
	case "paused-before", "paused-after", "rebooted-long":
		options.Retain = 4 << 20
	case "trimmed", "wipe-trimmed", "down-long", "apart-long", "long-boot":
		options.Retain = 640 << 10
	case "groups", "rot":
		plan.Groups = 4
	case "relay", "relay-long", "relay-before", "relay-fenced-before", "relay-wipe", "relay-power", "relay-rollback":
		design, plan.Groups, plan.Layout, plan.Hosts = relay.Design, 2, deploy.NodeLayout, 0
	}
	file, err := deploy.Place(plan)
	check(err)
	file.ID, file.Secret = "test-"+strings.Split(scenario, "-")[0], "secret"
	next, isUpgraded := *design, map[int]bool{}
	next.Schema = new(*design.Schema)
	next.Schema.Hash = "next"
	keepsReceipts := strings.Contains(scenario, "receipt")
	c := sim.NewWorld(1).NewCluster(file, func(cfg *host.Config) {
		cfg.Design, cfg.Options, cfg.Log = design, options, slog.New(slog.DiscardHandler)
		if scenario == "relay-long" && cfg.Host == file.Group(1)[0].Host {
			cfg.Retain = 320 << 10
		}
		if isUpgraded[cfg.Host] {
			cfg.Design = &next
		}
		if miscompiled[plant.Bug] != nil && armed && cfg.Host == plant.Victim {
			cfg.Design = miscompiled[plant.Bug]
			cfg.Design.Schema.Hash = design.Schema.Hash // or the hosts would refuse each other
		}
		if keepsReceipts {
			cfg.Receipt, err = wal.OpenReceipt(fmt.Sprint(os.Args[1], "/receipt", cfg.Host))
			check(err)
		}
		cfg.Frontend = func(deploy.Node, int) (port.Frontend, error) { return &client{net: cfg.Net}, nil }
	})
	plant.Due, plant.Armed, plant.Kept, plant.Events, amount = false, false, nil, nil, 1
	pass := func() { c.Run(200 * time.Millisecond) }
	restart := func(m *sim.Machine, end func()) {
		end()
		c.Run(20 * time.Millisecond)
		plant.Recovering = true
		m.Start()
		plant.Recovering = false
		pass()
	}
	overtake := func() {
		c.Cut(0, 2, true)
		c.Run(30 * time.Millisecond)
		c.Cut(0, 2, false)
		pass()
	}
	first, second, third := c.Machines[0], c.Machines[1], c.Machines[2]
	if scenario == "late" {
		first.Start()
		third.Start()
		pass()
		first.Kill()
		third.Kill()
		return file, c
	}
	c.StartAll()
	if scenario == "empty" {
		c.StopAll()
		return file, c
	}
	pass()
	switch scenario {
	case "fifo", "zoo", "fence-before":
	case "relay":
		restart(first, first.Kill)
	case "relay-long":
		c.Run(22 * time.Second)
	case "relay-fenced-before":
		// The machine that "relay-wipe" replaces runs on, and the others refuse it.
		pass()
		for other := range c.Machines {
			c.Cut(file.Group(1)[0].Host, other, true)
			c.Cut(other, file.Group(1)[0].Host, true)
		}
		c.Run(time.Second)
	case "relay-before", "relay-wipe", "relay-power", "relay-rollback":
		sender := c.Machines[file.Group(1)[0].Host]
		old := sender.Disk.Copy()
		pass()
		if end := map[string]func(){
			"relay-wipe":     func() { sender.Kill(); sender.Disk.Restore(nil) },
			"relay-rollback": func() { sender.Kill(); sender.Disk.Restore(old) },
			"relay-power":    sender.PowerCut,
		}[scenario]; end != nil {
			restart(sender, end)
		}
	case "fence-brief":
		restart(third, func() { third.PowerCut(); c.Run(700 * time.Millisecond) })
	case "fifo-cut":
		overtake()
	case "fifo-upgrade", "fifo-upgrade-cut":
		for id, m := range c.Machines {
			m.Stop()
			isUpgraded[id] = true
			pass()
		}
		for _, m := range []*sim.Machine{third, second, first} {
			m.Start()
			pass()
		}
		if scenario == "fifo-upgrade-cut" {
			overtake()
		}
	case "fifo-long", "fifo-long-before":
		if c.Run(12 * time.Second); scenario == "fifo-long" {
			pass()
		}
	case "upgrade":
		for id, m := range c.Machines {
			isUpgraded[id] = true
			restart(m, m.Stop)
		}
	case "upgrade-stalled":
		first.Kill()
		for id, m := range []*sim.Machine{second, third} {
			isUpgraded[id+1] = true
			restart(m, m.Stop)
		}
		c.Run(4 * time.Second)
	case "reboots":
		for _, m := range c.Machines[:2] {
			restart(m, func() { m.Stop(); m.PowerCut() })
		}
	case "wipes":
		for _, m := range c.Machines[:2] {
			restart(m, func() { m.Kill(); m.Disk.Restore(nil) })
		}
	case "long":
		c.Run(4 * time.Second)
	case "down-long":
		second.Kill()
		c.Run(30 * time.Second)
	case "apart", "apart-long":
		c.Cut(1, 0, true)
		c.Cut(1, 2, true)
		c.Run(map[string]time.Duration{"apart": 2 * time.Second, "apart-long": 30 * time.Second}[scenario])
	case "rot":
		// The logs' clocks get ahead of the time of day, at which a restarted host begins.
		for _, percent := range []int{1000, 100} {
			for _, m := range c.Machines {
				m.Skew(percent)
			}
			pass()
		}
		restart(second, func() { second.Kill(); rotFrames(second.Disk) })
	case "power-down":
		second.PowerCut()
		c.Run(2 * time.Second)
	case "power-brief":
		restart(second, func() { second.PowerCut(); c.Run(700 * time.Millisecond) })
	case "unheard-before", "unheard-brief", "unheard-long":
		// No node reads from the tail that the power cut takes.
		c.Cut(1, 0, true)
		c.Cut(1, 2, true)
		pass()
		if away, ok := map[string]time.Duration{"unheard-brief": 700 * time.Millisecond, "unheard-long": 3 * time.Second}[scenario]; ok {
			restart(second, func() { second.PowerCut(); c.Run(away) })
		}
	case "power-long", "power-all":
		for _, m := range c.Machines {
			if m == second || scenario == "power-all" {
				m.PowerCut()
			}
		}
		c.Run(3 * time.Second)
		c.StartAll()
		pass()
	case "power-receipt-copied", "power-receipt-copied-all", "power-receipt-kept-all":
		// A power cut and a copy of the whole folder leave the same bytes. But the copy's receipt is a new file.
		time.Sleep(20 * time.Millisecond) // a file's birth is coarse
		for id, m := range c.Machines {
			if m != second && !strings.HasSuffix(scenario, "all") {
				continue
			}
			m.PowerCut()
			if path := fmt.Sprint(os.Args[1], "/receipt", id); strings.Contains(scenario, "copied") {
				content, err := os.ReadFile(path)
				check(errors.Join(err, os.Remove(path), os.WriteFile(path, content, 0o600)))
			}
		}
		c.Run(20 * time.Millisecond)
		c.StartAll()
		pass()
	case "power":
		restart(second, second.PowerCut)
	case "wipe":
		restart(second, func() { second.Kill(); second.Disk.Restore(nil) })
	case "wipe-receipt-stale":
		// A release that keeps no receipt runs on the new disk, and then this one again.
		keepsReceipts = false
		restart(second, func() { second.Kill(); second.Disk.Restore(nil) })
		keepsReceipts = true
		restart(second, second.Stop)
	case "rollback-receipt-stale", "rollback-receipt-before":
		// The same with an old disk, and a long stop between the two releases.
		old := second.Disk.CopyFlushed()
		if pass(); scenario == "rollback-receipt-stale" {
			keepsReceipts = false
			restart(second, func() { second.PowerCut(); second.Disk.Restore(old) })
			keepsReceipts = true
			restart(second, func() { second.Stop(); c.Run(3 * time.Second) })
		}
	case "wipe-long":
		restart(second, func() { second.Kill(); second.Disk.Restore(nil) })
		c.Run(4 * time.Second)
	case "wipe-fenced-before":
		// The machine that "wipe-long" replaces runs on, and the others refuse it.
		for _, other := range []int{0, 2} {
			c.Cut(1, other, true)
			c.Cut(other, 1, true)
		}
		c.Run(3 * time.Second)
	case "wipe-trimmed":
		restart(second, func() { second.Kill(); second.Disk.Restore(nil) })
		c.Run(50 * time.Second)
	case "wipe-killed", "wipe-undone":
		second.Kill()
		old := second.Disk.Copy()
		restart(second, func() { second.Disk.Restore(nil) })
		restart(first, first.Kill)
		if scenario == "wipe-undone" {
			restart(second, func() { second.Kill(); second.Disk.Restore(old) })
		}
	case "away-0", "away-1", "away-2", "away-back":
		second.Stop()
		old := second.Disk.Copy()
		for _, disk := range []map[string][]byte{nil, nil, old}[:map[string]int{"away-1": 1, "away-2": 2, "away-back": 3}[scenario]] {
			second.Disk.Restore(disk)
			restart(second, func() {})
			second.Stop()
		}
	case "rollback":
		old := second.Disk.Copy()
		pass()
		restart(second, func() { second.Kill(); second.Disk.Restore(old) })
	case "wipe-alone", "rollback-alone", "rollback-alone-rebooted", "rollback-rebooted", "rollback-alone-receipt-rebooted":
		// The host serves its clients for a while that no disk will show. If it is alone, no node hears from it.
		c.Cut(1, 0, strings.Contains(scenario, "alone"))
		c.Cut(1, 2, strings.Contains(scenario, "alone"))
		var old map[string][]byte
		if scenario != "wipe-alone" {
			pass()
			old = second.Disk.CopyFlushed()
		}
		pass()
		end := second.Kill
		if scenario == "wipe-alone" || strings.HasSuffix(scenario, "rebooted") {
			end = second.PowerCut
		}
		restart(second, func() { end(); second.Disk.Restore(old) })
	case "wipe-alone-before":
		c.Cut(1, 0, true)
		c.Cut(1, 2, true)
		pass()
	case "rollback-before":
		pass()
	case "wipe-before", "wipe-receipt-before", "power-before", "power-receipt-before":
	case "deep-before", "deep":
		// The log has several segments when the disk goes back to an old one.
		restart(second, second.Stop)
		restart(second, second.Stop)
		old := second.Disk.Copy()
		if pass(); scenario == "deep" {
			restart(second, func() { second.Kill(); second.Disk.Restore(old) })
		}
	case "fork-before", "fork-after":
		old := second.Disk.Copy()
		if c.Run(2 * time.Second); scenario == "fork-after" {
			restart(second, func() { second.Kill(); second.Disk.Restore(old) })
			restart(second, second.Kill)
		}
	case "overflow":
		// Each node fails on the next request, which has changed nothing when it starts again.
		amount = 1<<63 - 1
		pass()
		amount = 1
		c.Err = nil
		restart(first, first.Kill)
		restart(second, second.Stop)
	case "paused-before", "paused-after":
		second.Pause(true)
		c.Run(50 * time.Second)
		if scenario == "paused-after" {
			second.Pause(false)
			pass()
		}
	case "rebooted-long":
		for _, m := range slices.Concat(c.Machines, c.Machines) {
			restart(m, func() { m.Stop(); m.PowerCut() })
		}
		c.Run(150 * time.Second)
	case "long-boot":
		// The second of three boots has a checkpoint, and goes on after it.
		restart(second, func() { second.Stop(); second.PowerCut() })
		c.Run(23 * time.Second)
		restart(second, second.Kill)
	case "long-killed":
		for _, m := range c.Machines {
			restart(m, m.Stop)
		}
		c.Run(45 * time.Second)
	case "trimmed":
		c.Run(50 * time.Second)
	default:
		restart(first, first.Kill)
		restart(second, second.Stop)
		if scenario == "restarts-each" { // so that the victim's log has a segment to be trimmed
			restart(third, third.Stop)
		}
		plant.Due, plant.Armed = true, armed
		pass()
		restart(third, third.Kill)
		if strings.HasSuffix(plant.Bug, "wrapping add") {
			amount = 1<<63 - 1
			pass()
		}
	}
	if strings.HasSuffix(scenario, "killed") || strings.HasSuffix(scenario, "-before") && scenario != "fork-before" {
		for _, m := range c.Machines {
			m.Kill()
		}
	}
	if c.StopAll(); plant.Bug == "" {
		check(c.Err)
	}
	return file, c
}

// rotFrames damages every third block of the last segment, but none of their chunks, and not the first or last blocks.
func rotFrames(d *sim.Disk) {
	folder, err := record.List(d)
	check(err)
	s := folder.Segments[len(folder.Segments)-1]
	var kinds []int64
	in := folder.Read(s.Start.Position)
	for in.Next() {
		if in.Kind == record.KindEvents {
			kinds = append(kinds, in.Start-s.Start.Position+13) // the byte after the frame
		}
	}
	in.Close()
	for i := 30; i < len(kinds)-30; i += 3 {
		d.Rot(record.SegmentName(s.Number), kinds[i])
	}
}

func main() {
	dir, scenario := os.Args[1], os.Args[2]
	if seed, err := strconv.ParseUint(scenario, 10, 64); err == nil {
		stream(dir, seed)
		return
	}
	var clean []plant.Event
	if len(os.Args) > 3 {
		plant.Bug = os.Args[3]
		run(scenario, false)
		clean = plant.Events
	}
	file, c := run(scenario, true)
	counts := map[int]int{}
	for i, e := range plant.Events {
		if counts[e.Node]++; clean != nil && (i == len(clean) || e != clean[i]) {
			fmt.Println(e.Node, counts[e.Node])
			break
		}
	}
	file.Dir = dir
	check(file.Save())
	for id, m := range c.Machines {
		check(os.MkdirAll(file.DataDir(id), 0o700))
		for name, data := range m.Disk.CopyFlushed() {
			check(os.WriteFile(filepath.Join(file.DataDir(id), name), data, 0o600))
		}
		check(os.WriteFile(file.DataDir(id)+".witness", m.Disk.Witness(), 0o600))
	}
}
