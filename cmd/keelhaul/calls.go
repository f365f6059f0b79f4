package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// heldNotice follows every restore and recovery.
const heldNotice = "Calls to services are held. Have the lost messages sent again, compare `keelhaul calls list` with each service's books, " +
	"and then run `keelhaul calls release --keys FILE`, with the keys that the services have had since."

func callsCommand(conn *connection, term *terminal) *cobra.Command {
	cmd := callsList(conn, term)
	cmd.Use, cmd.Short = "calls", "List, end, hold and release the calls that actors make to services"
	cmd.Long = `A call is pending from its turn until its service answers. With no command, the
pending calls are listed.

After a restore or a recovery no call leaves, since the services may remember
calls whose turns were lost. Have the lost messages sent again, compare the list
with each service's books, answer or skip the repeats, check the keys that the
services have had against the cluster's, and then release the rest.`
	cmd.AddCommand(callsList(conn, term), callsAnswer(conn, term), callsSkip(conn, term), callsCheck(conn, term), callsHold(conn, term), callsRelease(conn, term), callsRetry(conn, term), callsSettle(conn, term))
	return cmd
}

func callsList(conn *connection, term *terminal) *cobra.Command {
	var (
		failing bool
		limit   int
	)
	cmd := &cobra.Command{
		Use:   "list",
		Short: "List the pending calls, with their last errors, and whether they are held",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if limit < 0 {
				return usagef("--limit cannot be negative")
			}
			list, more, err := listCalls(cmd.Context(), conn, failing, limit)
			if err != nil {
				return err
			}
			if err := term.print(list, func(w io.Writer) { writeCalls(w, list, failing) }); err != nil {
				return err
			}
			if more {
				fmt.Fprintln(term.log, "There may be more; raise --limit to see them.")
			}
			return incomplete(list)
		},
	}
	cmd.Flags().BoolVar(&failing, "failing", false, "list only those whose last attempts have failed")
	cmd.Flags().IntVar(&limit, "limit", 0, "the most calls to list (default: all)")
	return cmd
}

func incomplete(list api.CallList) error {
	if len(list.Unreachable) == 0 {
		return nil
	}
	return api.Errorf(api.CodeUnavailable, "the list of calls leaves out the shards %v, which did not answer", list.Unreachable)
}

// listCalls has each call once. A limit of 0 is none.
func listCalls(ctx context.Context, conn *connection, failing bool, limit int) (all api.CallList, more bool, err error) {
	all.Calls = []api.Call{}
	seen := map[[2]string]bool{}
	for first, after := true, ""; first || after != ""; first = false {
		var page api.CallList
		if err := conn.get(ctx, fmt.Sprintf("/v1/calls?failing=%t&after=%s", failing, url.QueryEscape(after)), &page); err != nil {
			return all, false, err
		} else if !first && page.Hold != all.Hold {
			return all, false, api.Errorf(api.CodeUnavailable, "calls were held or released while they were being listed; list them again")
		}
		all.Held, all.Hold, all.Unreachable = page.Held, page.Hold, append(all.Unreachable, page.Unreachable...)
		all.HeldServices = page.HeldServices
		for _, call := range page.Calls {
			if id := [2]string{call.Actor, call.ID}; seen[id] {
				continue
			} else if seen[id] = true; len(all.Calls) == limit && limit > 0 {
				return all, true, nil
			}
			all.Calls = append(all.Calls, call)
		}
		after = page.Next
	}
	return all, false, nil
}

func writeCalls(w io.Writer, list api.CallList, failing bool) {
	if len(list.Calls) == 0 && failing {
		fmt.Fprintln(w, "No call is failing.")
	} else if len(list.Calls) == 0 {
		fmt.Fprintln(w, "No call is pending.")
	} else {
		row(w, "ACTOR", "ID", "SERVICE", "NAME", "REQUEST", "STATE", "ATTEMPTS", "LAST ERROR")
	}
	for _, call := range list.Calls {
		row(w, printable(call.Actor), call.ID, call.Service, printable(call.Name), printable(fmt.Sprintf("%.100s", call.Request)),
			stateOfCall(call), call.Attempts, printable(fmt.Sprintf("%.160s", call.LastError)))
	}
	for _, hold := range list.HeldServices {
		fmt.Fprintln(w)
		writeServiceHold(w, hold)
	}
	if list.Held {
		fmt.Fprintf(w, "\nCalls are held. A call's key is its id up to the ~. Once the repeats are answered or skipped: keelhaul calls release --hold %s --keys FILE\n", list.Hold)
	}
}

// expired reports whether a release would end a call without an attempt.
func expired(call api.Call) bool { return call.Held && call.DeadlineMs != 0 }

func stateOfCall(call api.Call) string {
	state := "pending"
	switch {
	case call.Ending:
		state = "ending"
	case call.Parked:
		state = "parked"
	case expired(call):
		state = "held, EXPIRED"
	case call.Held:
		state = "held"
	case call.Doubt != "":
		state = "to be parked"
	case call.LastError != "":
		state = "failing"
	}
	if call.KeyMayDiffer {
		return state + ", MAY REPEAT UNDER ANOTHER KEY"
	} else if call.MayRepeat {
		return state + ", may repeat"
	}
	return state
}

const underWayHelp = "No further attempt is made. If one is under way, and the service answers it, that answer counts instead."

func callsAnswer(conn *connection, term *terminal) *cobra.Command {
	var reply, refusal string
	cmd := &cobra.Command{
		Use:     "answer TYPE/KEY ID (--reply JSON | --refuse REASON)",
		Short:   "End a call with the answer that the service's books show",
		Long:    "The call's sequel gets the reply or the refusal, as if from the service.\n" + underWayHelp,
		Example: `  keelhaul calls answer account/acme 7b0c9d52-...~1f --reply '{"cents": 500}'`,
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			if refusal == "" && !json.Valid([]byte(reply)) {
				return usagef("give --reply as JSON, or a reason to --refuse")
			}
			return endCall(cmd.Context(), conn, term, "answer", api.EndCall{Actor: args[0], ID: args[1], Reply: json.RawMessage(reply), Refusal: refusal})
		},
	}
	cmd.Flags().StringVar(&reply, "reply", "", "the service's reply, as `JSON`")
	cmd.Flags().StringVar(&refusal, "refuse", "", "the `reason` for which the service has refused, or would")
	cmd.MarkFlagsMutuallyExclusive("reply", "refuse")
	return cmd
}

func callsSkip(conn *connection, term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:     "skip TYPE/KEY ID",
		Aliases: []string{"cancel"},
		Short:   "End a call without an answer",
		Long:    "The call's sequel is told that an operator has skipped it, and whether the service may have acted.\n" + underWayHelp,
		Args:    cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return endCall(cmd.Context(), conn, term, "skip", api.EndCall{Actor: args[0], ID: args[1]})
		},
	}
}

func endCall(ctx context.Context, conn *connection, term *terminal, verb string, order api.EndCall) error {
	if err := conn.call(ctx, http.MethodPost, "/v1/calls/"+verb, order, nil); err != nil {
		return err
	}
	return term.print(order, func(w io.Writer) {
		fmt.Fprintf(w, "No further attempt is made. The history of %s will show how the call has ended.\n", printable(order.Actor))
	})
}
