package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

func callsHold(conn *connection, term *terminal) *cobra.Command {
	var hold api.ServiceHold
	cmd := &cobra.Command{
		Use:   "hold --service NAME",
		Short: "Keep one service's calls from leaving, until they are released",
		Long: `Once this has succeeded, no node begins an attempt at the service. If one cannot be
reached, that takes 4 s. Attempts that are under way go on, also on a node that is paused.

Actors keep taking turns; their calls wait on the disk, and their deadlines stop.
The hold outlasts restarts, deploys and backups.

End the wrong calls with "calls skip", and then run "calls release --service NAME".`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var held api.HeldService
			err := conn.insist(cmd.Context(), func(time.Time) error {
				return conn.call(cmd.Context(), http.MethodPost, "/v1/calls/hold", hold, &held)
			})
			if err != nil {
				return err
			}
			return term.print(held, func(w io.Writer) {
				writeServiceHold(w, held.ServiceHold)
				if len(held.Unreached) > 0 {
					fmt.Fprintf(w, "Not reached: %s. They begin no attempt either.\n",
						printable(strings.Join(held.Unreached, ", ")))
				}
			})
		},
	}
	cmd.Flags().StringVar(&hold.Service, "service", "", "the `name` of the service")
	_ = cmd.MarkFlagRequired("service") // it exists
	return cmd
}

func writeServiceHold(w io.Writer, hold api.ServiceHold) {
	since := time.UnixMilli(hold.SinceMs).UTC().Format(time.RFC3339)
	fmt.Fprintf(w, "Calls to %s are held, since %s. To let them leave: keelhaul calls release --service %[1]s\n",
		printable(hold.Service), since)
}

// heldServices lists the holds that no restore, promotion or release of all calls ends.
func heldServices(ctx context.Context, conn *connection) ([]api.ServiceHold, error) {
	var page api.CallList
	err := conn.insist(ctx, func(time.Time) error { return conn.get(ctx, "/v1/calls?failing=true", &page) })
	return append([]api.ServiceHold{}, page.HeldServices...), err
}

// noteHeldServices is for a command that has opened a cluster, whose holds may be long forgotten.
func noteHeldServices(ctx context.Context, conn *connection, log io.Writer) {
	services, err := heldServices(ctx, conn)
	if err != nil {
		fmt.Fprintln(log, "See in `keelhaul status` whether single services are held.")
	}
	for _, hold := range services {
		writeServiceHold(log, hold)
	}
}

// releaseService ends the hold that is in force as it begins, and never a later one.
func releaseService(ctx context.Context, conn *connection, term *terminal, service string) error {
	var page api.CallList
	if err := conn.get(ctx, "/v1/calls?failing=true", &page); err != nil { // only a node that works answers this
		return err
	}
	i := slices.IndexFunc(page.HeldServices, func(h api.ServiceHold) bool { return h.Service == service })
	if i < 0 && len(page.HeldServices) > 0 {
		return fmt.Errorf("calls to %q are not held, but those to %s are", service, page.HeldServices[0].Service)
	} else if i >= 0 {
		order := api.ReleaseCalls{Service: service, SinceMs: page.HeldServices[i].SinceMs}
		release := func(time.Time) error { return conn.call(ctx, http.MethodPost, "/v1/calls/release", order, nil) }
		if err := conn.insist(ctx, release); err != nil {
			return err
		}
	}
	return term.print(map[string]any{"service": service, "released": i >= 0, "held": page.Held}, func(w io.Writer) {
		if i < 0 {
			fmt.Fprintln(w, "No service was held.")
		} else {
			fmt.Fprintf(w, "The hold on %s has ended.\n", printable(service))
		}
		if page.Held {
			fmt.Fprintln(w, "All calls are still held since a restore or a recovery; see `keelhaul calls --help`.")
		}
	})
}
