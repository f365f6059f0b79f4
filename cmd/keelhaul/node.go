package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const drainPoll = 250 * time.Millisecond

func nodeCommand(conn *connection, term *terminal) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "node",
		Short: "Take a node out of the cluster",
		Long: `To shrink the cluster, drain a node, remove it, and then stop it. A node that is
dead for good needs only to be removed. A restart needs neither. Any step that would
cost a shard or the cluster its majority is refused.`,
	}
	cmd.AddCommand(
		nodeAction(conn, term, api.Drain, "Move a node's replicas to the others", "%s keeps nothing now, and can be removed.", undrained),
		nodeAction(conn, term, api.Resume, "Let a drained node take its share again", "%s takes its share again.", nil),
		nodeAction(conn, term, api.Remove, "Take a drained or dead node off the roster", "%s is removed, and can be stopped.", unrebuilt),
	)
	return cmd
}

// A progress says what is still to happen after an action on a node, or "".
type progress func(cluster api.Cluster, name string) (string, error)

func nodeAction(conn *connection, term *terminal, action api.NodeAction, short, done string, remaining progress) *cobra.Command {
	var detach bool
	cmd := &cobra.Command{
		Use:   string(action) + " NAME",
		Short: short,
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			change := api.NodeChange{Name: args[0], Action: action}
			cluster, err := changeNode(cmd.Context(), conn, change)
			message := fmt.Sprintf(done, change.Name)
			if detach {
				message = "Begun. `keelhaul status` shows the progress."
			} else if err == nil && remaining != nil {
				cluster, err = follow(cmd.Context(), conn, term.log, cluster, change, remaining)
			}
			if err != nil {
				return err
			}
			return term.print(cluster, func(w io.Writer) { fmt.Fprintln(w, message) })
		},
	}
	if remaining != nil {
		cmd.Flags().BoolVar(&detach, "no-wait", false, "do not wait for the replicas to move")
	}
	return cmd
}

// changeNode gives an order until it is answered.
func changeNode(ctx context.Context, conn *connection, change api.NodeChange) (cluster api.Cluster, err error) {
	var wasMember, repeated bool
	if change.Action == api.Remove { // to tell a removal that has worked unanswered from a mistyped name
		before, _ := conn.view(ctx)
		wasMember = !slices.Contains([]string{"", api.NodeJoining}, stateOfNode(before, change.Name))
	}
	err = conn.insist(ctx, func(time.Time) error {
		err := conn.call(ctx, http.MethodPost, "/v1/cluster/nodes", change, &cluster)
		if problem, ok := errors.AsType[*api.Error](err); ok && problem.Code == api.CodeNotFound && wasMember && repeated {
			if cluster, err = conn.view(ctx); err == nil && stateOfNode(cluster, change.Name) != "" && cluster.Node != change.Name {
				return api.Errorf(api.CodeUnavailable, "%s is removed, but %s has not heard of that yet", change.Name, cluster.Node)
			}
		}
		repeated = true
		return err
	})
	return cluster, err
}

// stateOfNode is empty for a node that is not listed.
func stateOfNode(cluster api.Cluster, name string) string {
	if i := slices.IndexFunc(cluster.Nodes, func(n api.Node) bool { return n.Name == name }); i >= 0 {
		return cluster.Nodes[i].State
	}
	return ""
}

// follow polls until nothing remains, and says what does whenever that changes.
func follow(ctx context.Context, conn *connection, log io.Writer, cluster api.Cluster, change api.NodeChange, remaining progress) (api.Cluster, error) {
	knewOfDrain := map[string]bool{} // by whose view it is: another may be behind, but none goes back
	for said := ""; ; {
		switch state := stateOfNode(cluster, change.Name); {
		case change.Action != api.Drain:
		case state == api.NodeDraining:
			knewOfDrain[cluster.Node] = true
		case state == api.NodeAlive && knewOfDrain[cluster.Node]:
			return cluster, fmt.Errorf("%s is no longer draining: it was resumed or replaced meanwhile", change.Name)
		}
		left, err := remaining(cluster, change.Name)
		if left == "" || err != nil {
			return cluster, err
		}
		if left != said {
			fmt.Fprintln(log, "Waiting:", left)
			said = left
		}
		if !wake.After(ctx, drainPoll) {
			return cluster, fmt.Errorf("stopped watching (%w); the cluster carries on by itself", ctx.Err())
		}
		switch latest, err := conn.view(ctx); {
		case err != nil && !transient(err):
			return cluster, err
		case err != nil:
		case latest.ID == cluster.ID && latest.InMajority, change.Action == api.Remove && latest.Node == change.Name:
			cluster = latest
		default: // a node with an empty disk counts no replicas, and one that is cut off sees no progress
			conn.urls = slices.Concat(conn.urls[1:], conn.urls[:1])
		}
	}
}

func undrained(cluster api.Cluster, name string) (string, error) {
	i := slices.IndexFunc(cluster.Nodes, func(n api.Node) bool { return n.Name == name })
	switch {
	case i < 0:
		return "", fmt.Errorf("%s was removed meanwhile", name)
	case cluster.Nodes[i].State == api.NodeAlive:
		return fmt.Sprintf("%s is not draining, as %s sees it: it was resumed, or the news is on its way", name, cluster.Node), nil
	case cluster.Nodes[i].Replicas > 0:
		return fmt.Sprintf("%s still keeps %s", name, count(cluster.Nodes[i].Replicas, "replica")), nil
	case cluster.Nodes[i].Directory:
		return name + " still keeps a replica of the directory", nil
	case cluster.Shards.Moving > 0: // only the row of a shard at rest lists all its replicas
		return fmt.Sprintf("%s still moving, perhaps by way of %s", count(cluster.Shards.Moving, "shard"), name), nil
	}
	return "", nil
}

func unrebuilt(cluster api.Cluster, name string) (string, error) {
	// A node that has been removed knows no more of the cluster. And if nothing is
	// moving, a shard that lacks a replica does so for another reason.
	if cluster.Node == name || cluster.Shards.UnderReplicated == 0 || cluster.Shards.Moving == 0 {
		return "", nil
	}
	return count(cluster.Shards.UnderReplicated, "shard") + " to be rebuilt", nil
}
