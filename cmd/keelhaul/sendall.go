package main

import (
	"context"
	"fmt"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/bulk"
)

func sendAllCommand(conn *connection, term *terminal) *cobra.Command {
	var id, prefix string
	cmd := &cobra.Command{
		Use:   "send-all TYPE MESSAGE [BODY] --id ID",
		Short: "Send one message to every actor of a type",
		Long: `Send-all sends a message to each actor of a type that has state. BODY is as for send.
An actor that fails is named, and the rest go on. To resume, run the command again
with the same --id: no actor takes it twice, but those that are new by then get it too.`,
		Example: `  keelhaul send-all shipment carrier_event '{"code": "rerouted"}' --id suez-1 --rate 5000`,
		Args:    cobra.RangeArgs(2, 3),
	}
	j := newSendingJob(conn, term, cmd)
	j.anyOrder, j.ifState = true, true // the list may be old by the time that a message arrives
	cmd.Flags().StringVar(&id, "id", "", "the message's id, at every actor")
	cmd.Flags().StringVar(&prefix, "prefix", "", "only to those whose keys begin with this")
	_ = cmd.MarkFlagRequired("id")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		ctx := cmd.Context()
		switch {
		case !api.ValidID(id):
			return usagef("--id must be %s", api.IDRule)
		case prefix == "" && cmd.Flags().Changed("prefix"): // as from an unset variable
			return usagef("--prefix is empty; leave the flag out to send to all")
		case args[1] == api.EraseMessage:
			return usagef("use keelhaul erase")
		}
		body, err := readBody(ctx, term, args[2:])
		if err != nil {
			return err
		} else if err := conn.get(ctx, api.WebhookPath(args[0], args[1]), nil); err != nil { // once, rather than for every actor
			return err
		}
		var cluster api.Cluster
		if err := conn.get(ctx, "/v1/cluster", &cluster); err != nil {
			return err
		} else if cluster.Version == 0 {
			return api.Errorf(api.CodeUnavailable, "the node does not know its cluster's version yet")
		} else if cluster.Version < api.IfStateVersion {
			return fmt.Errorf("send-all needs cluster version %d, or it could give erased actors a state again, and this cluster has %d: finish its upgrade first", api.IfStateVersion, cluster.Version)
		}
		return j.send(ctx, j.toEach(ctx, prefix, client.Message{Type: args[0], Name: args[1], ID: id, Body: body}))
	}
	return cmd
}

// toEach addresses a message to the actors of its type whose keys have a prefix.
func (j *bulkJob) toEach(ctx context.Context, prefix string, m client.Message) bulk.Items {
	return func(yield func(bulk.Item, error) bool) {
		for after, more := "", true; more; more = after != "" {
			page, err := listPage(ctx, j.conn, m.Type, prefix, after, api.MaxListed)
			if err != nil {
				yield(bulk.Item{}, err)
				return
			}
			for _, a := range page.Actors {
				j.meter.Reach(float64(ident.Actor{Type: m.Type, Key: a.Key}.Slice()+1) / ident.Slices) // the list is in that order
				if m.Key = a.Key; !yield(bulk.Item{Message: m}, nil) {
					return
				}
			}
			after = page.Next
		}
	}
}

func listPage(ctx context.Context, conn *connection, actorType, prefix, after string, limit int) (page api.ActorList, err error) {
	err = conn.get(ctx, fmt.Sprintf("/v1/actors/%s?prefix=%s&after=%s&limit=%d", url.PathEscape(actorType), url.QueryEscape(prefix), url.QueryEscape(after), limit), &page)
	page.Actors = page.Within(prefix)
	return page, err
}
