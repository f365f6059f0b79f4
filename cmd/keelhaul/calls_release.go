package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

func callsRelease(conn *connection, term *terminal) *cobra.Command {
	var (
		yes           bool
		hold, service string
		files         []string
	)
	cmd := &cobra.Command{
		Use:   "release (--keys FILE | --yes | --service NAME)",
		Short: "Let calls leave again, after a restore, a recovery or \"calls hold\"",
		Long: `Release ends the hold, for the calls that wait and for all later ones. It is your
word that all lost messages have been sent again. A repeat that has no name, or whose
key the service has forgotten, may then be carried out a second time: so answer or skip
those before. It is refused while mail that may be a repeat is parked.

With --keys it lists those that the cluster no longer knows, as "calls check" does,
counts the calls, and asks. With --yes too, it releases only if it knows them all.
With --yes alone it releases unchecked, and a payment may stay unaccounted for.
Unless it knows every key, and this is the cluster's first restore or recovery, some
later calls are parked until "calls settle".

With --hold it releases only the hold that "calls list" showed under that id, and
fails if another restore or recovery has followed.

With --service it ends the hold that "calls hold" has put on that service, and no other.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if hold == "" && cmd.Flags().Changed("hold") { // as from an unset variable
				return usagef("--hold is empty; give the id that `keelhaul calls list` has shown")
			}
			ctx := cmd.Context()
			if service != "" {
				return releaseService(ctx, conn, term, service)
			}
			seen, err := currentHold(ctx, conn) // first, so that nothing is checked under an earlier one
			if err == nil && seen != "" {
				err = needParkingHosts(ctx, conn)
			}
			if err == nil && seen != "" {
				err = warnOfLostHolds(ctx, conn, term.log)
			}
			settled := false
			if err == nil && seen != "" {
				settled, err = agreeToRelease(ctx, conn, term, files, yes)
			}
			if settled { // nothing shows that the keys go back to an earlier loss
				cluster, err := conn.view(ctx)
				settled = err == nil && !cluster.EarlierLosses
			}
			hold = cmp.Or(hold, seen)
			if err == nil && hold != "" {
				err = releaseCalls(ctx, conn, term.log, api.ReleaseCalls{Hold: hold, Settled: settled})
			}
			if err != nil {
				return err
			}
			if seen != "" && !settled {
				warnOfLateCalls(ctx, conn, term.log)
			}
			services, err := heldServices(ctx, conn)
			if err != nil {
				return fmt.Errorf("the hold has ended, but single services may have their own; see `keelhaul status`: %w", err)
			}
			released := map[string]any{"held": false, "released": hold, "held_services": services}
			return term.print(released, func(w io.Writer) {
				if len(services) == 0 {
					fmt.Fprintln(w, "Calls are not held any more.")
					return
				}
				fmt.Fprintln(w, "Only these calls are still held:")
				for _, hold := range services {
					writeServiceHold(w, hold)
				}
			})
		},
	}
	cmd.Flags().StringArrayVar(&files, "keys", nil, "a `file` of the keys that a service has had since the backup; may be repeated")
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask, and without --keys do not check the services' keys")
	cmd.Flags().StringVar(&hold, "hold", "", "release only the hold that has this `id`")
	cmd.Flags().StringVar(&service, "service", "", "end the hold on the service of this `name`")
	cmd.MarkFlagsMutuallyExclusive("service", "hold")
	cmd.MarkFlagsMutuallyExclusive("service", "keys")
	return cmd
}

// needParkingHosts fails while a node might send a call that may be a repeat, which the others would park.
func needParkingHosts(ctx context.Context, conn *connection) error {
	cluster, err := conn.view(ctx)
	if err != nil || cluster.Version >= api.UnsettledVersion {
		return err
	}
	var v api.Vitals
	if err := conn.get(ctx, "/v1/cluster/vitals", &v); err != nil {
		return err
	}
	for _, n := range cluster.Nodes {
		if report := v.Reports[n.Name]; report == nil || !report.ParksCalls {
			return api.Errorf(api.CodeConflict, "calls are still held, since node %s may run an earlier release, "+
				"which would send those that may be repeats; upgrade or remove it first", n.Name)
		}
	}
	return nil
}

// warnOfLostHolds comes before the operator is asked, since a release also ends a service's hold that was lost.
func warnOfLostHolds(ctx context.Context, conn *connection, log io.Writer) error {
	cluster, err := conn.view(ctx)
	if err == nil && cluster.Unconfirmed != nil {
		fmt.Fprintf(log, "The recovery may have lost a `calls hold`, or another setting. Now %v.\n"+
			"See `keelhaul set confirm --help`.\n", cluster.Unconfirmed)
	}
	return err
}

// warnOfLateCalls says whether anything guards against a lost call that is made again after an unsettled release.
func warnOfLateCalls(ctx context.Context, conn *connection, log io.Writer) {
	const risk = "Work from before this release may yet repeat a lost call"
	switch cluster, err := conn.view(ctx); {
	case err != nil:
		fmt.Fprintln(log, risk+". See in `keelhaul status` whether such calls are parked.")
	case cluster.Version < api.UnsettledVersion:
		fmt.Fprintf(log, "%s, under another key. This cluster has version %d, and so parks every unnamed call "+
			"of mail or a timer. Finish the upgrade, and run `keelhaul calls settle`.\n",
			risk, cluster.Version)
	case cluster.EarlierLosses:
		fmt.Fprintln(log, risk+", also of an earlier restore or recovery, "+
			"so its unnamed calls are parked until `keelhaul calls settle --all-losses`.")
	default:
		fmt.Fprintln(log, risk+", so its unnamed calls are parked until `keelhaul calls settle`.")
	}
}

// agreeToRelease fails unless the operator has seen what the services' keys show, or has chosen not to.
// It reports whether the cluster knows them all, so that no lost call is left to repeat.
func agreeToRelease(ctx context.Context, conn *connection, term *terminal, files []string, yes bool) (settled bool, _ error) {
	if len(files) == 0 && yes {
		return false, nil
	} else if len(files) == 0 {
		return false, usagef("calls are still held: give the keys that each service has had since the backup, with --keys FILE " +
			"(see `keelhaul calls check --help`), or --yes to release without them")
	}
	check, err := checkKeys(ctx, conn, term.log, files)
	if err != nil {
		return false, err
	}
	check.write(term.log)
	if !yes {
		return len(check.Unknown) == 0, askToRelease(ctx, conn, term, len(check.Unknown))
	} else if err := check.failure(); err != nil {
		return false, fmt.Errorf("%w; calls are still held", err)
	}
	return true, nil
}

func askToRelease(ctx context.Context, conn *connection, term *terminal, unknownKeys int) error {
	list, _, err := listCalls(ctx, conn, false, 0)
	if err := cmp.Or(err, incomplete(list)); err != nil {
		return err
	}
	unnamed, late := 0, 0
	for _, call := range list.Calls {
		if expired(call) {
			late++
		} else if call.KeyMayDiffer {
			unnamed++
		}
	}
	if late > 0 {
		fmt.Fprintf(term.log, "%s expired before the hold, and would end unanswered. "+
			"First `keelhaul calls answer` those that the service has carried out.\n", count(late, "call"))
	}
	fmt.Fprintf(term.log, "%s would leave, of which %d may repeat a call under another key.\n", count(len(list.Calls)-late, "call"), unnamed)
	if unnamed > 0 {
		fmt.Fprintln(term.log, "Those of them that mail or a timer made under the hold are parked instead: see `keelhaul calls retry --help`.")
	}
	if unknownKeys > 0 {
		fmt.Fprintf(term.log, "%s would stay unknown, and no other command will remind you.\n", count(unknownKeys, "key"))
	}
	fmt.Fprint(term.log, "To go ahead, type yes: ")
	if !strings.EqualFold(term.readLine(ctx), "yes") {
		return errors.New("not confirmed; calls are still held")
	}
	return nil
}

// currentHold takes the word only of a node that works, since another may have an old table.
func currentHold(ctx context.Context, conn *connection) (string, error) {
	var page api.CallList
	err := conn.get(ctx, "/v1/calls?failing=true", &page)
	return page.Hold, err
}

// releaseCalls keeps trying while the hold stands, since a recovery takes a moment to restart its shards,
// and mail that was just released takes one to have its turns.
func releaseCalls(ctx context.Context, conn *connection, log io.Writer, order api.ReleaseCalls) error {
	deadline := time.Now().Add(conn.timeout)
	for first := true; ; first = false {
		err := conn.call(ctx, http.MethodPost, "/v1/calls/release", order, nil)
		if !transient(err) && !api.HasCode(err, api.CodeConflict) || time.Now().After(deadline) {
			return err
		} else if cluster, _ := conn.view(ctx); cluster.CallsHeld != order.Hold {
			return err
		} else if first {
			fmt.Fprintf(log, "Trying for up to %v: %v\n", conn.timeout, err)
		}
		if !wake.After(ctx, initPoll) {
			return err
		}
	}
}
