package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// retriesAtOnce is how many parked calls the command has under way.
const retriesAtOnce = 16

func callsRetry(conn *connection, term *terminal) *cobra.Command {
	var doubt string
	cmd := &cobra.Command{
		Use:   "retry --doubt DOUBT",
		Short: "Send all the calls that have one doubt",
		Long: `A call that may be wrong whether it leaves or not is parked, and "keelhaul parked"
says why. First "calls answer" those that the services' books show to be done. This
sends the rest. "keelhaul parked retry" sends a single one.

A call is parked only once its attempt is due, and "calls list" shows those that will be.
This waits for them, and fails if they stay behind a hold, or a backlog that does not move.

If "calls check" finds no unknown key, no lost call had another key. All that are
parked for key_may_differ may then leave, unless repeated mail was let through.`,
		Example: "  keelhaul calls retry --doubt key_may_differ",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if !slices.Contains(api.CallDoubts, doubt) {
				return usagef("--doubt must be one of %s", strings.Join(api.CallDoubts, ", "))
			}
			r := doubtRetry{conn: conn, doubt: doubt, tried: map[api.Unpark]bool{}}
			failure := r.run(cmd.Context())
			if failure != nil && len(r.tried) == 0 {
				return failure
			}
			err := term.print(map[string]int{"parked": len(r.tried), "answered": r.answered}, func(w io.Writer) {
				fmt.Fprintf(w, "The services have answered %d of %s.\n", r.answered, count(len(r.tried), "parked call"))
			})
			return errors.Join(err, failure)
		},
	}
	cmd.Flags().StringVar(&doubt, "doubt", "", "the `doubt` that \"keelhaul parked\" shows: "+strings.Join(api.CallDoubts, ", "))
	return cmd
}

// doubtRetry sends the calls that have a doubt as it begins. The operator cannot have judged later ones.
type doubtRetry struct {
	conn     *connection
	doubt    string
	chosen   map[[2]string]bool // by actor and id
	tried    map[api.Unpark]bool
	answered int
}

func (r *doubtRetry) run(ctx context.Context) error {
	var failure error
	fewest, movedAt := math.MaxInt, time.Now()
	for {
		parked, waiting, pending, err := r.look(ctx)
		if err != nil {
			return errors.Join(failure, err)
		}
		answered, err := retryAll(ctx, r.conn, parked)
		r.answered, failure = r.answered+answered, cmp.Or(failure, err)
		if len(waiting) == 0 {
			return failure
		} else if pending < fewest || len(parked) > 0 {
			fewest, movedAt = pending, time.Now()
		}
		moves := slices.ContainsFunc(waiting, func(call api.Call) bool { return !call.Held })
		if !moves || time.Since(movedAt) > r.conn.timeout || !wake.After(ctx, time.Second) {
			return errors.Join(failure, fmt.Errorf("%s with that doubt could not be sent, since they wait behind a hold or "+
				"a backlog; see `keelhaul calls list`, and run this again", count(len(waiting), "call")))
		}
	}
}

// look returns the chosen calls that are parked and untried, those that have yet to be parked, and the number of all calls.
func (r *doubtRetry) look(ctx context.Context) (parked []api.Stuck, waiting []api.Call, pending int, _ error) {
	list, _, err := listCalls(ctx, r.conn, false, 0)
	if err := cmp.Or(err, incomplete(list)); err != nil {
		return nil, nil, 0, err
	}
	stuck, err := doubtful(ctx, r.conn) // second, so that it has all that the first shows as parked
	if err != nil {
		return nil, nil, 0, err
	}
	kinds := map[api.Unpark]api.Stuck{}
	for _, s := range stuck {
		kinds[api.Unpark{Actor: s.Actor, ID: s.ID}] = s
	}
	first := r.chosen == nil
	if first {
		r.chosen = map[[2]string]bool{}
	}
	for _, call := range list.Calls {
		id, order := [2]string{call.Actor, call.ID}, api.Unpark{Actor: call.Actor, ID: call.ParkedID}
		if call.Parked {
			call.Doubt = kinds[order].Doubt
		}
		if call.Doubt != r.doubt || !first && !r.chosen[id] || r.tried[order] {
			continue
		}
		r.chosen[id] = true
		if call.Parked {
			parked, r.tried[order] = append(parked, kinds[order]), true
		} else {
			waiting = append(waiting, call)
		}
	}
	return parked, waiting, len(list.Calls), nil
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
