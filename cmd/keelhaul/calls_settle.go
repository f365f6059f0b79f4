package main

import (
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func callsSettle(conn *connection, term *terminal) *cobra.Command {
	var yes, allLosses bool
	cmd := &cobra.Command{
		Use:   "settle --yes",
		Short: "Say that every lost call is accounted for, so that no more are parked as possible repeats",
		Long: `A timer or a sequel may make a lost call again long after "calls release", and
under another key. So unless the release knew all the services' keys, each unnamed
call that mail or a timer makes for work from before it is parked, as key_may_differ.
The work of later messages is not.

Settle ends that. It is your word that each key which "calls check" still lists is
that of a call which you have answered from the books, or undone at the service.
Calls that have been made already stay in doubt, parked or not: see "calls retry".

If the cluster has had an earlier restore or recovery, it needs --all-losses. The last
one may have gone back to a time at which the one before was not settled, and so have
undone your answers to its calls. If it has, check the keys from where that one went
back to, and so on.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			ctx := cmd.Context()
			held, err := currentHold(ctx, conn) // which fails on a node that may have an old table
			if err != nil {
				return err
			}
			cluster, err := conn.view(ctx)
			switch {
			case err != nil:
			case held != "" || cluster.CallsHeld != "":
				err = api.Errorf(api.CodeConflict, "calls are held, so nothing was settled; see `keelhaul calls release --help`")
			case cluster.Version < api.UnsettledVersion: // whose nodes may not say that the books are unsettled
				err = api.Errorf(api.CodeConflict, "nothing was done, since the books can be settled only from cluster "+
					"version %d on; upgrade every node and drop --cluster-version", api.UnsettledVersion)
			case cluster.CallsUnsettled == "":
			case !yes:
				err = usagef("nothing was settled: account for each key that `keelhaul calls check` lists, and run this again with --yes")
			default:
				order := api.ReleaseCalls{Hold: cluster.CallsUnsettled, Settled: true, AllLosses: allLosses}
				err = conn.call(ctx, http.MethodPost, "/v1/calls/release", order, nil)
			}
			if err != nil {
				return err
			}
			return term.print(map[string]bool{"settled": true}, func(w io.Writer) {
				fmt.Fprintln(w, "Calls that are made from now on are not parked as possible repeats. "+
					"`keelhaul calls list` shows which earlier ones are in doubt.")
			})
		},
	}
	cmd.Flags().BoolVar(&yes, "yes", false, "every key is accounted for")
	cmd.Flags().BoolVar(&allLosses, "all-losses", false, "so are those of the earlier restores and recoveries")
	return cmd
}
