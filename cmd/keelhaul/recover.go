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
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

func recoverCommand(conn *connection, term *terminal) *cobra.Command {
	var request api.Recover
	cmd := &cobra.Command{
		Use:   "recover",
		Short: "Restart shards that have lost most of their disks, at the cost of data",
		Long: `A shard that has lost most of its disks refuses to work, since what is left may
lack turns that were acknowledged. Recover restarts each such shard from its most
advanced surviving replica. It shows what may be lost, and then asks.

Disks that the nodes have set aside count too: what is sound on them is salvaged.
If one may have been condemned by mistake, try "keelhaul disk take-back" first.

Every node that the --url node cannot reach is taken to be gone for good. Never
run this during a network cut, or while a missing disk could still be brought back.

Each recovery founds a new history. If two histories have met and stopped, run it
against a node of the side that is to go on. With all of that side's nodes running,
it loses nothing of that side. It also takes the cluster back to old folders.`,
		Example: "  keelhaul recover\n  keelhaul recover --confirm 5f0c91aa",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			conn.urls = conn.urls[:1] // a plan is one node's view
			plan, err := recovery(cmd.Context(), conn, request)
			if err != nil {
				return err
			}
			if err := term.print(plan, func(w io.Writer) { writeRecovery(w, plan) }); err != nil || term.json || plan.Done || plan.Confirm == "" {
				return err
			}
			if err := request.CheckForgone(plan); err != nil { // the node would, but only once the code is typed
				return err
			}
			if err := term.askFor(cmd.Context(), plan.Confirm); err != nil {
				return err
			}
			request.Confirm = plan.Confirm
			if plan, err = recovery(cmd.Context(), conn, request); err != nil {
				return err
			}
			writeRecovered(term.out, plan)
			return nil
		},
	}
	cmd.Flags().StringVar(&request.Confirm, "confirm", "", "carry out the plan that an earlier run gave this code")
	cmd.Flags().BoolVar(&request.OldFolders, "old-folders", false, "the running nodes' folders were put back from copies on purpose; give up what was written since")
	cmd.Flags().BoolVar(&request.MembersGone, "members-gone", false, "the node was removed, and the members that removed it are gone for good, or were copies")
	cmd.Flags().StringArrayVar(&request.Overwrite, "overwrite", nil, "a `node` whose replicas have only fallen behind, too far for their logs to show it; may be repeated")
	cmd.Flags().BoolVar(&request.DropLaterTurns, "drop-later-turns", false, "let a damaged disk's unreadable slices go back to a replica that is behind")
	cmd.Flags().BoolVar(&request.DropArchivedTurns, "drop-archived-turns", false, "give up turns that the cluster's archive has")
	cmd.Flags().Uint64Var((*uint64)(&request.TokensAbove), "tokens-above", 0, "a `token` for the new ones to exceed, if a clock may be wrong")
	return cmd
}

func writeRecovered(w io.Writer, plan api.Recovery) {
	fmt.Fprintf(w, "Recovery has begun, as history %s with tokens from %d. `keelhaul status` shows the shards regaining their replicas.\n", plan.History, plan.TokenFloor)
	fmt.Fprintln(w, "Then see `keelhaul mail` for mail that they have forgotten, and `keelhaul parked`.\n"+
		"If they have forgotten any that they sent, all their mail is parked until `keelhaul mail release`.\n"+heldNotice)
}

// recovery keeps asking for a plan while a node is busy reading a disk that it has set aside.
func recovery(ctx context.Context, conn *connection, request api.Recover) (plan api.Recovery, err error) {
	for deadline := time.Now().Add(conn.timeout); ; {
		err = conn.call(ctx, http.MethodPost, "/v1/cluster/recover", request, &plan)
		if request.Confirm != "" || !api.HasCode(err, api.CodeUnavailable) || time.Now().After(deadline) || !wake.After(ctx, initPoll) {
			return plan, err
		}
	}
}

func writeRecovery(w io.Writer, plan api.Recovery) {
	if plan.Confirm == "" {
		fmt.Fprintln(w, "Every shard has a majority of its replicas. There is nothing to recover.")
		fmt.Fprintln(w, "If some are unavailable all the same, as when a replica waits after a reboot, `keelhaul doctor` says why.")
		return
	}
	if len(plan.Shards) > 0 {
		row(w, "SHARD", "SLICES", "LOST ON", "RESTARTS ON", "KEEPS")
		for _, s := range plan.Shards {
			keeps := fmt.Sprintf("its log up to entry %d", s.LastEntry)
			if s.Empty {
				keeps = "NOTHING: all its actors start afresh"
			} else if s.SplitFrom != 0 {
				keeps = fmt.Sprintf("shard %d's log up to entry %d, and NOTHING since it was split from that", s.SplitFrom, s.LastEntry)
			}
			if s.SetAside != nil {
				keeps += describeSalvaged(*s.SetAside)
			}
			if s.LogFrom != "" {
				keeps += fmt.Sprintf("; the last entries come from the disk that %s has set aside, so keep that node running", s.LogFrom)
			}
			if s.Forgone > 0 {
				keeps += fmt.Sprintf("; NOT the last %d, which only a damaged replica has", s.Forgone)
			}
			if len(s.CutShort) > 0 {
				keeps += fmt.Sprintf("; NOT any later ones on %s, whose disk was set aside and lacks its last writes", strings.Join(s.CutShort, ", "))
			}
			if s.Unconfirmed > 0 {
				keeps += fmt.Sprintf("; its last %d may never have been committed", s.Unconfirmed)
			}
			if s.Replanned {
				keeps += "; NOT what an earlier plan gave up, since which it has not started"
			}
			if s.PartOf != 0 {
				keeps += fmt.Sprintf("; it is a part of what was shard %d", s.PartOf)
			}
			if len(s.Unusable) > 0 {
				keeps += fmt.Sprintf("; NOT what is on %s, which has more, but was removed and has lost its name to another node", strings.Join(s.Unusable, ", "))
			}
			if len(s.Overwrites) > 0 {
				keeps += "; it overwrites the replica on " + strings.Join(s.Overwrites, ", ")
			}
			row(w, s.Shard, fmt.Sprintf("%d-%d", s.Start, s.End-1), strings.Join(s.Lost, ", "), s.Keeper, keeps)
		}
		fmt.Fprintf(w, `
In %s, turns that only the lost disks had are gone, even if they were
acknowledged. Their ids are forgotten, so a retry applies them again. What they sent
to other actors stays applied there, and what other actors sent them is not sent again.
A lost turn that is taken again, for a retry or because its timer fires again, sends its
messages again. Those that had arrived are dropped, so a question times out, and those in
doubt are PARKED. No call leaves until you have looked at the calls and released them.
`, count(len(plan.Shards), "shard"))
		if slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return len(s.Overwrites) > 0 }) {
			fmt.Fprintln(w, "If a shard restarts on a disk that is a copy which has run elsewhere, the turns that the overwritten\n"+
				"replicas have taken since it was copied are LOST too. Stop such a node, and ask for a new plan.")
		}
		if slices.ContainsFunc(plan.Shards, func(s api.ShardRecovery) bool { return s.Unconfirmed > 0 }) {
			fmt.Fprintln(w, "Entries that may never have been committed are kept, since they may have been acknowledged.\n"+
				"If they were not, their turns take positions at which clients may have seen other turns. If those\n"+
				"were taken before the cluster reached version 4, the kept turns' messages may be LOST.")
		}
	}
	if len(plan.Unread) > 0 {
		fmt.Fprintf(w, "On %s, a disk that was set aside CANNOT BE READ, in whole or in part. The replicas that it had count as lost,\n"+
			"and may have LATER turns than those kept. `keelhaul disk inspect` there says what is wrong. If that can be\n"+
			"mended, do so and ask for a new plan.\n", strings.Join(plan.Unread, ", "))
	}
	writeArchivedTurns(w, plan.Archive)
	if plan.OldFolders {
		fmt.Fprintln(w, "The cluster goes on from the folders that these nodes now have. ALL that it acknowledged after they were copied is gone.")
	}
	if len(plan.GivesUp) > 0 {
		fmt.Fprintf(w, "This side has met another history: %s. The plan GIVES UP every turn that only that has. Its nodes stay\n"+
			"stopped and keep their disks, so `keelhaul recover` against one of them can still choose that side.\n", strings.Join(plan.GivesUp, ", "))
	}
	fmt.Fprintf(w, "The tokens of every shard go on from %d or more, by this node's clock. If a higher one\nmay have been given out, pass it as --tokens-above.\n", plan.TokenFloor)
	if plan.Directory {
		fmt.Fprintln(w, "The directory restarts from the newest copy of its table that is left.")
	}
	if plan.Settings != nil {
		fmt.Fprintf(w, "Orders that it missed are LOST. In that copy %v.\n"+
			"Give each again that is missing, before you release the calls.\n", plan.Settings)
	}
	if plan.Unconfirmed {
		fmt.Fprintln(w, "Then run `keelhaul set confirm`. Until that no history expires.")
	}
	if len(plan.Replace) > 0 {
		fmt.Fprintf(w, "The disks that were set aside on %s can then no longer be taken back. Their files are kept.\n", strings.Join(plan.Replace, ", "))
	}
	if len(plan.Readmit) > 0 {
		fmt.Fprintf(w, "Removed nodes become members again: %s. They then delete what they still have of other\n"+
			"shards, so copy their data folders first if an earlier recovery gave up turns on them.\n", strings.Join(plan.Readmit, ", "))
	}
	if len(plan.Retire) > 0 {
		fmt.Fprintf(w, "These nodes lose their seats, and keep their disks: %s. With an empty data folder they can rejoin.\n"+
			"If one has only stopped over a corrupt disk, start it first, so that what is sound on it counts.\n", strings.Join(plan.Retire, ", "))
	}
	if plan.Done {
		writeRecovered(w, plan)
	}
}

func writeArchivedTurns(w io.Writer, a *api.ArchivedTurns) {
	switch {
	case a == nil:
	case a.Unread != "":
		fmt.Fprintf(w, "The archive in %s CANNOT BE READ, and may have LATER turns than those kept: %s.\n", a.Place, a.Unread)
	case a.Successor != "":
		fmt.Fprintf(w, "The archive in %s shows that cluster %s has been PROMOTED in place of this one. Use that one.\n"+
			"This one stops again once it is recovered; see `keelhaul archive stop --help`.\n", a.Place, a.Successor)
	case len(a.Ahead) == 0:
		fmt.Fprintf(w, "The archive in %s has nothing that this plan gives up.\n", a.Place)
	default:
		fmt.Fprintf(w, "The archive in %s has LATER entries of %s than this plan keeps.\n", a.Place, count(len(a.Ahead), "shard"))
		if a.CutMs != 0 {
			fmt.Fprintf(w, "`keelhaul restore %s --at %s` on empty nodes has all shards as of then.\n", a.Place, stampMs(a.CutMs))
		}
	}
}

func describeSalvaged(s api.Salvaged) string {
	text := ", from a disk that was set aside"
	if s.Cut {
		text += " and lacks its last writes"
	}
	if s.Unreadable > 0 {
		text += fmt.Sprintf("; NOTHING of %d of its %d slices, whose actors start afresh", s.Unreadable, s.Slices)
	}
	return text
}
