package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
)

func archiveCommand(conn *connection, term *terminal) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "archive",
		Short: "Keep a continuous copy of the cluster, to restore it to any moment",
		Long: `The nodes upload their shards' logs every second, and a full copy every day. Each
second's cut can be restored with "keelhaul restore PLACE --at TIME".`,
	}
	cmd.AddCommand(archiveStartCommand(conn, term), archiveStatusCommand(term), archivePruneCommand(term), archiveStopCommand(conn, term),
		archiveExtractCommand(term), archiveLostCommand(term))
	return cmd
}

func archiveStartCommand(conn *connection, term *terminal) *cobra.Command {
	var keep, baseEvery, cutEvery, wait time.Duration
	cmd := &cobra.Command{
		Use:   "start PLACE",
		Short: "Start archiving, or change the schedule",
		Long: `Start has the nodes write to PLACE, with their own credentials, until "archive stop".
PLACE is s3://BUCKET/PREFIX, or a folder that every node has at the same path. It
must be empty, or hold this cluster's archive, which then goes on. A flag that is
left out keeps the value that the archive has.`,
		Example: "  keelhaul archive start s3://west/parcelwise --keep 14d",
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.DurationVar(&keep, "keep", 0, "how far back pruning leaves cuts (default 7d)")
	flags.DurationVar(&baseEvery, "base-every", 0, "how often each shard is copied whole (default 1d)")
	flags.DurationVar(&cutEvery, "cut-every", 0, "how often a cut is made (default 1s)")
	flags.DurationVar(&wait, "wait", 10*time.Second, "how long to wait for the first cut")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		given := map[string]time.Duration{"keep": keep, "base-every": baseEvery, "cut-every": cutEvery}
		for name, value := range given {
			if flags.Changed(name) && value < time.Millisecond { // the request's zero would mean the default
				return usagef("--%s cannot be %v", name, value)
			}
		}
		request := api.StartArchive{Place: args[0], ArchiveSchedule: api.ArchiveSchedule{
			KeepMs: keep.Milliseconds(), BaseEveryMs: baseEvery.Milliseconds(), CutEveryMs: cutEvery.Milliseconds(),
		}}
		if request.Place, err = absolutePlace(request.Place); err != nil {
			return err
		}
		var started api.Archiving
		began := time.Now()
		if err := conn.insist(cmd.Context(), func(time.Time) error {
			return conn.call(cmd.Context(), http.MethodPost, "/v1/archive/start", request, &started)
		}); err != nil {
			return err
		}
		outcome := awaitFirstCut(cmd.Context(), conn, began, wait)
		return term.print(started, func(w io.Writer) {
			fmt.Fprintf(w, "Archiving to %s: %s.\n%s\n", started.Place, describeSchedule(started.ArchiveSchedule),
				outcome)
		})
	}
	return cmd
}

// absolutePlace is a place as the nodes are to be told of it.
func absolutePlace(place string) (string, error) {
	if place == "" || strings.Contains(place, "://") {
		return place, nil
	}
	return filepath.Abs(place)
}

// awaitFirstCut waits for one from after a time, since a place that is used again has older ones.
// It asks the nodes, since this machine may have no access to the place.
func awaitFirstCut(ctx context.Context, conn *connection, after time.Time, wait time.Duration) (outcome string) {
	var trouble string
	for giveUp := time.Now().Add(wait); time.Now().Before(giveUp) && wake.After(ctx, askAgainAfter); {
		var v api.Vitals
		if conn.call(ctx, http.MethodGet, "/v1/cluster/vitals", nil, &v) != nil {
			continue
		}
		for _, r := range v.Reports {
			switch {
			case r == nil || r.Archive == nil:
			case r.Archive.HasCut && time.Duration(r.Archive.CutAgeMs)*time.Millisecond < time.Since(after):
				return "It has a cut that can be restored. Run `keelhaul archive prune` daily."
			case r.Archive.Trouble != "":
				trouble = ": " + r.Archive.Trouble
			}
		}
	}
	return "It has no new cut yet" + trouble + ". Watch it with `keelhaul doctor`."
}

func describeSchedule(s api.ArchiveSchedule) string {
	return fmt.Sprintf("a cut every %s and a base every %s, kept for %s", inDays(s.CutEvery()), inDays(s.BaseEvery()),
		inDays(s.Keep()))
}

func inDays(d time.Duration) string {
	const day = 24 * time.Hour
	if d%day == 0 {
		return fmt.Sprintf("%dd", d/day)
	}
	return d.String()
}

func archiveStopCommand(conn *connection, term *terminal) *cobra.Command {
	var request api.StopArchive
	cmd := &cobra.Command{
		Use:   "stop",
		Short: "Stop archiving, and leave the archive as it is",
		Long: `After a stop this cluster would not notice a promotion. So if it has had a standby, see that
none has been promoted, empty their nodes, and say so with --no-standby. That also opens a
primary that has lost its lease, since it cannot write to the archive.

With --revive, a cluster works again that a standby has replaced, or whose disks the archive
has shown to be an old copy. It fires its timers and makes its calls: unplug the services first.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var stopped api.Archiving
			if err := conn.insist(cmd.Context(), func(time.Time) error {
				return conn.call(cmd.Context(), http.MethodPost, "/v1/archive/stop", request, &stopped)
			}); err != nil {
				return err
			}
			return term.print(stopped, func(w io.Writer) {
				if !stopped.On() {
					fmt.Fprintln(w, "The cluster is not being archived.")
					return
				}
				fmt.Fprintf(w, "Stopped archiving to %s. Its last cut stays, with all that is erased from now on, "+
					"until you delete the place.\n", stopped.Place)
			})
		},
	}
	cmd.Flags().BoolVar(&request.NoStandby, "no-standby", false, "your word that no standby is promoted, or left")
	cmd.Flags().BoolVar(&request.Revive, "revive", false, "even if a standby has been promoted, or the disks are old")
	return cmd
}

// onArchive makes a command that needs no cluster, but the archive that its first argument names.
func onArchive(cmd *cobra.Command, work func(context.Context, *archive.Archive, []string) error) *cobra.Command {
	cmd.Long += "\n\n" + placeHelp
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		store, err := objects.Open(args[0])
		if err != nil {
			return usageError{err}
		}
		return work(cmd.Context(), archive.In(store), args)
	}
	return cmd
}

func archiveStatusCommand(term *terminal) *cobra.Command {
	var check bool
	cmd := &cobra.Command{
		Use:   "status PLACE",
		Short: "Show which times an archive can be restored to",
		Long:  "Status reads the archive itself, and needs no cluster. Ages are by this machine's clock.",
		Args:  cobra.ExactArgs(1),
	}
	cmd.Flags().BoolVar(&check, "check", false,
		"fail if the newest cut is over a minute late or lacks a base, or pruning is overdue")
	return onArchive(cmd, func(ctx context.Context, a *archive.Archive, _ []string) error {
		s, err := a.Status(ctx)
		if err != nil {
			return err
		}
		if err := term.print(s, func(w io.Writer) { showArchive(w, s) }); err != nil || !check {
			return err
		}
		switch {
		case s.NewestCut.Record == 0:
			return archive.ErrNoCut
		case time.Since(s.NewestCut.From) > s.StaleAfter():
			return errors.New("the newest cut is late")
		case time.Since(s.OldestData) > s.ErasedWithin():
			return errors.New("the archive has data that may have been erased long ago; run `keelhaul archive prune`")
		}
		cut, err := a.Record(ctx, s.NewestCut.Record)
		if err != nil {
			return err
		}
		return a.FindBases(ctx, cut)
	})
}

func showArchive(w io.Writer, s archive.Status) {
	ago := func(t time.Time) time.Duration { return time.Since(t).Round(100 * time.Millisecond) }
	row(w, "Cluster", fmt.Sprintf("%s, in %s", s.Cluster, count(s.Shards, "shard")))
	row(w, "Schedule", describeSchedule(s.ArchiveSchedule))
	if s.NewestCut.Record == 0 {
		row(w, "Newest cut", "none")
	} else {
		row(w, "Newest cut", fmt.Sprintf("%s, %v old", archive.Stamp(s.NewestCut.Until), ago(s.NewestCut.From)))
		row(w, "Oldest cut", archive.Stamp(s.OldestCut.Until))
	}
	row(w, "Oldest data", archive.Stamp(s.OldestData))
	row(w, "Last written", fmt.Sprintf("%v ago, as record %d", ago(s.Recorded), s.Record))
	if s.Trouble != "" {
		row(w, "Held up", s.Trouble)
	}
	if s.Successor != "" {
		row(w, "Handed over to", fmt.Sprintf("%s, at the cut %s", s.Successor, archive.Stamp(s.SealedCut.Until)))
	}
}

func archivePruneCommand(term *terminal) *cobra.Command {
	return onArchive(&cobra.Command{
		Use:   "prune PLACE",
		Short: "Delete what is older than the archive's --keep",
		Long: `Run prune daily, with the right to delete, which the nodes do not need. It goes by
this machine's clock, and always leaves the newest cut. It may be interrupted.`,
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, a *archive.Archive, _ []string) error {
		var result struct {
			Deleted int `json:"deleted"`
			archive.Status
		}
		var err error
		if result.Deleted, err = a.Prune(ctx, time.Now()); err != nil {
			return err
		}
		if result.Status, err = a.Status(ctx); err != nil {
			return err
		}
		return term.print(result, func(w io.Writer) {
			fmt.Fprintf(w, "Deleted %s.\n", count(result.Deleted, "file"))
			showArchive(w, result.Status)
		})
	})
}
