package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"instep/internal/engine/disk/mirror"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/kernel"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/versions"
)

// Invitation is the result of Invite.
type Invitation struct {
	Address string    `json:"address"` // of a host that answers
	Token   string    `json:"token"`
	Expires time.Time `json:"expires"`
}

func (i *Invitation) String() string {
	return fmt.Sprintf("Whoever has this token can get the cluster's credentials until %s. On each new machine, run:\n"+
		"  instep join %s --token %s --dir DIR --machine NAME --address ADDRESS", i.Expires.Format(time.RFC3339), i.Address, i.Token)
}

// Invite makes a token with which machines may join for a time.
func (f *Folder) Invite(ctx context.Context, valid time.Duration) (*Invitation, error) {
	if _, err := f.requireMobile(ctx); err != nil {
		return nil, err
	} else if _, err := f.catchUp(ctx, f.HostIDs(), nil); err != nil { // a token is of the cluster's last departure
		return nil, err
	}
	var err error
	for _, host := range f.OnePerMachine(f.HostIDs()) {
		if _, err = f.admin.Status(ctx, host); err == nil {
			token := f.NewToken(time.Now().Add(valid + time.Second))
			return &Invitation{f.Hosts[host].Admin, token.String(), time.Unix(token.Expires, 0)}, nil
		}
	}
	return nil, fmt.Errorf("%w: %w", ErrUnconfirmed, err)
}

// Join makes dir the folder of a machine, which is a spare in the cluster that has a host at an address.
// If the folder is that already, it needs no valid token. If no other machine answers then, it gives the folder and ErrUnvouched.
func Join(ctx context.Context, address, token, dir string, m deploy.Machine) (*Folder, error) {
	var held *Folder // what the folder has from before
	if exists(filepath.Join(dir, deploy.FileName)) {
		var err error
		if held, err = Open(dir); err != nil {
			return nil, err
		} else if joined, _ := held.Join(m); joined == held.Cluster { // any refusal is for the token's cluster to make
			return held, held.requireMember(ctx, m.Name)
		}
	}
	if err := fill(ctx, address, token, dir, m, held); err != nil {
		return nil, err
	}
	f, err := Open(dir)
	if err != nil {
		return nil, err
	} else if joined, err := f.Join(m); err != nil || joined == f.Cluster {
		return f, err
	}
	unlock, err := f.lock()
	if err != nil {
		return nil, err
	}
	defer unlock()
	if _, err := f.requireMobile(ctx); err != nil {
		return nil, err
	} else if err := f.revise(ctx, func(c *deploy.Cluster) (*deploy.Cluster, error) { return joinHere(c, m) }); err != nil {
		return nil, err
	}
	f.spread(ctx)
	return f, nil
}

// ErrUnvouched says that a machine has joined, and may have been removed since.
var ErrUnvouched = errors.New("no other machine answers")

// requireMember asks the others whether a machine, whose folder this is, still belongs to the cluster.
func (f *Folder) requireMember(ctx context.Context, name string) error {
	own := f.Hosts[f.HostsOf(name)[0]]
	f.admin.SpeakFor(own.ID, own.Generation)
	others := slices.DeleteFunc(f.OnePerMachine(f.HostIDs()), func(h int) bool { return f.Hosts[h].Machine == name })
	failed := admin.Each(others, func(host int) error {
		_, err := f.admin.Status(ctx, host)
		return err
	})
	for _, err := range failed {
		if errors.Is(err, admin.ErrRemoved) || errors.Is(err, admin.ErrReplaced) {
			return fmt.Errorf("%s is no longer in the cluster: %w\n    hint: join under another name, with an empty folder", name, err)
		}
	}
	if len(failed) == len(others) {
		return ErrUnvouched
	}
	return nil
}

// joinHere is the cluster with a machine, unless that is new and its host could not listen here.
func joinHere(c *deploy.Cluster, m deploy.Machine) (*deploy.Cluster, error) {
	joined, err := c.Join(m)
	if err != nil || joined == c {
		return joined, err
	}
	h := joined.Hosts[len(c.Hosts)]
	for _, addr := range []string{h.Peer, h.Admin} {
		l, err := kernel.Listen(addr)
		if err != nil {
			return nil, fmt.Errorf("this machine cannot listen at %s; give its own address, and perhaps another --port: %w", addr, err)
		}
		_ = l.Close() // nothing was written
	}
	return joined, nil
}

// fill gives a folder a cluster's programs, and then its cluster file. Those of an earlier try may be outdated by now.
// held is the folder, if that has a cluster file.
func fill(ctx context.Context, address, text, dir string, m deploy.Machine, held *Folder) error {
	token, err := deploy.ParseToken(text)
	if err != nil {
		return err
	}
	welcome, err := admin.Knock(ctx, address, token)
	if err != nil {
		return err
	}
	c, err := deploy.Parse(deploy.FileName, welcome.ClusterFile)
	if err != nil {
		return err
	} else if _, err := joinHere(c, m); err != nil {
		return err
	}
	// A join that was interrupted has left its lock's file.
	entries, _ := os.ReadDir(dir) // the lock makes a folder that is missing
	switch {
	case held != nil && held.ID != c.ID:
		return fmt.Errorf("%s holds another cluster than the token's; give an empty folder", dir)
	case held != nil && slices.ContainsFunc(held.Hosts, func(h deploy.Host) bool { return held.WasStarted(h.ID) }):
		return fmt.Errorf("another machine of the cluster has run in %s; give an empty folder", dir)
	case held == nil && !exists(filepath.Join(dir, "run", "join")) && slices.ContainsFunc(entries, func(e os.DirEntry) bool { return e.Name() != "lost+found" }):
		return fmt.Errorf("%s is not empty, and holds no cluster", dir)
	}
	lock, err := machine.Lock(dir, "join")
	if err != nil {
		return err
	}
	defer lock.Release()
	c.Dir = dir
	if err := fetchPrograms(ctx, c, welcome); err != nil {
		return err
	}
	return errors.Join(c.Save(), deploy.SyncDir(filepath.Dir(dir)))
}

// fetchPrograms copies those of the machine that has given a welcome into the cluster's folder.
func fetchPrograms(ctx context.Context, c *deploy.Cluster, welcome admin.Welcome) error {
	client, err := admin.NewClient(c)
	for _, top := range deploy.ProgramFolders {
		err = errors.Join(err, os.RemoveAll(filepath.Join(c.Dir, top)))
	}
	if err != nil {
		return err
	}
	files := mirror.FilesAt(ctx, client, []int{welcome.Host})
	for name := range welcome.Programs {
		if err := errors.Join(os.MkdirAll(filepath.Join(c.Dir, filepath.Dir(name)), 0o700), wal.CopyFile(files, name, c.Dir)); err != nil {
			return err
		}
		for dir := filepath.Dir(name); dir != "."; dir = filepath.Dir(dir) {
			if err := deploy.SyncDir(filepath.Join(c.Dir, dir)); err != nil {
				return err
			}
		}
	}
	sums, err := versions.Sums(c.Dir)
	if err == nil && !maps.EqualFunc(sums, welcome.Programs, bytes.Equal) {
		return errors.New("the programs that came are not those that the cluster named; run this again")
	}
	return err
}
