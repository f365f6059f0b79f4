package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// retriesAtOnce is how many parked calls the command has under way.
const retriesAtOnce = 16

func callsRetry(conn *connection, term *terminal) *cobra.Command {
	var doubt string
	cmd := &cobra.Command{
		Use:   "retry --doubt DOUBT",
		Short: "Send all the calls that are parked for one doubt",
		Long: `A call that may be wrong whether it leaves or not is parked, and "keelhaul parked"
says why. First "calls answer" those that the services' books show to be done. This
sends the rest. "keelhaul parked retry" sends a single one.

If "calls check" finds no unknown key, no lost call had another key. All that are
parked for key_may_differ may then leave, unless repeated mail was let through.`,
		Example: "  keelhaul calls retry --doubt key_may_differ",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !slices.Contains(api.CallDoubts, doubt) {
				return usagef("--doubt must be one of %s", strings.Join(api.CallDoubts, ", "))
			}
			parked, err := doubtful(cmd.Context(), conn)
			if err != nil {
				return err
			}
			parked = slices.DeleteFunc(parked, func(s api.Stuck) bool { return s.Doubt != doubt })
			sent, failure := retryAll(cmd.Context(), conn, parked)
			err = term.print(map[string]int{"parked": len(parked), "answered": sent}, func(w io.Writer) {
				fmt.Fprintf(w, "The services have answered %d of %s.\n", sent, count(len(parked), "parked call"))
			})
			return errors.Join(err, failure)
		},
	}
	cmd.Flags().StringVar(&doubt, "doubt", "", "the `doubt` that \"keelhaul parked\" shows: "+strings.Join(api.CallDoubts, ", "))
	return cmd
}

// retryAll tries each once, and returns the first failure. A call that fails stays parked.
func retryAll(ctx context.Context, conn *connection, parked []api.Stuck) (answered int, _ error) {
	var retries errgroup.Group
	var done atomic.Int64
	retries.SetLimit(retriesAtOnce)
	for _, s := range parked {
		retries.Go(func() error {
			if err := conn.call(ctx, http.MethodPost, "/v1/parked/retry", api.Unpark{Actor: s.Actor, ID: s.ID}, nil); err != nil {
				return fmt.Errorf("%s: %w", printable(s.Actor), err)
			}
			done.Add(1)
			return nil
		})
	}
	err := retries.Wait()
	return int(done.Load()), err
}

// doubtful lists the mail and the calls that are parked for an operator's verdict.
func doubtful(ctx context.Context, conn *connection) (parked []api.Stuck, _ error) {
	for after, more := "", true; more; more = after != "" {
		var page api.StuckList
		if err := conn.get(ctx, "/v1/parked?after="+url.QueryEscape(after), &page); err != nil {
			return nil, err
		} else if len(page.Unreachable) > 0 {
			const why = "what is parked cannot be listed, since the shards %v did not answer"
			return nil, api.Errorf(api.CodeUnavailable, why, page.Unreachable)
		}
		parked = append(parked, slices.DeleteFunc(page.Messages, func(s api.Stuck) bool { return s.Doubt == "" })...)
		after = page.Next
	}
	return parked, nil
}
