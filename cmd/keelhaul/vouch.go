package main

import (
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func (c *cli) vouchCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "vouch",
		Short: "Tell a waiting node that its disk is no old copy",
		Long: `A restarted node asks its peers whether its disk is current, and waits until
enough of them have answered. After a reboot that takes the other replicas of each
of its shards. If they never will, because their disks are gone for good, vouch
ends the wait of the node at --url.

Vouch only for a data folder that was never restored from a copy or a snapshot.
If it was, the cluster may lose acknowledged messages: do that only if most
folders were restored on purpose, to give up what was written since. A node that
returns with some of that is rebuilt. A node whose peers remember a newer disk refuses.`,
		Example: "  keelhaul --url http://10.0.0.2:7700 vouch",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(c.urls) != 1 {
				return usagef("vouch is for one node's disk; give just that node as --url")
			}
			var cluster api.Cluster
			if err := c.call(cmd.Context(), http.MethodPost, "/v1/cluster/vouch", nil, &cluster); err != nil {
				return err
			}
			return c.print(cluster, func(w io.Writer) { fmt.Fprintf(w, "Node %s trusts its disk.\n", cluster.Node) })
		},
	}
}
