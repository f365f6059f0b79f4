package main

import (
	"fmt"
	"io"
	"net/url"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func sweepCommand(conn *connection, term *terminal) *cobra.Command {
	var limit int
	cmd := &cobra.Command{
		Use:   "sweep",
		Short: "Show how far old values have been rewritten, and list those that cannot be",
		Long: `After an upgrade to cluster version 11, or a restore of an earlier backup, hosts rewrite
the old values in the background. One that the program cannot read is left as it is, and
listed here. It is tried again whenever its actor gets a new host, so deploying a mended
program is enough. Up to 8 causes are kept for each of the 16,384 slices of actors.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if limit < 1 {
				return usagef("--limit must be 1 or more")
			}
			var v api.Vitals
			if err := conn.get(cmd.Context(), "/v1/cluster/vitals", &v); err != nil {
				return err
			}
			all := struct {
				Ended bool `json:"ended"`
				api.SweepReport
				api.Leftovers
			}{v.Cluster.Initialized && !v.Cluster.Sweeping, v.Sweep(), api.Leftovers{Values: []api.Leftover{}}}
			for more := true; more; more = all.Next != "" && len(all.Values) <= limit {
				var page api.Leftovers
				if err := conn.get(cmd.Context(), "/v1/values/old?after="+url.QueryEscape(all.Next), &page); err != nil {
					return err
				}
				all.Values, all.Next = append(all.Values, page.Values...), page.Next
			}
			if all.Next = ""; len(all.Values) > limit {
				all.Values = all.Values[:limit]
				defer fmt.Fprintln(term.log, "There are more; raise --limit to see them.")
			}
			return term.print(all, func(w io.Writer) {
				fmt.Fprintln(w, describeSweep(!all.Ended, all.SweepReport))
				if len(all.Values) > 0 {
					fmt.Fprintln(w)
					row(w, "ACTOR", "VALUE", "CAUSE")
				}
				for _, l := range all.Values {
					row(w, printable(l.Actor), printable(l.What), printable(l.Cause))
				}
			})
		},
	}
	cmd.Flags().IntVar(&limit, "limit", 1000, "the most values to list")
	return cmd
}

func describeSweep(sweeping bool, r api.SweepReport) string {
	text := "The sweep of old values has ended."
	if sweeping {
		text = fmt.Sprintf("The sweep of old values has not ended: hosts report %s left.", count(int(r.SlicesLeft), "slice"))
	}
	if r.Waiting > 0 {
		text += fmt.Sprintf(" It waits for %s.", count(int(r.Waiting), "value"))
	}
	if r.Unreadable > 0 {
		text += fmt.Sprintf(" The program cannot read %s.", count(int(r.Unreadable), "value"))
	}
	return text
}
