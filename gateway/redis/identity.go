package redis

import (
	"fmt"

	"instep/internal/engine/process/deploy"
)

// NodeName is what CLUSTER MYID gives at the address of a cluster's node. No node of another cluster has it.
func NodeName(c *deploy.Cluster, node int) string {
	return newMember(fmt.Sprint(c.ID, "/", node), "", 0).id
}
