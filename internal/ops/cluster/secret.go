package cluster

import (
	"context"
	"fmt"
	"maps"
	"slices"

	logs "instep/internal/engine/disk/mirror"
	"instep/internal/engine/process/admin"
	"instep/internal/engine/process/deploy"
	"instep/internal/engine/process/machine"
)

// renewSecret ends every secret that a replaced machine has had. It can be interrupted and run again.
// The excused machines are yet to be given the cluster file, so they need not answer.
func (f *Folder) renewSecret(ctx context.Context, hosts []int, excused []string) error {
	if f.Replacements() == 0 {
		return nil
	}
	// A machine without the new secret could not be told from the replaced one, so nothing begins unless all are there.
	silent := admin.Each(hosts, func(host int) error {
		_, err := f.admin.SecretKey(ctx, host)
		return err
	})
	hosts = slices.DeleteFunc(slices.Clone(hosts), func(host int) bool { return silent[host] != nil })
	maps.DeleteFunc(silent, func(host int, _ error) bool { return slices.Contains(excused, f.Hosts[host].Machine) })
	if err := f.unconfirmed(silent); err != nil {
		return err
	}
	secret := f.SoundSecret()
	for _, stage := range []deploy.SecretStage{deploy.AcceptSecret, deploy.UseSecret, deploy.OnlySecret} {
		if stage == deploy.OnlySecret {
			// The streams of keepers that have not shown the new secret by then will break.
			if err := machine.Sleep(ctx, logs.RenewalTime); err != nil {
				return fmt.Errorf("%w: %w", ErrUnconfirmed, err)
			}
		}
		if err := f.edit(func(c *deploy.Cluster) error { return c.TakeSecret(secret, stage) }); err != nil {
			return err
		}
		failed := admin.Each(hosts, func(host int) error { return f.admin.ChangeSecret(ctx, host, secret, stage) })
		maps.Copy(failed, silent)
		if err := f.unconfirmed(failed); err != nil {
			return err
		}
	}
	return nil
}
