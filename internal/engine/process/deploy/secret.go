package deploy

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// A machine that has been replaced or removed still has the cluster's secret on its disk, so that calls for a new one.
// It begins with the number of Departures when it was made, and a dot.

// SecretStage is a step in the change of the secret. Each begins only when all machines have taken the one before.
type SecretStage int

// The stages.
const (
	AcceptSecret SecretStage = iota // others may show the new secret
	UseSecret                       // this machine shows it
	OnlySecret                      // no other is accepted
)

// Secrets is all that are accepted now. The first is the one to show.
func (c *Cluster) Secrets() []string {
	c = c.Current()
	return append([]string{c.Secret}, c.OtherSecrets...)
}

// Prove gives the proof that the sender of a message knows the secret.
func (c *Cluster) Prove(message []byte) []byte { return mac(c.Current().Secret, message) }

// IsProof reports whether a proof of a message was made with an accepted secret.
func (c *Cluster) IsProof(proof, message []byte) bool {
	return slices.ContainsFunc(c.Secrets(), func(secret string) bool { return hmac.Equal(proof, mac(secret, message)) })
}

func mac(secret string, message []byte) []byte {
	h := hmac.New(sha256.New, []byte(secret))
	h.Write(message)
	return h.Sum(nil)
}

// Departures is how often a host has been replaced, or has left the cluster with its machine. It never falls.
func (c *Cluster) Departures() int { return c.replacements() + c.removals() }

func (c *Cluster) removals() (count int) {
	for _, h := range c.Hosts {
		if c.WasRemoved(h.Machine) {
			count++
		}
	}
	return count
}

func (c *Cluster) replacements() (count int) {
	for _, h := range c.Hosts {
		count += max(h.Generation-1, 0)
	}
	return count
}

// WasRemoved reports whether a machine was in the cluster, and is no longer.
func (c *Cluster) WasRemoved(machine string) bool {
	return len(c.HostsOf(machine)) == 0 && slices.ContainsFunc(c.Hosts, func(h Host) bool { return h.Machine == machine })
}

// AcceptsDeparted reports whether a secret still works that is on the disk of a machine which has left.
func (c *Cluster) AcceptsDeparted() bool { return c.OldestSecret() < c.Departures() }

// SecretAge is the number of Departures before the secret that the cluster shows now.
func (c *Cluster) SecretAge() int { return ageOf(c.Current().Secret) }

func ageOf(secret string) int {
	prefix, _, _ := strings.Cut(secret, ".")
	age, err := strconv.Atoi(prefix)
	if err != nil || prefix == secret {
		return 0
	}
	return age
}

// OldestSecret is the lowest age of a secret in c.
func (c *Cluster) OldestSecret() int {
	return ageOf(slices.MinFunc(append([]string{c.Secret}, c.OtherSecrets...), compareSecrets))
}

// compareSecrets ranks secrets, so that all machines settle two rival changes alike.
func compareSecrets(a, b string) int {
	return cmp.Or(cmp.Compare(ageOf(a), ageOf(b)), cmp.Compare(a, b))
}

func (c *Cluster) highestSecret() string {
	return slices.MaxFunc(append([]string{c.Secret}, c.OtherSecrets...), compareSecrets)
}

// SoundSecret gives a secret that no machine has had which has left: the highest that the cluster accepts, or else a new one.
func (c *Cluster) SoundSecret() string {
	if highest := c.highestSecret(); ageOf(highest) >= c.Departures() {
		return highest
	}
	return fmt.Sprint(c.Departures(), ".", rand.Text())
}

// TakeSecret takes one stage of the change to a secret. A stage may be repeated.
// A machine never goes down to a lower secret, and drops only those below one that all show.
// So whatever one machine shows, all accept, however rival changes are interleaved.
func (c *Cluster) TakeSecret(secret string, stage SecretStage) error {
	others := slices.DeleteFunc(slices.Clone(c.OtherSecrets), func(s string) bool { return s == secret })
	switch {
	case secret == c.Secret && stage == OnlySecret:
		c.OtherSecrets = slices.DeleteFunc(others, func(s string) bool { return compareSecrets(s, secret) < 0 })
	case secret == c.Secret:
	case compareSecrets(secret, c.Secret) < 0:
		return errors.New("the cluster has a later secret")
	case stage == AcceptSecret:
		c.OtherSecrets = append(others, secret)
	case stage == UseSecret && slices.Contains(c.OtherSecrets, secret):
		c.Secret, c.OtherSecrets = secret, append(others, c.Secret)
	default:
		return errors.New("another change of the secret has come between")
	}
	return nil
}

// takeLaterSecrets takes the Secrets of another copy of the cluster file, if that shows a later one, and drops those that it has ended.
func (c *Cluster) takeLaterSecrets(secrets []string) {
	if len(secrets) == 0 {
		return
	} else if ageOf(secrets[0]) > ageOf(c.Secret) {
		c.Secret, c.OtherSecrets = secrets[0], secrets[1:]
	}
	c.dropSecretsBelow(ageOf(slices.MinFunc(secrets, compareSecrets)))
}

func (c *Cluster) dropSecretsBelow(age int) {
	c.OtherSecrets = slices.DeleteFunc(slices.Clone(c.OtherSecrets), func(s string) bool { return ageOf(s) < age })
}

// EndSecretsBelow drops the OtherSecrets below a host's OldestSecret from the file. No machine shows one of those any more.
func (c *Cluster) EndSecretsBelow(age int) error {
	if !slices.ContainsFunc(c.Current().OtherSecrets, func(s string) bool { return ageOf(s) < age }) {
		return nil
	}
	_, err := c.Edit(func(saved *Cluster) error {
		saved.dropSecretsBelow(age)
		return nil
	})
	return err
}
