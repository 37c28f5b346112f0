package main

import (
	"context"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strconv"

	"instep/bench/dragonboat"
	"instep/bench/etcdraft"
	"instep/bench/peer"
	"instep/internal/engine/process/tune"
)

// serveCmd runs one host of a hand-written store.
type serveCmd struct {
	Store     string `arg:"" enum:"etcd,dragonboat,map"`
	Dir       string `required:"" help:"The folder of the cluster file."`
	Host      int    `required:""`
	Procs     int    `help:"GOMAXPROCS, if not the number of cores."`
	GCPercent int    `name:"gc" default:"200" help:"GOGC."`
	Ballast   int    `default:"64" help:"MiB that are allocated and never touched, so that a small heap is not collected often."`
	Huge      bool   `default:"true" negatable:"" help:"Ask for huge pages, as instep does."`
	Profile   string `help:"A folder for CPU profiles."`
	peer.Tuning
	Etcd       etcdraft.Tuning   `embed:""`
	Dragonboat dragonboat.Tuning `embed:""`
}

func (c *serveCmd) Run(ctx context.Context) error {
	runtime.GOMAXPROCS(c.Procs)
	debug.SetGCPercent(c.GCPercent)
	defer runtime.KeepAlive(make([]byte, c.Ballast<<20))
	// The heap will grow into this much. Touching it now keeps page faults out of the measurements.
	for room, at := make([]byte, c.Ballast<<20*c.GCPercent/100), 0; at < len(room); at += os.Getpagesize() {
		room[at] = 1
	}
	runtime.GC()
	if c.Huge {
		tune.HugePages()
	}
	if c.Profile != "" {
		f, err := os.Create(filepath.Join(c.Profile, c.Store+"-"+strconv.Itoa(c.Host)+".pprof"))
		if err == nil {
			err = pprof.StartCPUProfile(f)
		}
		if err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	h, err := peer.NewHost(c.Dir, c.Host, c.Tuning)
	if err != nil {
		return err
	}
	var engine peer.Engine
	switch c.Store {
	case "etcd":
		engine, err = etcdraft.New(h, c.Etcd)
	case "dragonboat":
		engine, err = dragonboat.New(h, c.Dragonboat)
	default:
		engine = peer.NewUnreplicated(h)
	}
	if err != nil {
		return err
	}
	return h.Run(ctx, engine)
}
