package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/vitals"
)

func statusCommand(conn *connection, term *terminal) *cobra.Command {
	var check bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show the nodes and the health of the shards, as one node sees them",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			cluster, err := conn.view(cmd.Context())
			if err != nil {
				return err
			}
			v, unheard := reports(cmd.Context(), conn, &cluster)
			var silent []string
			if unheard == nil || check {
				silent = unconfirmed(cluster, &v)
			}
			verdict := health(cluster, silent...)
			if err := term.print(cluster, func(w io.Writer) {
				writeStatus(w, cluster, verdict)
				writeReports(w, cluster, &v)
			}); err != nil {
				return err
			}
			if check && unheard != nil && fault(cluster) == "" {
				return fmt.Errorf("the nodes could not be asked whether they run, and can read what they host: %w", unheard)
			} else if check && verdict != healthy {
				return fmt.Errorf("the cluster is %s", verdict)
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&check, "check", false, "exit 1 unless the cluster is healthy")
	return cmd
}

// view fetches the --url node's view of the cluster.
func (c *connection) view(ctx context.Context) (cluster api.Cluster, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	err = c.call(ctx, http.MethodGet, "/v1/cluster", nil, &cluster)
	return cluster, err
}

const healthy = "healthy"

// health names the worst thing about a cluster, of which the silent nodes have not reported as ready.
// A risk of its layout comes last, since an operator who has accepted that goes on to stop a node.
func health(cluster api.Cluster, silent ...string) string {
	switch known := fault(cluster); {
	case known != "":
		return known
	case len(silent) > 0:
		return "serving, but degraded: " + strings.Join(silent, ", ") + " did not report as ready"
	case len(cluster.Nodes) == 2: // a majority of two is both
		return "serving, but would stop without either of its two nodes: add a third"
	case cluster.OneReplica:
		return "serving, but keeps one replica of each shard: drain a node before you stop it"
	case cluster.IndispensableMachine != "":
		return "serving, but would stop without machine " + cluster.IndispensableMachine + ": see `keelhaul doctor`"
	default:
		return healthy
	}
}

// fault names the worst thing in a view that is not due to the cluster's layout, if there is any.
func fault(cluster api.Cluster) string {
	switch {
	case !cluster.Initialized && len(cluster.SetAside) > 0:
		return "missing the disks that were set aside on " + strings.Join(cluster.SetAside, ", ") + ": see `keelhaul disk --help`"
	case !cluster.Initialized && cluster.Awaited != "":
		return "yet to admit this node"
	case !cluster.Initialized:
		return "not founded yet"
	case len(cluster.MetHistories) > 0:
		return "stopped, since it has met another history"
	case cluster.Shards.Lost > 0 || cluster.DirectoryLost:
		return "missing disks that it cannot do without: put them back, or see `keelhaul recover`"
	case !cluster.InMajority:
		return "out of this node's reach: it is in a minority"
	case cluster.Successor != "":
		return "stopped for good, since cluster " + cluster.Successor + " has been promoted in its place"
	case cluster.StandbyOf != "" && cluster.Shards.Unavailable+cluster.Shards.UnderReplicated == 0:
		return "a standby: see `keelhaul standby status`"
	case cluster.StandbyOf != "":
		return "a standby, and degraded: see `keelhaul doctor`"
	case cluster.Waiting != "":
		return "not yet served by this node"
	case cluster.Shards.Unavailable > 0:
		return "partly unavailable"
	case cluster.Shards.Stalled > 0:
		return "partly stalled"
	case len(cluster.Unreadable) > 0:
		return "partly waiting, for a build that can read its values: see `keelhaul doctor`"
	case cluster.Surveying:
		return "serving, but has yet to find out whether its builds can read its values: look again"
	case slices.ContainsFunc(cluster.Nodes, func(n api.Node) bool { return n.NearlyFull }):
		return "short of disk space: see `keelhaul doctor`"
	case alive(cluster) < len(cluster.Nodes), cluster.Shards.UnderReplicated > 0 && len(cluster.Nodes) != 2 && !cluster.OneReplica:
		return "serving, but degraded"
	default:
		return ""
	}
}

func alive(cluster api.Cluster) (n int) {
	for _, node := range cluster.Nodes {
		if node.State == api.NodeAlive {
			n++
		}
	}
	return n
}

// unconfirmed names the nodes that have not told this very command that they are ready. Gossip takes seconds to miss one.
func unconfirmed(cluster api.Cluster, v *api.Vitals) (names []string) {
	for _, n := range cluster.Nodes {
		if r := v.Reports[n.Name]; r == nil || r.Waiting != "" {
			names = append(names, n.Name)
		}
	}
	return names
}

func writeStatus(w io.Writer, cluster api.Cluster, verdict string) {
	fmt.Fprintf(w, "As %s sees it, the cluster is %s.\n", cluster.Node, verdict)
	if cluster.Waiting != "" {
		fmt.Fprintf(w, "It takes no sends: %s\n", cluster.Waiting)
	} else if cluster.AwaitsVouch != "" {
		fmt.Fprintf(w, "It takes sends, but %s\n", cluster.AwaitsVouch)
	}
	fmt.Fprintln(w)
	if cluster.Initialized {
		shards := cluster.Shards
		row(w, "Cluster:", cluster.ID)
		row(w, "History:", cluster.History)
		row(w, "Version:", cluster.Version)
		row(w, "Shards:", fmt.Sprintf("%d (%d unavailable, %d under-replicated)", shards.Total, shards.Unavailable, shards.UnderReplicated))
	}
	if cluster.RetentionMs != 0 {
		row(w, "Retention:", showDays(cluster.RetentionMs))
	}
	if cluster.DisksNeverRestored {
		row(w, "Disks:", "never restored")
	}
	if cluster.Unconfirmed != nil {
		row(w, "Settings:", "unconfirmed since a recovery, so no history expires; see `keelhaul set confirm --help`")
	}
	if cluster.CallsHeld != "" {
		row(w, "Calls:", "held since a restore or a recovery; see `keelhaul calls --help`")
	}
	if cluster.CallsUnsettled != "" {
		row(w, "Calls:", "released, but those that may repeat a lost one are parked; see `keelhaul calls settle --help`")
	}
	for _, hold := range cluster.HeldServices {
		row(w, "Calls:", "to "+printable(hold.Service)+" are held by an operator")
	}
	if cluster.Shards.Stalled > 0 {
		row(w, "Stalled:", count(cluster.Shards.Stalled, "shard")+", with work that does not commit; see `keelhaul doctor`")
	}
	if cluster.Shards.Moving > 0 {
		row(w, "Moving:", count(cluster.Shards.Moving, "shard"))
	}
	if cluster.Shards.Lost > 0 {
		row(w, "Lost:", fmt.Sprintf("%s, such as %v", count(cluster.Shards.Lost, "shard"), cluster.LostShards[:min(len(cluster.LostShards), 10)]))
	}
	if cluster.Awaited != "" {
		row(w, "Cluster:", cluster.Awaited)
	}
	if len(cluster.SetAside) > 0 {
		row(w, "Disks set aside:", strings.Join(cluster.SetAside, ", "))
	}
	row(w, "Nodes:", fmt.Sprintf("%d (%d alive)", len(cluster.Nodes), alive(cluster)))
	fmt.Fprintln(w)
	row(w, "NAME", "STATE", "HOSTS", "REPLICAS", "MACHINE", "ZONE", "ADDRESS", "URL", "BUILD")
	for _, n := range cluster.Nodes {
		if n.Behind {
			n.State += ", behind"
		}
		if n.NearlyFull {
			n.State += ", nearly full"
		}
		if n.Stalled > 0 {
			n.State += ", stalled"
		}
		if n.Shed > 0 {
			n.State += fmt.Sprintf(", shed %d", n.Shed)
		}
		row(w, n.Name, n.State, n.Hosts, n.Replicas, n.Machine, n.Zone, n.Address, n.URL, escapeControls(n.Build))
	}
}

// reports adds to a view what only the nodes themselves know. They cannot be asked with a token that may not read.
func reports(ctx context.Context, conn *connection, cluster *api.Cluster) (v api.Vitals, err error) {
	ctx, cancel := context.WithTimeout(ctx, conn.timeout)
	defer cancel()
	err = conn.call(ctx, http.MethodGet, "/v1/cluster/vitals", nil, &v)
	for i, n := range cluster.Nodes {
		if r := v.Reports[n.Name]; r != nil {
			cluster.Nodes[i].Build = r.Build
		}
	}
	unreadable, _, looking := v.Unreadable()
	cluster.Unreadable, cluster.Surveying = unreadable, len(looking) > 0
	return v, err
}

func writeReports(w io.Writer, cluster api.Cluster, v *api.Vitals) {
	for _, u := range cluster.Unreadable {
		fmt.Fprintf(w, "\nWaiting: %s\n", escapeControls(u.String()))
	}
	gap := "\n"
	if sweep := v.Sweep(); cluster.Sweeping || sweep != (api.SweepReport{}) {
		fmt.Fprintf(w, "\n%s See `keelhaul sweep`.\n", describeSweep(cluster.Sweeping, sweep))
	}
	for _, n := range cluster.Nodes {
		if r := v.Reports[n.Name]; r != nil && r.Overload != nil {
			fmt.Fprintf(w, "%s%s is overloaded: %v.\n", gap, n.Name, r.Overload)
			gap = ""
		}
	}
	for _, hold := range slices.Concat(vitals.RepairWaits(v), vitals.MailHolds(v)) {
		fmt.Fprintf(w, "%s%s %s\n", gap, hold.Problem, hold.Advice)
		gap = ""
	}
}

func placementCommand(conn *connection, term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:     "placement TYPE/KEY",
		Short:   "Show which nodes host and store an actor",
		Example: "  keelhaul placement shipment/box-1",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			actor, err := parseActor(args[0])
			if err != nil {
				return err
			}
			var p api.Placement
			if err := conn.call(cmd.Context(), http.MethodGet, api.ActorPath(actor)+"/placement", nil, &p); err != nil {
				return err
			}
			return conn.withClient(cmd.Context(), actor, func(context.Context, *client.Client, ident.Actor) error { // which checks the key
				return term.print(p, func(w io.Writer) {
					row(w, "SHARD", "HOST", "REPLICAS")
					row(w, p.Shard, p.Host, strings.Join(p.Replicas, ", "))
				})
			})
		},
	}
}

func parseActor(arg string) (ident.Actor, error) {
	actor, ok := ident.ParseActor(arg)
	if !ok {
		return actor, usagef("%q is not an actor; write TYPE/KEY, such as shipment/box-1, with a key of 1 to %d bytes", arg, ident.MaxKeyBytes)
	}
	return actor, nil
}
