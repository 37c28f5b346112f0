// Package deploy is the cluster file: which processes make up a cluster, where
// they listen, and which nodes each one holds. Every process reads the same file.
package deploy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/pelletier/go-toml/v2"

	"instep/internal/engine/process/placement"
	"instep/internal/engine/process/tomlfile"
)

const (
	// FileName is the cluster file's name in a cluster folder.
	FileName = "cluster.toml"
	// authoritiesName is that of the file with the authorities that clients trust.
	authoritiesName = "ca.pem"
	// Version is the version of the cluster file's format.
	Version = 1
	// Slots is the number of hash slots that the groups divide among themselves.
	Slots = placement.Slots
	// MinMemoryMiB is the least memory budget that a host can be given.
	MinMemoryMiB = 64
	// MinDiskMiB is the least disk budget.
	MinDiskMiB = 64
)

// Cluster is the content of a cluster file.
type Cluster struct {
	Version int    `toml:"version"`
	ID      string `toml:"id"`
	// Revision rises with each change. A running host takes only a newer file.
	Revision int `toml:"revision"`
	// Secret is what hosts and tools prove that they know.
	Secret string `toml:"secret"`
	// OtherSecrets are accepted too, while the secret is being changed.
	OtherSecrets []string `toml:"other_secrets,omitempty"`
	// Password is what clients must give, if it is not empty.
	Password string `toml:"password,omitempty"`
	// LastPassword works too, until its rotation is finished.
	LastPassword string `toml:"last_password,omitempty"`
	// Rotation rises with each change of the passwords or the certificates.
	Rotation int    `toml:"rotation,omitempty"`
	Layout   Layout `toml:"layout"`
	// Ports is the number of ports for clients that each node has, if more than one.
	Ports int `toml:"ports,omitempty"`
	Settings
	TLS TLS `toml:"tls,omitempty"`
	placement.Table

	// Dir is the folder that the file is in.
	Dir string `toml:"-"`
}

// Host is a cluster file's entry for one OS process.
type Host = placement.Host

// Node is its entry for one member of one group.
type Node = placement.Node

// PortCount is the number of ports that the whole cluster listens on.
func (c *Cluster) PortCount() int {
	each := max(c.Ports, 1)
	count := each*len(c.Nodes) + 2*len(c.Hosts)
	for _, h := range c.Hosts {
		if h.Client != "" {
			count += each
		}
	}
	return count
}

// DataDir is a host's data folder.
func (c *Cluster) DataDir(host int) string { return filepath.Join(c.Dir, c.Hosts[host].Data) }

// MemoryDir holds files that outlive a process but not the machine's boot.
const MemoryDir = "/dev/shm"

// WitnessDir is a folder in memory that outlives the cluster's processes but not the machine's boot.
func (c *Cluster) WitnessDir() string {
	return fmt.Sprintf("%s/instep-%d-%s", MemoryDir, c.User(), c.ID)
}

// Witness is the file, in WitnessDir, that vouches for a host's data folder.
func (c *Cluster) Witness(host int) string {
	return filepath.Join(c.WitnessDir(), fmt.Sprintf("host-%d.%d", host, c.Hosts[host].Generation))
}

// Receipt is the file that names a host's last flush. It is outside the data folder, so that an old copy of that does not bring its own.
func (c *Cluster) Receipt(host int) string {
	return filepath.Join(c.Dir, "run", filepath.Base(c.Witness(host))+".flushed")
}

// Load reads the cluster file in dir.
func Load(dir string) (*Cluster, error) {
	dir, err := Absolute(dir)
	if err != nil {
		return nil, err
	}
	name := filepath.Join(dir, FileName)
	file, err := OpenOwn(name)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(file)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	c, err := Parse(name, text)
	if err != nil {
		return nil, err
	}
	c.Dir = dir
	if err := c.requireNotedDivision(); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	c.TLS.file = &watchedFile{dir: dir, id: c.ID, least: c.edition()}
	return c, nil
}

// Parse reads the text of a cluster file; name is for errors.
func Parse(name string, text []byte) (*Cluster, error) {
	c := new(Cluster)
	if err := tomlfile.Decode(name, text, c); err != nil {
		return nil, err
	}
	if err := c.validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return c, nil
}

// Text is the cluster file's text.
func (c *Cluster) Text() ([]byte, error) { return toml.Marshal(c) }

// Save writes the cluster file in c.Dir and, with TLS, the file of the authorities that clients trust.
// It is for a new folder: Edit changes one that is in use.
func (c *Cluster) Save() error {
	text, err := c.Text()
	if err == nil {
		err = c.saveAuthorities()
	}
	if err != nil {
		return err
	}
	return WriteFile(filepath.Join(c.Dir, FileName), text, 0o600)
}

func (c *Cluster) saveAuthorities() error {
	if c.TLS.Authority == "" {
		return nil
	}
	return WriteFile(filepath.Join(c.Dir, authoritiesName), []byte(c.TLS.Trusted()), 0o600)
}

// WriteFile replaces a file so that a crash leaves either the old content or the new.
func WriteFile(name string, content []byte, mode os.FileMode) error {
	return WriteFrom(name, bytes.NewReader(content), mode)
}

// WriteFrom is WriteFile for content that need not fit in memory.
func WriteFrom(name string, content io.Reader, mode os.FileMode) error {
	if mode&0o100 != 0 {
		// A child that is forked meanwhile would hold the program open for writing, and Linux then refuses to run it.
		syscall.ForkLock.RLock()
		defer syscall.ForkLock.RUnlock()
	}
	f, err := os.CreateTemp(filepath.Dir(name), "."+filepath.Base(name)+"-")
	if err != nil {
		return err
	}
	_, err = io.Copy(f, content)
	if err = errors.Join(err, f.Chmod(mode), f.Sync(), f.Close()); err != nil {
		return errors.Join(err, os.Remove(f.Name()))
	}
	if err := os.Rename(f.Name(), name); err != nil {
		return err
	}
	return SyncDir(filepath.Dir(name))
}

// SyncDir makes a folder's list of names durable.
func SyncDir(dir string) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// validate also reindexes the table.
func (c *Cluster) validate() error {
	switch {
	case c.Version != Version:
		return fmt.Errorf("the file has version %d, and this program reads version %d", c.Version, Version)
	case !plainName.MatchString(c.ID) || c.Secret == "":
		return errors.New("the cluster needs an id and a secret")
	}
	if err := c.Reindex(); err != nil {
		return err
	} else if err := c.validateDivision(); err != nil {
		return err
	}
	var addrs, announced []string
	for _, h := range c.Hosts {
		if !filepath.IsLocal(h.Data) {
			return fmt.Errorf("the data folder of host %d is outside the cluster folder", h.ID)
		} else if err := validateAnnounce(h.Machine, h.Announce); err != nil {
			return err
		} else if h.Stage == placement.Closed {
			continue
		}
		addrs = append(addrs, h.Peer, h.Admin)
		if h.Client != "" {
			addrs = append(addrs, h.Client)
			announced = append(announced, h.Announced(h.Client))
		}
	}
	for _, n := range c.Nodes {
		addrs = append(addrs, n.Client)
		announced = append(announced, c.Hosts[n.Host].Announced(n.Client))
	}
	return errors.Join(c.Admits(c.Settings), cmp.Or(c.validateAddrs(addrs), c.validateAddrs(announced)), c.TLS.validate())
}

func (c *Cluster) validateAddrs(addrs []string) error {
	seen := make(map[string]bool, len(addrs))
	for _, addr := range addrs {
		host, _, err := SplitAddr(addr)
		switch {
		case err != nil:
			return err
		case seen[addr]:
			return fmt.Errorf("address %s is used twice", addr)
		case c.Password == "" && host != "localhost" && !net.ParseIP(host).IsLoopback():
			return fmt.Errorf("address %s is beyond loopback, so the cluster needs a password for its clients", addr)
		}
		seen[addr] = true
	}
	return nil
}

// SplitAddr gives the two parts of host:port.
func SplitAddr(addr string) (host string, port int, err error) {
	host, digits, err := net.SplitHostPort(addr)
	if err != nil {
		return "", 0, err
	}
	port, err = strconv.Atoi(digits)
	if err != nil || port < 1 || port > 65535 || !hostName.MatchString(host) {
		return "", 0, fmt.Errorf("address %q needs a host and a port from 1 to 65535", addr)
	}
	return host, port, nil
}

func joinAddr(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
