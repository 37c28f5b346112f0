package main

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"

	"instep/internal/engine/process/deploy"
)

// kitFile is the name of a kit's manifest.
const kitFile = "kit.json"

// kitCmd makes a kit: a folder with all that separate machines need, so that they build and fetch nothing.
type kitCmd struct {
	Out     string   `arg:"" type:"path" help:"The folder to make."`
	Servers []string `required:"" placeholder:"ADDRESS" help:"The machines that serve."`
	Loads   []string `required:"" placeholder:"ADDRESS" help:"The machines that make the load."`
	Groups  int      `help:"The number of groups (default: 3 for each server)."`
	Try     []string `sep:"none" placeholder:"SYSTEM" help:"Run this in place of the usual systems, such as 'instep hosts=2 --no-check'. It can be repeated."`
	Port    int      `default:"9000" help:"The first port on each machine. Each system takes a few for each of a machine's nodes."`
	sources `embed:""`
}

// kit is a kit's manifest. System i has its cluster folder in the kit's folder i.
type kit struct {
	Servers, Loads []string
	Groups         int
	Port           int      // on which the first load machine holds the meeting
	Systems        []string // as parseSystem reads them
	Programs       []string // for each system, its server's file in the kit; instep's is in its cluster folder
}

// kitSystems are the usual systems. Which number of hosts is best for a peer depends on the nodes that a machine has.
var kitSystems = []string{
	"instep", "instep --no-check --no-copy",
	"fixed hosts=1 --no-keep-slot --gap --ride", "fixed hosts=2 --no-keep-slot --gap --ride",
	"live hosts=1 --no-keep-slot --gap --ride", "live hosts=2 --no-keep-slot --gap --ride",
}

func (k *kit) machines() int { return len(k.Servers) + len(k.Loads) }

func machineName(index int) string { return "m" + strconv.Itoa(index) }

func (c *kitCmd) Run() (err error) {
	k := kit{Servers: c.Servers, Loads: c.Loads, Groups: cmp.Or(c.Groups, 3*len(c.Servers)), Port: c.Port,
		Systems: c.Try}
	if len(k.Systems) == 0 {
		k.Systems = kitSystems
	}
	run := &runCmd{setup: setup{sources: c.sources}}
	trials, err := k.trials(run)
	if err != nil {
		return err
	}
	if run.scratch, err = os.MkdirTemp("", "instep-bench-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(run.scratch)) }()
	if err := cmp.Or(run.build(trials, run.scratch), os.MkdirAll(filepath.Dir(c.Out), 0o755)); err != nil {
		return err
	}
	if err := os.Mkdir(c.Out, 0o755); err != nil {
		return err
	}
	self, err := os.Executable()
	if err := cmp.Or(err, copyProgram(self, filepath.Join(c.Out, "bench"))); err != nil {
		return err
	}
	for i, t := range trials {
		t.dir = run.scratch
		err := t.pack(&k, filepath.Join(c.Out, strconv.Itoa(i)))
		program := "bench"
		if t.system.name == "instep" {
			program = ""
		} else if t.program != self {
			program = filepath.Base(t.program)
			err = cmp.Or(err, copyProgram(t.program, filepath.Join(c.Out, program)))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", t.system.text, err)
		}
		k.Programs = append(k.Programs, program)
	}
	manifest, err := json.MarshalIndent(k, "", " ")
	return cmp.Or(err, os.WriteFile(filepath.Join(c.Out, kitFile), manifest, 0o644))
}

// trials has a trial for each system, with ports of its own.
func (k *kit) trials(run *runCmd) (trials []trial, err error) {
	// A machine's nodes take one port each, and their hosts up to three more.
	ports := 4 * (k.Groups*replicas/len(k.Servers) + replicas)
	for i, text := range k.Systems {
		s, err := parseSystem(text)
		if err != nil {
			return nil, err
		}
		if s.name == "floor" || s.name == "valkey" {
			return nil, fmt.Errorf("%s runs only on one machine", s.name)
		}
		if countOf(trials, s.text) > 0 {
			return nil, fmt.Errorf("the system %q is listed twice", text)
		}
		trials = append(trials, trial{runCmd: run, system: s, firstPort: k.Port + 1 + i*ports})
	}
	return trials, nil
}

// pack makes the system's cluster folder.
func (t *trial) pack(k *kit, dir string) error {
	var machines []deploy.Machine
	for i, address := range k.Servers {
		machines = append(machines, deploy.Machine{Name: machineName(i), Address: address})
	}
	if t.system.name == "instep" {
		return t.packInstep(machines, k.Groups, dir)
	}
	c, err := deploy.Place(deploy.Plan{Groups: k.Groups, Replicas: replicas, Layout: deploy.HostLayout,
		Hosts: max(t.system.hosts, 1),
		Port:  t.firstPort, Routed: true, Password: rand.Text(), Machines: machines})
	if err != nil {
		return err
	}
	c.Dir = dir
	return cmp.Or(os.Mkdir(dir, 0o700), c.Save())
}

// packInstep runs instep plan on a file that says only what the system does, so that all else has its default.
// The flag --no-check becomes no_check = true, and --retain-mib=512 becomes retain_mib = 512.
func (t *trial) packInstep(machines []deploy.Machine, groups int, dir string) error {
	plan := fmt.Sprintf("groups = %d\nreplicas = %d\nport = %d\n", groups, replicas, t.firstPort)
	if t.system.hosts > 0 {
		plan += fmt.Sprintf("layout = %q\nhosts = %d\n", deploy.HostLayout, t.system.hosts)
	}
	for _, flag := range t.system.flags {
		key, value, _ := strings.Cut(strings.TrimPrefix(flag, "--"), "=")
		plan += fmt.Sprintf("%s = %s\n", strings.ReplaceAll(key, "-", "_"), cmp.Or(value, "true"))
	}
	for _, m := range machines {
		plan += fmt.Sprintf("[[machine]]\nname = %q\naddress = %q\n", m.Name, m.Address)
	}
	file := filepath.Join(t.dir, "machines.toml")
	design, err := t.design()
	if err := cmp.Or(err, os.WriteFile(file, []byte(plan), 0o600)); err != nil {
		return err
	}
	_, err = output(exec.Command(t.program, "plan", design, file, "--dir", dir, "--unchecked"))
	return err
}

func copyProgram(from, to string) error {
	program, err := os.ReadFile(from)
	if err != nil {
		return err
	}
	return os.WriteFile(to, program, 0o755)
}
