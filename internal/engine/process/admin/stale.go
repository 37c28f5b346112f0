package admin

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"instep/internal/engine/process/deploy"
)

// IsOfOtherAuthority reports whether a call failed because the host's certificate is from an authority that the folder lacks.
func IsOfOtherAuthority(err error) bool {
	_, isUnknown := errors.AsType[x509.UnknownAuthorityError](err)
	return isUnknown
}

// isStale reports whether a call failed as it does from a folder that has missed a new secret or a new authority.
func isStale(err error) bool {
	refused, isRefusal := errors.AsType[*Refusal](err)
	return IsOfOtherAuthority(err) || isRefusal && refused.Status == http.StatusUnauthorized
}

// RequireCurrent refuses a folder of a cluster on several machines whose credentials some host turns down, and none takes.
// Waiting does not help such a folder. Hosts that are merely silent are left to the command.
func RequireCurrent(ctx context.Context, c *deploy.Cluster) error {
	if c.Local() {
		return nil
	}
	client, err := NewClient(c)
	if err != nil {
		return err
	}
	ctx, answered := context.WithCancel(ctx)
	defer answered()
	failed := Each(c.HostIDs(), func(host int) error {
		_, err := client.Status(ctx, host)
		if err == nil {
			answered()
		}
		return err
	})
	maps.DeleteFunc(failed, func(_ int, err error) bool { return !isStale(err) })
	if ctx.Err() != nil || len(failed) == 0 {
		return nil
	}
	name := c.Hosts[slices.Min(slices.Collect(maps.Keys(failed)))].Machine
	return fmt.Errorf("%s is out of date: no host takes its credentials, as after a removal, a replacement or a new authority\n"+
		"    hint: copy %s and ca.pem, if there is one, from a machine that runs, such as %s", c.Dir, deploy.FileName, name)
}
