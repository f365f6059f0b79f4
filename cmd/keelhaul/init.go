package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const initPoll = 200 * time.Millisecond

func initCommand(conn *connection, term *terminal) *cobra.Command {
	var request api.Init
	var retention, wait time.Duration
	var ifNew bool
	cmd := &cobra.Command{
		Use:   "init --nodes N",
		Short: "Found a cluster, once its nodes have met",
		Long: `Init waits until N nodes have started and found each other, founds the cluster
on them, and returns once it takes sends. It may be run before any node is up.
A cluster is founded only once; nodes that start later join it by themselves.`,
		Example: "  keelhaul --url http://10.0.0.1:7700 init --nodes 3",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if request.Nodes < 1 {
				return usagef("--nodes must be at least 1")
			}
			if request.RetentionMs = retention.Milliseconds(); request.RetentionMs == 0 && cmd.Flags().Changed("retention") {
				return usagef("--retention must be at least 7s") // the request's zero would mean the default
			}
			ctx, cancel := context.WithTimeout(cmd.Context(), wait)
			defer cancel()
			cluster, err := found(ctx, conn, term.log, request)
			if ifNew && api.HasCode(err, api.CodeAlreadyInitialized) {
				return term.print(cluster, func(w io.Writer) { fmt.Fprintln(w, "The cluster was already founded, and is unchanged.") })
			}
			if err != nil {
				return err
			}
			return term.print(cluster, func(w io.Writer) {
				fmt.Fprintf(w, "Founded cluster %s: %s, %s.\n",
					cluster.ID, count(len(cluster.Nodes), "node"), count(cluster.Shards.Total, "shard"))
			})
		},
	}
	flags := cmd.Flags()
	flags.IntVar(&request.Nodes, "nodes", 0, "how many nodes to wait for")
	flags.IntVar(&request.Shards, "shards", 0, "how many shards to start with (default: to suit the nodes)")
	flags.IntVar(&request.Replicas, "replicas", 0, "copies of each shard (default 3)")
	flags.DurationVar(&retention, "retention", 0, "how long history is kept, and the ids of messages that have ForgetID; at least 7s (default 168h)")
	flags.BoolVar(&request.DisksNeverRestored, "disks-never-restored", false, neverRestoredUsage)
	flags.DurationVar(&wait, "wait", 10*time.Minute, "how long to wait for the nodes")
	flags.BoolVar(&ifNew, "if-new", false, "exit 0, and change nothing, if the cluster is already founded")
	_ = cmd.MarkFlagRequired("nodes")
	return cmd
}

// found takes the --url node from not yet running to ready, saying what it is
// waiting for whenever that changes.
func found(ctx context.Context, conn *connection, log io.Writer, request api.Init) (api.Cluster, error) {
	// Two nodes that have not met must not each be asked to found a cluster.
	others := conn.urls[1:]
	conn.urls = conn.urls[:1]

	asked := false // an earlier request of ours may have founded the cluster
	for said := ""; ; {
		cluster, err := conn.view(ctx)
		var waiting string
		switch {
		case err != nil && !transient(err):
			return cluster, err
		case err != nil && request.Restore != nil && anyTakesWrites(ctx, conn, others):
			return cluster, api.Errorf(api.CodeAlreadyInitialized, "the cluster is already founded") // the restore checks by whom
		case err != nil:
			waiting = conn.urls[0] + " to come up"
		case asked && takesWrites(cluster):
			return cluster, nil
		case cluster.Initialized && asked:
			waiting = "the new cluster to take sends"
		case !cluster.Initialized && len(cluster.SetAside) > 0:
			return cluster, api.Errorf(api.CodeConflict, "no cluster may be founded on these nodes, since their own is %s", health(cluster))
		case !cluster.Initialized && alive(cluster) < request.Nodes:
			waiting = fmt.Sprintf("%d nodes to meet (%d so far)", request.Nodes, alive(cluster))
		default:
			err := conn.call(ctx, http.MethodPost, "/v1/cluster/init", request, nil)
			switch {
			case err == nil, asked && api.HasCode(err, api.CodeAlreadyInitialized):
				waiting = said
			case transient(err):
				waiting = fmt.Sprintf("the nodes to agree (%v)", err)
			default:
				return cluster, err
			}
			asked = true
		}
		// A request that ctx cut short says nothing new of the cluster.
		if waiting != said && (said == "" || ctx.Err() == nil) {
			fmt.Fprintln(log, "Waiting for", waiting)
			said = waiting
		}
		if !wake.After(ctx, initPoll) {
			return cluster, fmt.Errorf("gave up waiting for %s: %w; check the nodes' logs and --join flags, or raise --wait", said, ctx.Err())
		}
	}
}

// takesWrites reports whether a node is in a founded cluster, and ready for sends or for a restore's rows.
func takesWrites(cluster api.Cluster) bool {
	return cluster.Initialized && cluster.InMajority && (cluster.Waiting == "" || cluster.Restoring)
}

// anyTakesWrites asks each of the nodes in turn.
func anyTakesWrites(ctx context.Context, conn *connection, urls []string) bool {
	for _, url := range urls {
		node := &connection{urls: []string{url}, timeout: conn.timeout, http: conn.http, proxy: conn.proxy}
		if cluster, err := node.view(ctx); err == nil && takesWrites(cluster) {
			return true
		}
	}
	return false
}
