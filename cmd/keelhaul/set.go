package main

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

const neverRestoredUsage = "no data folder is ever put back from a copy or a snapshot, so a rebooted node need not wait for absent peers"

// withdrawalVersion is spoken by the nodes that confirm a withdrawal only once every member has saved it.
const withdrawalVersion = 12

func setCommand(conn *connection, term *terminal) *cobra.Command {
	cmd := &cobra.Command{Use: "set", Short: "Change a setting of the cluster"}
	cmd.AddCommand(setRetentionCommand(conn, term))
	cmd.AddCommand(&cobra.Command{
		Use:   "disks-never-restored true|false",
		Short: "State that " + neverRestoredUsage,
		Long: `After a reboot a node cannot tell its disk from an old copy, and by default its
replicas wait until they have heard from the others, or until "keelhaul vouch".
With this setting it trusts its disk unless a running peer knows better. Then a
power cut that kills one machine needs no operator.

If a folder is put back all the same, while the peers that know better are down,
acknowledged messages may be lost. Set it to false before you put one back.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			never, err := strconv.ParseBool(args[0])
			if err != nil {
				return usagef("disks-never-restored is true or false, not %q", args[0])
			}
			var cluster api.Cluster
			set := func(time.Time) error {
				return conn.call(cmd.Context(), http.MethodPost, "/v1/cluster/settings", api.Settings{DisksNeverRestored: &never}, &cluster)
			}
			if err := conn.insist(cmd.Context(), set); err != nil {
				return err
			} else if !never && !viewerSpeaks(cluster, withdrawalVersion) {
				return fmt.Errorf("the change is recorded, but node %s runs an earlier release, and cannot say whether every member has saved it: "+
					"run this again with an upgraded node as --url, and put no folder back until it has succeeded", cluster.Node)
			}
			return term.print(cluster, func(w io.Writer) { fmt.Fprintf(w, "disks-never-restored is %v.\n", cluster.DisksNeverRestored) })
		},
	})
	return cmd
}
