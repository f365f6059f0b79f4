package main

import (
	"context"
	"fmt"
	"io"
	"net/url"
	"slices"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// keyCheck is what comes of comparing the services' books with the cluster's calls.
type keyCheck struct {
	Checked int         `json:"checked"`
	Unknown []listedKey `json:"unknown"`
}

const unknownKeysAdvice = `If this cluster gave those keys, it has lost the turns that made their calls, and no turn has
made them again. Look each up in the service's books. Have its message sent again, or undo it
there. But a later step of a workflow may still make a call again, once calls are released.`

func callsCheck(conn *connection, term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:   "check FILE...",
		Short: "List the keys that services have had, and that the cluster no longer knows",
		Long: `A restore or a recovery loses turns whose calls the services have carried out. If
no turn makes such a call again, nothing in the cluster shows it: a customer has
paid for a booking that is now cancelled.

Export from each service the idempotency keys that it has had from this cluster
since the backup, or since the time to which a recovery went back. If calls were
still held, unsettled or in doubt at that time, go back to the loss before. Earlier keys
do no harm. Put one on each line. Check lists those that are of no call in the cluster,
pending or ended, and exits 1 if there are any. It changes nothing.`,
		Example: "  keelhaul calls check payments.txt carrier.txt",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, files []string) error {
			check, err := checkKeys(cmd.Context(), conn, term.log, files)
			if err != nil {
				return err
			} else if err := term.print(check, check.write); err != nil {
				return err
			}
			return check.failure()
		},
	}
}

// checkKeys strikes the cluster's keys off the operator's, so it holds only the latter in memory.
func checkKeys(ctx context.Context, conn *connection, log io.Writer, files []string) (keyCheck, error) {
	list, err := readKeyList(files)
	if err != nil {
		return keyCheck{}, err
	}
	for _, note := range list.notes {
		fmt.Fprintln(log, note)
	}
	for after, more := "", true; more && len(list.wanted) > 0; more = after != "" {
		var page api.CallKeys
		err := conn.get(ctx, "/v1/calls/keys?after="+url.QueryEscape(after), &page)
		if api.HasCode(err, api.CodeNotFound) { // a node of an earlier release
			return keyCheck{}, api.ErrNoCallKeysYet
		} else if err != nil {
			return keyCheck{}, err
		}
		for _, key := range page.Keys {
			delete(list.wanted, key)
		}
		after = page.Next
	}
	check := keyCheck{Checked: len(list.keys), Unknown: []listedKey{}}
	check.Unknown = append(check.Unknown, slices.DeleteFunc(list.keys, func(k listedKey) bool { return !list.wanted[k.Key] })...)
	return check, nil
}

func (k keyCheck) write(w io.Writer) {
	if len(k.Unknown) == 0 {
		fmt.Fprintf(w, "Checked %s. None is unknown to the cluster.\n", count(k.Checked, "key"))
		return
	}
	for _, u := range k.Unknown {
		fmt.Fprintf(w, "%s  %s, line %d\n", u.Key, printable(u.File), u.Line)
	}
	fmt.Fprintln(w, "\n"+unknownKeysAdvice)
}

func (k keyCheck) failure() error {
	if len(k.Unknown) == 0 {
		return nil
	}
	return fmt.Errorf("the cluster does not know %d of %s", len(k.Unknown), count(k.Checked, "key"))
}
