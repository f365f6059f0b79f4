package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func eraseCommand(conn *connection, term *terminal) *cobra.Command {
	var id string
	var yes bool
	cmd := &cobra.Command{
		Use:   "erase TYPE/KEY",
		Short: "Erase an actor's data, for good",
		Long: `Erase takes an actor's state, collections, timers and parked mail, and the bodies
and replies of its turns, out of every answer, and within about an hour off the
disks. Its key, its position and its ids stay. Earlier backups keep everything.

With --id the command is safe to repeat: it does not erase turns that came since.`,
		Example: "  keelhaul erase account/acme --id gdpr/4711 --yes",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if _, err := parseActor(args[0]); err != nil {
				return err
			} else if id == "" && cmd.Flags().Changed("id") {
				return usagef("--id is empty; give the erasure's id, or leave the flag out for a random one")
			} else if id == "" {
				id = rand.Text()
			}
			if !yes {
				fmt.Fprintf(term.log, "This cannot be undone. To erase %q, type yes: ", args[0])
				if term.readLine(cmd.Context()) != "yes" {
					return errors.New("not confirmed; nothing was erased")
				}
			}
			return conn.withActor(cmd.Context(), args[0], func(ctx context.Context, cluster *client.Client, a ident.Actor) error {
				ack, err := cluster.Send(ctx, client.Erasure(a.Type, a.Key, id))
				if errors.Is(err, client.ErrUnknown) {
					return fmt.Errorf("%w\nTo settle it, erase again with --id %q", err, id)
				} else if err != nil {
					return err
				}
				return term.print(map[string]any{"id": id, "position": ack.Position, "duplicate": ack.Duplicate}, func(w io.Writer) {
					fmt.Fprintf(w, "%q is erased up to position %d.\n", a.String(), ack.Position)
					if ack.Duplicate {
						fmt.Fprintln(w, "An earlier erasure with this id did that. Any later turns stay.")
					}
				})
			})
		},
	}
	cmd.Flags().StringVar(&id, "id", "", "the erasure's id (default: a random one)")
	cmd.Flags().BoolVar(&yes, "yes", false, "do not ask first")
	return cmd
}
