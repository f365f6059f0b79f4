package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func parkedCommand(conn *connection, term *terminal) *cobra.Command {
	cmd := parkedList(conn, term)
	cmd.Use, cmd.Short = "parked", "List, show, retry and skip messages that keep failing"
	cmd.Long = `A message from an actor or a timer is parked when its handler keeps failing, or the
program has none. It is kept, and holds up only its sender's later messages to the
same actor. It is tried again whenever its actor gets a new host, so deploying a
mended program is enough. With no command, the parked messages are listed.`
	cmd.AddCommand(
		parkedList(conn, term),
		parkedShow(conn, term),
		unparkCommand(conn, term, "retry", "Try a parked message again now", "The message had its turn, at position %d."),
		unparkCommand(conn, term, "skip", "Give up on a parked message, for good; its actor's history records that", "The message was skipped, at position %d."),
	)
	return cmd
}

func parkedList(conn *connection, term *terminal) *cobra.Command {
	var (
		refused bool
		limit   int
	)
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the parked messages",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if limit < 1 {
				return usagef("--limit must be 1 or more")
			}
			kind := "parked"
			if refused {
				kind = "refused"
			}
			list, more, err := listStuck(cmd.Context(), conn, kind, limit)
			if err != nil {
				return err
			}
			if err := term.print(list, func(w io.Writer) { writeStuck(w, kind, list.Messages) }); err != nil {
				return err
			}
			if more {
				fmt.Fprintln(term.log, "There may be more; raise --limit to see them.")
			}
			if len(list.Unreachable) > 0 {
				return api.Errorf(api.CodeUnavailable, "the list leaves out the shards %v, which did not answer", list.Unreachable)
			}
			return nil
		},
	}
	cmd.Flags().BoolVar(&refused, "refused", false, "list instead the messages from actors and timers that were refused")
	cmd.Flags().IntVar(&limit, "limit", 1000, "the most messages to list")
	return cmd
}

func listStuck(ctx context.Context, conn *connection, kind string, limit int) (all api.StuckList, more bool, err error) {
	all.Messages = []api.Stuck{}
	for after := ""; ; {
		var page api.StuckList
		if err := conn.get(ctx, "/v1/"+kind+"?after="+url.QueryEscape(after), &page); err != nil {
			return all, false, err
		}
		all.Messages, all.Unreachable = append(all.Messages, page.Messages...), append(all.Unreachable, page.Unreachable...)
		if len(all.Messages) > limit {
			all.Messages = all.Messages[:limit]
			return all, true, nil
		}
		if after = page.Next; after == "" {
			return all, false, nil
		}
	}
}

func writeStuck(w io.Writer, kind string, messages []api.Stuck) {
	if len(messages) == 0 {
		fmt.Fprintf(w, "No message is %s.\n", kind)
		return
	}
	row(w, "ACTOR", map[string]string{"parked": "ID", "refused": "POSITION"}[kind], "MESSAGE", "FROM", "TIME", "REASON")
	for _, m := range messages {
		row(w, printable(m.Actor), cmp.Or(m.ID, fmt.Sprint(m.Position)), m.Message, stuckSource(m), stuckTime(m), stuckReason(m, 160))
	}
}

// stuckReason begins with the doubt, by which the manual and `calls retry` tell the kinds apart.
func stuckReason(m api.Stuck, length int) string {
	reason := fmt.Sprintf("%.*s", length, m.Reason)
	if m.Doubt != "" {
		reason = m.Doubt + ": " + reason
	}
	return printable(reason)
}

func stuckSource(m api.Stuck) string { return printable(cmp.Or(m.From, "timer "+m.Timer)) }

func stuckTime(m api.Stuck) string { return time.UnixMilli(m.TimeMs).UTC().Format(time.RFC3339) }

func parkedShow(conn *connection, term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:   "show TYPE/KEY ID",
		Short: "Show a parked message, with its body and why it fails",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			var m api.Stuck
			query := url.Values{"actor": {args[0]}, "id": {args[1]}}
			if err := conn.get(cmd.Context(), "/v1/parked/message?"+query.Encode(), &m); err != nil {
				return err
			}
			return term.print(m, func(w io.Writer) {
				row(w, "Message", m.Message)
				row(w, "From", stuckSource(m))
				row(w, "Body", printable(string(m.Body)))
				if r := m.Result; r != nil {
					row(w, "Result", printable(r.Outcome+" "+string(r.Reply)+r.Reason))
				}
				row(w, "Parked", stuckTime(m))
				row(w, "Tries", fmt.Sprintf("%d, the last on %s", m.Tries, m.Node))
				row(w, "Reason", stuckReason(m, len(m.Reason)))
				label := "Crash"
				for line := range strings.Lines(m.Crash) {
					row(w, label, printable(strings.ReplaceAll(strings.TrimRight(line, "\n"), "\t", "    ")))
					label = ""
				}
			})
		},
	}
}

func unparkCommand(conn *connection, term *terminal, verb, short, done string) *cobra.Command {
	return &cobra.Command{
		Use:   verb + " TYPE/KEY ID",
		Short: short,
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			var turn api.Unparked
			if err := conn.call(cmd.Context(), http.MethodPost, "/v1/parked/"+verb, api.Unpark{Actor: args[0], ID: args[1]}, &turn); err != nil {
				return err
			}
			return term.print(turn, func(w io.Writer) {
				if turn.Position == 0 {
					fmt.Fprintln(w, "The message needed no turn: it was a call, which now has its result, or an answer whose asker has timed out.")
				} else {
					fmt.Fprintf(w, done+"\n", turn.Position)
				}
			})
		},
	}
}
