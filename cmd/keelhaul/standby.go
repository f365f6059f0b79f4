package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
)

func standbyCommand(conn *connection, term *terminal) *cobra.Command {
	var shape api.Init
	var delay, wait time.Duration
	cmd := &cobra.Command{
		Use:   "standby PLACE --nodes N",
		Short: "Found a cluster that follows another's archive",
		Long: `Standby takes the place of init, on N nodes with empty data folders that run the primary's
program. They load the archive in PLACE, with their own credentials, and then keep up with
its newest cut. They serve nothing until "keelhaul promote". The command may be repeated.

The primary must be running, to agree. From then on it works only for three minutes after
it last wrote to the archive, so that it cannot work beside a standby that is promoted.

With --delay they stay that far behind, so that "promote --at" can quickly go back to before
a mistake. A promotion to the newest cut must then first apply that much.`,
		Example: "  keelhaul --url https://west-1:7700 standby s3://west/parcelwise --nodes 5",
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.IntVar(&shape.Nodes, "nodes", 0, "how many nodes to wait for")
	flags.IntVar(&shape.Replicas, "replicas", 0, "copies of each shard (default 3)")
	flags.DurationVar(&delay, "delay", 0, "how old a cut must be to be applied")
	flags.DurationVar(&wait, "wait", 10*time.Minute, "how long to wait for the nodes, and then for their first cut")
	_ = cmd.MarkFlagRequired("nodes")
	cmd.AddCommand(standbyStatusCommand(conn, term))
	return onArchive(cmd, func(ctx context.Context, a *archive.Archive, args []string) error {
		if shape.Nodes < 1 || delay < 0 {
			return usagef("--nodes must be at least 1, and --delay cannot be negative")
		}
		place, err := absolutePlace(args[0])
		if err != nil {
			return err
		}
		request, err := backup.StandbyInit(ctx, a, strings.TrimRight(place, "/"), delay, shape)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		if err := foundStandby(ctx, conn, term.log, request); err != nil {
			return err
		}
		s, err := awaitStandby(ctx, conn, term.log, func(s api.StandbyStatus) bool {
			return s.State != api.StandbyAsking && (s.AppliedMs != 0 || s.DelayMs > 0 && s.NewestCut.FromMs != 0)
		})
		if err != nil {
			return fmt.Errorf("the standby is founded, and goes on by itself, but %w", err)
		}
		return term.print(s, func(w io.Writer) { showStandby(w, s) })
	})
}

// foundStandby also succeeds if an earlier run has.
func foundStandby(ctx context.Context, conn *connection, log io.Writer, request api.Init) error {
	err := foundUnlessRestoring(ctx, conn, log, request)
	if err != nil && !api.HasCode(err, api.CodeAlreadyInitialized) {
		return err
	}
	s, err := askStandby(ctx, conn)
	if err != nil && !api.HasCode(err, api.CodeConflict) {
		return err
	}
	wanted := request.Restore.Standby
	if s.Place != wanted.Place || s.BeganMs != wanted.BeganMs || s.DelayMs != wanted.DelayMs {
		return api.Errorf(api.CodeConflict, "the nodes belong to a cluster that is no standby of this archive with "+
			"this --delay; found one on nodes with empty data folders")
	}
	return nil
}

func askStandby(ctx context.Context, conn *connection) (s api.StandbyStatus, err error) {
	err = conn.insist(ctx, func(time.Time) error { return conn.call(ctx, http.MethodGet, "/v1/standby", nil, &s) })
	return s, err
}

// awaitStandby says what it waits for every few seconds. It outlasts the standby's own failovers.
func awaitStandby(ctx context.Context, conn *connection, log io.Writer, done func(api.StandbyStatus) bool) (api.StandbyStatus, error) {
	const sayEvery = 3 * time.Second
	waiting := "an answer"
	for said := time.Now(); ; {
		s, err := askStandby(ctx, conn)
		switch {
		case err == nil && done(s), err != nil && !transient(err) && ctx.Err() == nil:
			return s, err
		case err == nil && s.State == api.StandbySuperseded:
			return s, errors.New("another standby has been promoted")
		case err == nil:
			waiting = fmt.Sprintf("the shards to reach the cut; %d of %d are loading a base", s.Loading, s.Shards)
			if s.Loading == 0 && s.State == api.StandbyPromoting && len(s.Troubles) > 0 {
				waiting = "the standby to open"
			} else if s.State == api.StandbyAsking {
				waiting = "the primary to agree, which needs it to run and make cuts"
			}
			if len(s.Troubles) > 0 {
				waiting += "; " + s.Troubles[0]
			}
		case ctx.Err() == nil:
			waiting = fmt.Sprintf("an answer (%v)", err)
		}
		if time.Since(said) >= sayEvery {
			fmt.Fprintln(log, "Waiting for", waiting)
			said = time.Now()
		}
		if !wake.After(ctx, initPoll) {
			return s, fmt.Errorf("the command gave up waiting for %s; see `keelhaul standby status`", waiting)
		}
	}
}

func standbyStatusCommand(conn *connection, term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Show how far a standby has come, and what a promotion would lose",
		Long:  "Status asks the standby's nodes. Ages are by this machine's clock.",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			s, err := askStandby(cmd.Context(), conn)
			if err != nil {
				return err
			}
			return term.print(s, func(w io.Writer) { showStandby(w, s) })
		},
	}
}

func stampMs(ms int64) string { return archive.Stamp(time.UnixMilli(ms)) }

func ageOfMs(ms int64) time.Duration {
	return time.Since(time.UnixMilli(ms)).Round(100 * time.Millisecond)
}

func showStandby(w io.Writer, s api.StandbyStatus) {
	row(w, "Standby of", fmt.Sprintf("cluster %s, by %s", s.Primary, s.Place))
	row(w, "State", string(s.State))
	if s.DelayMs > 0 {
		row(w, "Delay", s.Delay().String())
	}
	if cut := cmp.Or(s.Promoted, s.Sealed); cut.UntilMs != 0 {
		row(w, "Goes on from", stampMs(cut.UntilMs))
	} else if s.NewestCut.UntilMs != 0 {
		row(w, "Newest cut", fmt.Sprintf("%s, %v old", stampMs(s.NewestCut.UntilMs), ageOfMs(s.NewestCut.FromMs)))
		row(w, "Last written", fmt.Sprintf("%v ago", ageOfMs(s.WrittenMs)))
	}
	if s.AppliedMs != 0 {
		row(w, "Applied", fmt.Sprintf("%s, the oldest as of %v ago", count(s.Shards, "shard"), ageOfMs(s.AppliedMs)))
	} else if s.Loading > 0 {
		row(w, "Loading", fmt.Sprintf("%d of %s", s.Loading, count(s.Shards, "shard")))
	}
	for _, trouble := range s.Troubles {
		row(w, "Held up", trouble)
	}
}

func promoteCommand(conn *connection, term *terminal) *cobra.Command {
	var request api.Promote
	var cut cutFlags
	var erasures laterErasures
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "promote",
		Short: "Make a standby its primary's successor",
		Long: `Promote checks that every shard can reach the newest cut, seals the archive, and opens the
standby there. All that the primary did after that cut is lost, and calls are held until
"keelhaul calls release". It cannot be undone. Once the seal is written the standby needs no
command, and this may be repeated with the same --at and --release-calls. A cluster that
serves already refuses it, unless --replaces names the primary that it had.

With --await-primary the standby opens once the primary has confirmed the seal, or its lease
has run out, which is 190 s after it last wrote to the archive. If you have stopped all of its
nodes yourself, say so with --primary-is-down, and it opens at once. With neither, promote
only shows what it would lose.

A primary that still writes to the archive is sealed off only by --await-primary with --at.`,
		Example: "  keelhaul --url https://west-1:7700 promote --await-primary",
		Args:    cobra.NoArgs,
	}
	flags := cmd.Flags()
	flags.BoolVar(&request.AwaitPrimary, "await-primary", false, "open once the primary is sure to have stopped")
	flags.BoolVar(&request.PrimaryIsDown, "primary-is-down", false, "your word that no node of the primary runs")
	flags.BoolVar(&request.ReleaseCalls, "release-calls", false,
		"let calls leave at once, as \"calls release --yes\" does")
	flags.StringVar(&request.Replaces, "replaces", "", "the `id` of the primary, which must be this standby's")
	flags.DurationVar(&wait, "wait", 10*time.Minute, "how long to wait for the checks, and then for the cluster to serve")
	cut.addAt(flags)
	erasures.addFlag(flags)
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if !cut.at.IsZero() && !cut.at.Equal(archive.Latest) {
			request.AtMs = max(cut.at.UnixMilli(), 1)
		}
		s, err := askStandby(cmd.Context(), conn)
		if err != nil {
			return err
		}
		if s.State != api.StandbyPromoted {
			request.Replaces = cmp.Or(request.Replaces, s.Primary) // so that this run may repeat its request
			table := tabwriter.NewWriter(term.log, 0, 0, 2, ' ', 0)
			showStandby(table, s)
			_ = table.Flush() // as with any other line of the log
		}
		if !request.PrimaryIsDown && !request.AwaitPrimary {
			return usagef("nothing was done; add --await-primary, or if you have stopped every node of the primary, " +
				"--primary-is-down")
		}
		if request.AtMs != 0 && erasures.choice != undoErasures || erasures.choice == repeatErasures {
			store, err := objects.Open(s.Place)
			if err == nil {
				err = erasures.before(cmd.Context(), term.log, archive.In(store), cmp.Or(cut.at, archive.Latest))
			}
			if _, refused := errors.AsType[*api.Error](err); refused || errors.Is(err, archive.ErrNoCut) {
				return err
			} else if err != nil {
				return fmt.Errorf("nothing was done, since this command cannot look for erasures after the cut in %s: "+
					"%w; to go on without, add --later-erasures undo", s.Place, err)
			}
		}
		if request.AtMs != 0 && s.ClusterVersion >= api.LaterErasuresVersion {
			erasures.addTo(&request)
		}
		return promote(cmd.Context(), conn, term, request, wait, &erasures)
	}
	return cmd
}

// sealArchive asks again for as long as the standby is checking that it can open.
func sealArchive(ctx context.Context, conn *connection, log io.Writer, request api.Promote,
	wait time.Duration) (cut api.CutTimes, _ error) {
	conn.timeout = max(conn.timeout, api.PromotionTimeout+time.Second)
	for giveUp := time.Now().Add(wait); ; {
		err := conn.insist(ctx, func(time.Time) error {
			return conn.call(ctx, http.MethodPost, "/v1/standby/promote", request, &cut)
		})
		problem, ok := errors.AsType[*api.Error](err)
		if !ok || !strings.HasPrefix(problem.Detail, api.PromotionAwaits) || time.Now().After(giveUp) || ctx.Err() != nil {
			return cut, err
		}
		fmt.Fprintln(log, "Waiting for", strings.TrimPrefix(problem.Detail, api.PromotionAwaits))
	}
}

func promote(ctx context.Context, conn *connection, term *terminal, request api.Promote, wait time.Duration,
	erasures *laterErasures) error {
	began := time.Now()
	cut, err := sealArchive(ctx, conn, term.log, request, wait)
	if err != nil {
		return err
	}
	fmt.Fprintf(term.log, "The archive is sealed. The cut has all that was acknowledged before %s.\n", stampMs(cut.FromMs))
	opening, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	var cluster api.Cluster
	s, err := awaitStandby(opening, conn, term.log, func(s api.StandbyStatus) bool {
		if s.State != api.StandbyPromoted {
			return false
		}
		view, err := conn.view(opening)
		cluster = view
		return err == nil && !view.Restoring && view.Waiting == ""
	})
	if err != nil {
		return fmt.Errorf("the promotion goes on by itself, but %w", err)
	}
	if err := erasures.after(ctx, conn, term.log); err != nil {
		return err
	}
	if cluster.CallsHeld != "" {
		fmt.Fprintln(term.log, heldNotice)
	} else if request.ReleaseCalls {
		warnOfLateCalls(ctx, conn, term.log)
	}
	noteHeldServices(ctx, conn, term.log)
	fmt.Fprintf(term.log, "`keelhaul archive lost %s --at %s` lists the erasures and calls that this cluster has "+
		"forgotten.\nStart its own archive in a new place.\n", s.Place, stampMs(cut.UntilMs))
	return term.print(s, func(w io.Writer) {
		fmt.Fprintf(w, "Cluster %s serves, after %v, from the cut at %s.\n", cluster.ID,
			time.Since(began).Round(10*time.Millisecond), stampMs(cut.UntilMs))
	})
}
