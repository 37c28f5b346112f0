package serve

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"

	"instep/internal/engine/disk/record"
	"instep/internal/engine/disk/wal"
	"instep/internal/engine/host"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
	"instep/internal/engine/process/versions"
	"instep/runtime/node"
)

// This file is a host's part in an upgrade. Every host starts as bin/node. If the upgrade
// has chosen another version for it, it becomes that version before it touches anything.

// schemaCommand is the command of a node binary that prints its schema.
const schemaCommand = "schema"

// serveTool runs the commands that only the tool and other versions give. It reports false for any other.
func serveTool(d *node.Design, args []string) (code int, served bool) {
	switch {
	case len(args) == 2 && (args[0] == host.RuleCommand || args[0] == host.InitialCommand):
		return host.ServeVersion(d, args[0], args[1]), true
	case len(args) == 1 && args[0] == versions.FormatCommand:
		fmt.Println(record.Version)
		return 0, true
	case len(args) > 0 && args[0] == deploy.SettingsCommand:
		if new(deploy.Settings).Assign(args[1:]...) != nil {
			return 1, true
		}
		return 0, true
	case len(args) == 1 && args[0] == schemaCommand:
		if json.NewEncoder(os.Stdout).Encode(d.Schema) != nil {
			return 1, true
		}
		return 0, true
	}
	return 0, false
}

// becomeChosen returns only if this binary is the one to run the host.
// If it is an upgrade's choice and cannot take over the host's data, it hands the host back to the version that wrote that.
func becomeChosen(config host.Config, m machine.Machine) error {
	folder := versions.Folder{Cluster: config.Cluster}
	id := config.Host
	become := func(hash string) error { return syscall.Exec(folder.VersionBinary(hash), os.Args, os.Environ()) }
	own := config.Design.Schema.Hash
	chosen := folder.Chosen(id).Hash
	if chosen != "" && chosen != own {
		return become(chosen)
	}
	written, err := host.WrittenBy(os.DirFS(folder.DataDir(id)))
	if err != nil && chosen != "" {
		return err
	} else if written == nil || written.Hash == own || !folder.Has(written.Hash) {
		return nil // takeOver judges the data
	}
	err = tryConversion(config)
	if errors.Is(err, wal.ErrUnsettled) {
		if err := examine(config, m); err != nil {
			return err
		}
		// The host was killed, or is back on a copy from before the upgrade. Only the version that took its last steps can replay them.
		settle := exec.Command(folder.VersionBinary(written.Hash), "settle", "--dir", folder.Dir, "--id", strconv.Itoa(id))
		isAccepted := m.IsLossAccepted(id) // that version spends the consent, of which the referees know nothing
		var said bytes.Buffer
		settle.Stderr = io.MultiWriter(os.Stderr, &said)
		if err := settle.Run(); err != nil {
			// Tools show only a host's last message, so that must have the reason.
			return fmt.Errorf("the version that wrote the log did not settle it: %s", cmp.Or(machine.StopReason(said.Bytes()), err.Error()))
		}
		if isAccepted {
			if err := m.AcceptLoss(id); err != nil {
				return err
			}
		}
		err = tryConversion(config)
	}
	if err == nil || chosen == "" {
		return nil
	}
	config.Log.Error("this version cannot take over the data, so the host keeps its own", "reason", err)
	if err := folder.Choose(versions.Choice{Host: id, Hash: written.Hash, Refusal: err.Error()}); err != nil {
		return err
	}
	return become(written.Hash)
}

// handleUpgrades adds the paths by which the tool upgrades this host's machine.
func (s *server) handleUpgrades(mux *http.ServeMux) {
	folder := versions.Folder{Cluster: s.config.Cluster}
	mux.Handle("GET "+admin.VersionsPath, endpoint(func(context.Context, struct{}) (admin.Versions, error) {
		from, _ := folder.UnderWay()
		v := admin.Versions{Installed: folder.Installed(), ToolSum: folder.ToolSum(), UnderWay: from != "", Chosen: folder.Chosen(s.config.Host)}
		v.Migrations, v.TakesPieces = s.config.Design.Schema.Rewritings(), true
		if written, _ := host.WrittenBy(os.DirFS(folder.DataDir(s.config.Host))); written != nil {
			v.Written = written.Hash
		}
		entries, _ := os.ReadDir(filepath.Dir(folder.VersionDir("any"))) // a new folder has none
		for _, entry := range entries {
			if folder.Has(entry.Name()) {
				v.Stored = append(v.Stored, entry.Name())
			}
		}
		return v, nil
	}))
	mux.Handle("POST "+admin.StorePath, change(func(b versions.Bundle) error {
		if b.Schema == nil {
			return errors.New("the bundle has no schema")
		}
		return folder.WithPieces(s.config.Host, &b.Program, func() error { return folder.Store(&b) })
	}))
	mux.Handle("POST "+admin.StoreToolPath, change(func(p versions.Program) error {
		return folder.WithPieces(s.config.Host, &p, func() error { return folder.StoreTool(p) })
	}))
	mux.Handle("POST "+admin.PiecePath, change(func(p versions.Piece) error { return folder.StorePiece(s.config.Host, p) }))
	mux.Handle("POST "+admin.BeginPath, change(func(u versions.Upgrade) error {
		if u.From == nil || u.To == nil {
			return errors.New("an upgrade is between two versions")
		}
		return folder.Begin(u)
	}))
	mux.Handle("POST "+admin.ChoosePath, change(folder.Choose))
	mux.Handle("POST "+admin.FinishPath, change(folder.Finish))
}

// change is an endpoint that has no result.
func change[In any](f func(In) error) http.HandlerFunc {
	return endpoint(func(_ context.Context, in In) (bool, error) { return true, f(in) })
}
