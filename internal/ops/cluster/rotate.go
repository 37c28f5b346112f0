package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"instep/internal/engine/process/deploy"
)

var errNoTLS = errors.New("the cluster has no TLS")

// RotatePassword makes a new password work beside the present one. If it is empty, one is made up.
func (f *Folder) RotatePassword(ctx context.Context, password string) error {
	if err := deploy.CheckPassword(password); err != nil {
		return err
	}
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
			// Machines may have got nodes while the cluster's own was not shown.
			shown := deploy.TLS{Cert: c.TLS.Member.Cert}
			if slices.ContainsFunc(c.Nodes, func(n deploy.Node) bool { return !shown.ShowsFor(c.AnnouncedAddr(n, 0)) }) {
				return recertify(c)
			}
			return certifyGoals(c)
		}
		c.TLS.Cert = own.Cert
		c.TLS.Key = own.Key
		var names []string
		for _, n := range c.Nodes {
			host, _, _ := deploy.SplitAddr(c.AnnouncedAddr(n, 0)) // the cluster file has been checked
			if names = append(names, cmp.Or(name, host)); n.Goal != "" {
				goal := c.Hosts[c.HostsOf(n.Goal)[0]]
				host, _, _ = deploy.SplitAddr(goal.Announced(goal.Peer))
				names = append(names, cmp.Or(name, host))
			}
		}
		return own.CheckFor(names, time.Now())
	})
}

// RotateAuthority makes a new authority, which is trusted beside the present one.
// It takes the place of one that an earlier try made, if that one's key is not here.
func (f *Folder) RotateAuthority(ctx context.Context) error {
	isLost := func(c *deploy.Cluster) bool {
		_, err := keptKey(c.TLS.NextAuthority)
		return c.TLS.NextAuthority != "" && errors.Is(err, errNoKey)
	}
	renew := func(c *deploy.Cluster) error {
		switch {
		case c.TLS.Authority == "":
			return errNoTLS
		case c.TLS.LastAuthority != "":
			return errors.New("the last change of authority is not complete; run \"instep rotate finish\" first")
		case c.TLS.NextAuthority != "" && !isLost(c):
			return nil
		}
		next, err := deploy.NewAuthority(c.ID)
		if err != nil {
			return err
		}
		c.TLS.NextAuthority = next.Cert
		return keepKey(c, next)
	}
	// A lost authority is given up only in the second step, when all machines have confirmed that none shows its certificate yet.
	return f.rotate(ctx, func(c *deploy.Cluster) error {
		if isLost(c) {
			return nil
		}
		return renew(c)
	}, renew)
}

// FinishRotation ends the old password, the old authority, and the secrets of machines that have left. Hosts could not reach
// each other if one showed a certificate that another did not trust, so each step for the authority waits for them all.
// So does the end of the password, since a machine that is only paused or cut off still takes the old one.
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
	unlock, err := f.lock()
	if err != nil {
		return err
	}
	defer unlock()
	err = f.rotateLocked(ctx, steps)
	if absent, isAbsence := errors.AsType[*Absent](err); isAbsence && f.Departures() > 0 {
		return fmt.Errorf("%w: %v, and may still take the old password; a replaced machine's secret also ends only when all answer", ErrUnconfirmed, absent)
	} else if isAbsence {
		return fmt.Errorf("%w: %v, and may still take the old password; the other machines have ended it", ErrUnconfirmed, absent)
	} else if err != nil {
		return err
	}
	return f.renewSecret(ctx, f.HostIDs(), nil)
}

// rotate changes the credentials in the folder, and on every machine that answers. Each step waits for all to confirm the last.
func (f *Folder) rotate(ctx context.Context, steps ...func(*deploy.Cluster) error) error {
	unlock, err := f.lock()
	if err != nil {
		return err
	}
	defer unlock()
	if err := f.shutOutDeparted(ctx); err != nil {
		return err
	}
	return f.rotateLocked(ctx, steps)
}

func (f *Folder) rotateLocked(ctx context.Context, steps []func(*deploy.Cluster) error) error {
	f.passOverHung(ctx)
	for _, step := range steps {
		held, silent := f.survey(ctx, f.HostIDs())
		if err := f.buildOnSurvey(held, silent, nil); err != nil {
			return err
		} else if slices.ContainsFunc(held, func(r deploy.Roster) bool { return r.Credentials == nil }) {
			return errors.New("the cluster runs an earlier release, which cannot rotate; update it with \"instep up\" or \"instep plan\" first")
		}
		isAuthoritySettled := f.TLS.NextAuthority == "" && f.TLS.LastAuthority == ""
		number, err := f.claimRotation(ctx, slices.DeleteFunc(f.HostIDs(), func(h int) bool { return silent[h] != nil }))
		if err != nil {
			return err
		}
		failed, err := f.publish(ctx, f.HostIDs(), held, func(c *deploy.Cluster) error {
			before := *c
			c.Rotation = max(c.Rotation, number)
			err := step(c)
			// Even a step that changes nothing must overrule what the silent machines may have.
			if number > 0 && len(silent) > 0 || c.Password != before.Password || c.LastPassword != before.LastPassword || c.TLS != before.TLS {
				c.Revision++
				c.Rotation++
			} else {
				c.Rotation = before.Rotation
			}
			return err
		})
		if err != nil {
			return err
		} else if absent := f.absenceBehind(failed); absent != nil && number > 0 && (len(steps) == 1 || isAuthoritySettled && f.TLS.NextAuthority == "") {
			return absent // no step builds on it, and the roster spreads by itself
		} else if err := f.unconfirmed(failed); err != nil {
			return err
		}
	}
	return nil
}

// claimRotation gives the number for a change of the credentials. The higher number wins wherever two changes meet. So most machines
// promise one that is above all that any earlier change can have, even one that was cut off. Without them it gives 0.
func (f *Folder) claimRotation(ctx context.Context, heard []int) (int, error) {
	voters := f.OnePerMachine(f.ofActiveMachines(heard))
	if f.Local() || !f.areMost(voters) {
		return 0, nil
	}
	p := &proposer{Folder: f}
	for {
		ballot := p.nextBallot()
		_, err := p.poll(ctx, voters, ballot)
		if !errors.Is(err, deploy.ErrOvertaken) { // that is a higher promise, which the next ballot passes
			return int(ballot.Number), err
		}
	}
}
