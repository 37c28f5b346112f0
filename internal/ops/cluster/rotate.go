package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
)

// ErrUnconfirmed says that some machines may lack the latest passwords or certificates.
var ErrUnconfirmed = errors.New("some hosts did not confirm")

var errNoTLS = errors.New("the cluster has no TLS")

// RotatePassword makes a new password work beside the present one. If it is empty, one is made up.
func (f *Folder) RotatePassword(ctx context.Context, password string) error {
	return f.rotate(ctx, func(c *deploy.Cluster) error {
		switch {
		case c.Password == "":
			return errors.New("the cluster has no password")
		case password == c.Password, password == "" && c.LastPassword != "":
			// An earlier try has done it, and perhaps not reached every host.
		case c.LastPassword != "":
			return errors.New("two passwords work already; end that with \"instep rotate finish\" first")
		default:
			c.LastPassword = c.Password
			c.Password = cmp.Or(password, rand.Text())
		}
		return nil
	})
}

// RotateCertificate gives the hosts a new certificate and key, signed by the same authority.
func (f *Folder) RotateCertificate(ctx context.Context) error {
	return f.rotate(ctx, func(c *deploy.Cluster) error {
		if c.TLS.Authority == "" {
			return errNoTLS
		}
		return recertify(c)
	})
}

// ShowClients has the hosts show their clients a certificate of the operator's own or, if that is nil, the cluster's.
// It must be valid for the name that clients expect or, if that is empty, for all addresses that they are sent to.
func (f *Folder) ShowClients(ctx context.Context, own *deploy.Pair, name string) error {
	return f.rotate(ctx, func(c *deploy.Cluster) error {
		if !c.TLS.Clients {
			return errors.New("the cluster has no TLS for clients")
		}
		c.TLS.CertRotation = c.Rotation + 1
		if own == nil {
			c.TLS.Cert = ""
			c.TLS.Key = ""
			return nil
		}
		c.TLS.Cert = own.Cert
		c.TLS.Key = own.Key
		var names []string
		for _, n := range c.Nodes {
			host, _, _ := deploy.SplitAddr(n.Client) // the cluster file has been checked
			names = append(names, cmp.Or(name, host))
		}
		return own.CheckFor(names, time.Now())
	})
}

// RotateAuthority makes a new authority, which is trusted beside the present one.
func (f *Folder) RotateAuthority(ctx context.Context) error {
	return f.rotate(ctx, func(c *deploy.Cluster) error {
		switch {
		case c.TLS.Authority == "":
			return errNoTLS
		case c.TLS.LastAuthority != "":
			return errors.New("the last change of authority is not complete; run \"instep rotate finish\" first")
		case c.TLS.NextAuthority != "":
			return nil
		}
		next, err := deploy.NewAuthority(c.ID)
		if err != nil {
			return err
		}
		c.TLS.NextAuthority = next.Cert
		return keepKey(next)
	})
}

// FinishRotation ends the old password, and the old authority. Hosts could not reach each
// other if one showed a certificate that another did not trust, so each step for the authority waits for them all.
func (f *Folder) FinishRotation(ctx context.Context) error {
	steps := []func(*deploy.Cluster) error{
		func(c *deploy.Cluster) error {
			c.LastPassword = ""
			return nil
		},
		func(c *deploy.Cluster) error {
			if c.TLS.NextAuthority == "" {
				return nil
			}
			c.TLS.LastAuthority = c.TLS.Authority
			c.TLS.Authority = c.TLS.NextAuthority
			c.TLS.NextAuthority = ""
			c.TLS.AuthorityKey = ""
			return recertify(c)
		},
		func(c *deploy.Cluster) error {
			c.TLS.LastAuthority = ""
			return nil
		},
	}
	for _, step := range steps {
		if err := f.rotate(ctx, step); err != nil {
			return err
		}
	}
	return nil
}

// rotate changes the credentials in the folder, and on every machine that answers.
func (f *Folder) rotate(ctx context.Context, change func(*deploy.Cluster) error) error {
	if err := f.catchUp(ctx); err != nil {
		return err
	}
	next := *f.Cluster
	if err := change(&next); err != nil {
		return err
	}
	if next.Password != f.Password || next.LastPassword != f.LastPassword || next.TLS != f.TLS {
		next.Revision++
		next.Rotation++
		var err error
		f.Machine, err = f.Adopt(next.Roster())
		if err != nil {
			return err
		}
	}
	return f.unconfirmed(f.tell(ctx, f.allHosts()))
}

// catchUp gives the folder the newest cluster file that a host has, since a rotation must build on all earlier ones.
func (f *Folder) catchUp(ctx context.Context) error {
	errOld := errors.New("the cluster runs an earlier release, which cannot rotate; update it with \"instep up\" or \"instep plan\" first")
	failed := admin.Each(f.allHosts(), func(host int) error {
		held, err := f.admin.Exchange(ctx, host, f.Roster())
		if err != nil {
			return err
		} else if held.Credentials == nil {
			return errOld
		} else if held.Revision > f.Revision {
			_, err = f.Adopt(held)
		}
		return err
	})
	if slices.Contains(slices.Collect(maps.Values(failed)), errOld) {
		return errOld
	} else if len(failed) == len(f.Hosts) {
		return fmt.Errorf("%w: none answers, so nothing was changed: %w", ErrUnconfirmed, firstError(failed))
	}
	f.Cluster = f.Current()
	return nil
}

// unconfirmed is nil if each machine has saved the change. Its hosts share a cluster file, so one can speak for all.
func (f *Folder) unconfirmed(failed map[int]error) error {
	var machines []string
	for _, host := range slices.Sorted(maps.Keys(failed)) {
		name := f.Hosts[host].Machine
		if !f.Local() && !slices.ContainsFunc(f.HostsOf(name), func(other int) bool { return failed[other] == nil }) {
			machines = append(machines, name)
		}
	}
	if len(machines) == 0 {
		return nil
	}
	return fmt.Errorf("%w, on %s: %w", ErrUnconfirmed, strings.Join(slices.Compact(machines), ", "), firstError(failed))
}
