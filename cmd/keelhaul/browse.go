package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func listCommand(conn *connection, term *terminal) *cobra.Command {
	var after, prefix string
	var limit int
	cmd := &cobra.Command{
		Use:     "list TYPE",
		Short:   "List the actors of a type that have state",
		Example: "  keelhaul list account --limit 20",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if limit < 1 {
				return usagef("--limit must be at least 1")
			}
			list := api.ActorList{Actors: []api.ListedActor{}, Next: after}
			for more := true; more; more = list.Next != "" && len(list.Actors) < limit {
				page, err := listPage(cmd.Context(), conn, args[0], prefix, list.Next, limit-len(list.Actors))
				if err != nil {
					return err
				}
				list.Actors, list.Next = append(list.Actors, page.Actors...), page.Next
			}
			if list.Next != "" {
				defer fmt.Fprintf(term.log, "There may be more: go on with --after=%s\n", list.Next)
			}
			return term.print(list, func(w io.Writer) {
				row(w, "KEY", "POSITION")
				for _, a := range list.Actors {
					row(w, printable(a.Key), a.Position)
				}
			})
		},
	}
	cmd.Flags().StringVar(&prefix, "prefix", "", "only those whose keys begin with this")
	cmd.Flags().StringVar(&after, "after", "", "where an earlier list stopped")
	cmd.Flags().IntVar(&limit, "limit", 1000, "the most actors to show")
	return cmd
}

func watchCommand(conn *connection, term *terminal) *cobra.Command {
	var from, lastToken uint64
	cmd := &cobra.Command{
		Use:     "watch TYPE/KEY",
		Short:   "Show an actor's turns as they are committed, until interrupted",
		Long:    "Watch prints a line for each turn; with --json, a document on each line.",
		Example: "  keelhaul watch account/acme --from 1",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			ctx := cmd.Context() // without --timeout
			show := func(_ context.Context, cluster *client.Client, of ident.Actor) error {
				turns := cluster.Watch(ctx, of.Type, of.Key, from)
				if lastToken > 0 {
					turns = cluster.WatchAfter(ctx, of.Type, of.Key, from-1, lastToken)
				}
				for turn, err := range turns {
					if err == nil {
						err = writeTurn(term, turn)
					}
					if err != nil && ctx.Err() == nil {
						return err
					}
				}
				return nil
			}
			if from > 0 {
				return conn.withActor(ctx, args[0], show)
			} else if lastToken > 0 {
				return usagef("--last-token needs --from")
			}
			// Any wait before it asks where the actor is could skip turns. That question fails soon by itself.
			of, err := parseActor(args[0])
			if err != nil {
				return err
			}
			if err = conn.withClient(ctx, of, show); transient(err) {
				return cmp.Or(wrongAddress(ctx, conn), err)
			}
			return err
		},
	}
	cmd.Flags().Uint64Var(&from, "from", 0, "the first position to show (default: the next turn)")
	cmd.Flags().Uint64Var(&lastToken, "last-token", 0, "the token of the turn before --from, which is needed after a forced recovery or a restore")
	return cmd
}

// wrongAddress makes a brief health check, and returns its error if waiting cannot cure that.
func wrongAddress(ctx context.Context, conn *connection) error {
	ctx, cancel := context.WithTimeout(ctx, min(conn.timeout, 5*time.Second))
	defer cancel()
	if err := conn.read(ctx, "/healthz", nil, 0); !transient(err) {
		return err
	}
	return nil
}

func writeTurn(term *terminal, turn api.Turn) error {
	if term.json {
		return json.NewEncoder(term.out).Encode(turn)
	}
	when := time.UnixMilli(turn.TimeMs).UTC().Format("15:04:05.000")
	_, err := fmt.Fprintf(term.out, "%d  %s  %s  %s  %s  %s\n", turn.Position, when, turn.Node, turn.Message, turn.Outcome, clip(string(turn.Body)))
	return err
}
