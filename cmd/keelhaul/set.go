package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

const neverRestoredUsage = "no data folder is ever put back from a copy or a snapshot, so a rebooted node need not wait for absent peers"

// withdrawalVersion is spoken by the nodes that confirm a withdrawal only once every member has saved it.
const withdrawalVersion = 12

func setCommand(conn *connection, term *terminal) *cobra.Command {
	cmd := &cobra.Command{Use: "set", Short: "Change a setting of the cluster"}
	cmd.AddCommand(setRetentionCommand(conn, term), setConfirmCommand(conn, term))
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

func setConfirmCommand(conn *connection, term *terminal) *cobra.Command {
	var yes bool
	cmd := &cobra.Command{
		Use:   "confirm",
		Short: "State that the settings are right, after a forced recovery",
		Long: `A recovery that restarts the directory has only the orders that its survivors had
heard of. Give each again that is missing: "calls hold", "set retention", "archive
start", "set disks-never-restored", and found a standby anew that it does not know.

Confirm then shows the settings, and asks. Until you agree no history expires, nor
do the bodies of a type with ShortenRetention, and disks-never-restored is not in force.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			cluster, err := conn.view(ctx)
			if err != nil {
				return err
			}
			if cluster.Unconfirmed != nil {
				fmt.Fprintf(term.log, "Now %v.\n", cluster.Unconfirmed)
				if err := confirmSettings(ctx, conn, term, cluster.History, yes); err != nil {
					return err
				}
			}
			done := map[string]any{"history": cluster.History, "confirmed": true}
			return term.print(done, func(w io.Writer) { fmt.Fprintln(w, "No setting waits to be confirmed.") })
		},
	}
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask")
	return cmd
}

func confirmSettings(ctx context.Context, conn *connection, term *terminal, history string, yes bool) error {
	if !yes {
		fmt.Fprint(term.log, "If that is right, type yes: ")
		if !strings.EqualFold(term.readLine(ctx), "yes") {
			return errors.New("not confirmed; nothing was changed")
		}
	}
	return conn.insist(ctx, func(time.Time) error {
		return conn.call(ctx, http.MethodPost, "/v1/cluster/settings", api.Settings{Confirm: &history}, nil)
	})
}
