package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func vouchCommand(conn *connection, term *terminal) *cobra.Command {
	var all, yes bool
	cmd := &cobra.Command{
		Use:   "vouch",
		Short: "Tell waiting nodes that their disks are no old copies",
		Long: `A restarted node asks its peers whether its disk is current, and waits until
enough of them have answered. After a reboot that takes the other replicas of each
of its shards. If they cannot, as when a power cut has killed a machine, vouch
ends the wait of the node at --url, or with --all of every node that waits.

Vouch only for data folders that were not put back from a copy or a snapshot.
Otherwise the cluster may lose acknowledged messages. A node that has evidence
of a newer disk refuses. To go back to old folders on purpose, see
"keelhaul recover --old-folders".`,
		Example: "  keelhaul vouch --all\n  keelhaul --url http://10.0.0.2:7700 vouch",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if all {
				return vouchAll(cmd.Context(), conn, term, api.VouchAll{Confirm: yes})
			} else if len(conn.urls) != 1 {
				return usagef("vouch is for one node's disk; give just that node as --url, or pass --all")
			}
			var cluster api.Cluster
			if err := conn.call(cmd.Context(), http.MethodPost, "/v1/cluster/vouch", nil, &cluster); err != nil {
				return err
			}
			return term.print(cluster, func(w io.Writer) { fmt.Fprintf(w, "Node %s trusts its disk.\n", cluster.Node) })
		},
	}
	cmd.Flags().BoolVar(&all, "all", false, "vouch for every running node that waits")
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask first")
	return cmd
}

func vouchAll(ctx context.Context, conn *connection, term *terminal, request api.VouchAll) error {
	var answer api.Vouchers
	if err := conn.call(ctx, http.MethodPost, "/v1/cluster/vouch-all", request, &answer); err != nil {
		return err
	}
	if err := term.print(answer, func(w io.Writer) { writeVouchers(w, answer) }); err != nil {
		return err
	}
	refused := func(v api.Voucher) bool { return v.Refusal != "" }
	waiting := len(slices.DeleteFunc(slices.Clone(answer.Nodes), refused))
	switch {
	case !request.Confirm && term.json:
		return nil
	case !request.Confirm && waiting > 0:
		shown := api.VouchAll{Confirm: true}
		for _, v := range answer.Nodes {
			if refused(v) {
				continue
			} else if v.Start == "" {
				return errors.New("nothing was changed, since the node that answered runs an earlier release, and would vouch for nodes that are not listed too: " +
					"ask an upgraded node with --url, or run `keelhaul --url NODE vouch` for each of these")
			}
			shown.Only = append(shown.Only, v.Start)
		}
		fmt.Fprintf(term.log, "\nIf no folder of %s was put back from a copy or a snapshot, type yes: ", count(waiting, "waiting node"))
		if term.readLine(ctx) != "yes" {
			return errors.New("not confirmed; nothing was changed")
		}
		return vouchAll(ctx, conn, term, shown)
	case waiting < len(answer.Nodes):
		return fmt.Errorf("could not vouch for %s", count(len(answer.Nodes)-waiting, "node"))
	}
	return nil
}

func writeVouchers(w io.Writer, answer api.Vouchers) {
	if len(answer.Nodes) == 0 {
		fmt.Fprintln(w, "No node waits for a vouch.")
	}
	for _, v := range answer.Nodes {
		switch {
		case v.Vouched:
			fmt.Fprintf(w, "Node %s trusts its disk.\n", v.Name)
		case v.Refusal != "" && v.Waiting != "":
			fmt.Fprintf(w, "Node %s is left out, since %s. It says: %s.\n", v.Name, v.Refusal, v.Waiting)
		case v.Refusal != "":
			fmt.Fprintf(w, "Node %s is left out, since %s.\n", v.Name, v.Refusal)
		default:
			fmt.Fprintf(w, "Node %s waits: %s.\n", v.Name, v.Waiting)
		}
	}
}
