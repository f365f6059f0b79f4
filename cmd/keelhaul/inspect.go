package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func itemsCommand(conn *connection, term *terminal) *cobra.Command {
	var after string
	var limit int
	cmd := &cobra.Command{
		Use:     "items TYPE/KEY COLLECTION",
		Short:   "Show the items of one of an actor's collections",
		Example: "  keelhaul items account/acme invoices --limit 20",
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if limit < 1 {
				return usagef("--limit must be at least 1")
			}
			return conn.withActor(cmd.Context(), args[0], func(ctx context.Context, cluster *client.Client, of ident.Actor) error {
				page := struct {
					Items []api.Item `json:"items"`
					Next  string     `json:"next,omitempty"`
				}{Items: []api.Item{}}
				for item, err := range cluster.Items(ctx, of.Type, of.Key, args[1], after) {
					if err != nil {
						return err
					} else if len(page.Items) == limit {
						page.Next = page.Items[limit-1].Key
						defer fmt.Fprintln(term.log, "There are more: give the last key as --after.")
						break
					}
					page.Items = append(page.Items, api.Item{Key: item.Key, Value: item.Value})
				}
				return term.print(page, func(w io.Writer) {
					row(w, "KEY", "VALUE")
					for _, item := range page.Items {
						row(w, printable(item.Key), clip(string(item.Value)))
					}
				})
			})
		},
	}
	cmd.Flags().StringVar(&after, "after", "", "begin after this key")
	cmd.Flags().IntVar(&limit, "limit", 1000, "the most items to show")
	return cmd
}

func pendingCommand(conn *connection, term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:     "pending TYPE/KEY",
		Short:   "Show an actor's timers, open questions and calls, and undelivered mail",
		Example: "  keelhaul pending shipment/box-1",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return conn.withActor(cmd.Context(), args[0], func(ctx context.Context, cluster *client.Client, of ident.Actor) error {
				pending, err := cluster.Pending(ctx, of.Type, of.Key)
				if err != nil {
					return err
				} else if pending.MoreTimers || pending.MoreOutbox {
					defer fmt.Fprintln(term.log, "There are more: timers and mail each stop at a hundred.")
				}
				return term.print(pending, func(w io.Writer) {
					writePending(w, pending, explainMail(ctx, conn, cluster, of, pending))
				})
			})
		},
	}
}

func writePending(w io.Writer, p client.Pending, notes mailNotes) {
	if len(p.Timers)+len(p.Outbox)+len(p.Parked) == 0 {
		fmt.Fprintln(w, "Nothing is pending.")
		return
	}
	row(w, "WHAT", "MESSAGE", "DUE (UTC)", "NOTES")
	for _, t := range p.Timers {
		what, due := "timer "+t.Name, time.UnixMilli(t.DueMs).UTC().Format(time.DateTime)
		if t.Service != "" {
			what = "call " + t.Exchange + " to " + t.Service
		} else if t.Exchange != "" {
			what = "question " + t.Exchange
		}
		if t.Held {
			due = "when released"
		}
		var notes []string
		if t.Parked {
			notes = append(notes, "parked")
		}
		if t.EveryMs > 0 {
			notes = append(notes, fmt.Sprint("every ", time.Duration(t.EveryMs)*time.Millisecond))
		}
		if t.Attempts > 0 {
			notes = append(notes, count(t.Attempts, "attempt"))
		}
		if t.LastError != "" {
			notes = append(notes, printable(t.LastError))
		}
		row(w, printable(what), t.Message, due, strings.Join(notes, "; "))
	}
	for i, m := range p.Outbox {
		row(w, printable(fmt.Sprintf("mail %d to %s", m.Number, m.To)), cmp.Or(m.Message, "(an answer)"), "", notes.outbox[i])
	}
	for i, m := range p.Parked {
		row(w, printable(fmt.Sprintf("mail %d from %s", m.Number, m.From)), cmp.Or(m.Message, "(an answer)"), "", notes.parked[i])
	}
}
