package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/archive/replay"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
)

// cutFlags choose one of an archive's cuts, and say where to rebuild it.
type cutFlags struct {
	at      time.Time // zero unless it is given
	scratch string
}

// scratchMemory is for the store in which a cut is rebuilt.
const scratchMemory = 512 << 20

func (f *cutFlags) addAt(flags *pflag.FlagSet) {
	flags.Func("at", "take the archive's last cut by this `time`, such as 2027-01-09T14:02:00Z, or \"latest\"",
		func(text string) (err error) {
			if text == "latest" {
				f.at = archive.Latest
			} else if f.at, err = time.Parse(time.RFC3339, text); err != nil || f.at.IsZero() {
				return errors.New(`must be "latest", or a time with its zone, such as 2027-01-09T14:02:00Z`)
			}
			return nil
		})
}

func (f *cutFlags) addScratch(flags *pflag.FlagSet) {
	flags.StringVar(&f.scratch, "scratch", "", "a `folder` in which to rebuild the cut (default: the temporary one)")
}

// findCut says which cut it has chosen, since that may be long before the time if the archive was held up then.
func findCut(ctx context.Context, log io.Writer, a *archive.Archive, f cutFlags) (*archive.Record, error) {
	r, err := a.CutAt(ctx, f.at)
	if err != nil {
		return nil, err
	}
	asked, what := f.at, "the time that was asked for"
	if now := time.Now(); asked.After(now) {
		asked, what = now, "now"
	}
	fmt.Fprintf(log, "The cut --at %s has all that was acknowledged before %s, which is %v before %s.\n",
		archive.Stamp(r.Cut.Until), archive.Stamp(r.Cut.From), asked.Sub(r.Cut.From).Round(time.Millisecond), what)
	return r, nil
}

// inScratch gives work an empty folder that only this user can read, and removes it afterwards.
func (f cutFlags) inScratch(work func(dir string, s backup.Scratch) error) error {
	dir, err := os.MkdirTemp(f.scratch, "keelhaul-cut-")
	if err != nil {
		return fmt.Errorf("--scratch: %w", err)
	}
	quiet := env.System(slog.New(slog.DiscardHandler))
	err = work(dir, backup.Scratch{Env: quiet, Dir: filepath.Join(dir, "rows"), Memory: scratchMemory})
	return errors.Join(err, os.RemoveAll(dir))
}

// restoreCut makes a backup of the cut, and restores that. So nothing is founded until all of it has been checked.
func restoreCut(ctx context.Context, log io.Writer, from backup.Store, f cutFlags, t backup.Target,
	o backup.Options) (m *backup.Manifest, err error) {
	a := archive.In(from)
	cut, err := findCut(ctx, log, a, f)
	if err != nil {
		return nil, err
	}
	err = f.inScratch(func(dir string, s backup.Scratch) error {
		extracted := objects.Folder(filepath.Join(dir, "backup"))
		if _, err := backup.Extract(ctx, a, cut, s, extracted, o); err != nil {
			return err
		}
		if err := os.RemoveAll(s.Dir); err != nil {
			return err
		}
		m, err = backup.Restore(ctx, extracted, t, o)
		return err
	})
	if err == nil {
		fmt.Fprintf(log, "`keelhaul archive lost PLACE --at %s` lists the erasures and calls that this cluster "+
			"has forgotten.\nIt is not being archived: start that in a new place.\n", archive.Stamp(cut.Cut.Until))
	}
	return m, err
}

// explainArchive is for a command that has found no backup in a place.
func explainArchive(ctx context.Context, store backup.Store, err error) error {
	if !errors.Is(err, backup.ErrDamaged) {
		return err
	}
	if _, absent := archive.In(store).NewestNumber(ctx); absent != nil {
		return err
	}
	return usagef("that place has an archive, and no backup; restore it with --at latest or --at TIME, " +
		"or check it with `keelhaul archive extract`")
}

func archiveExtractCommand(term *terminal) *cobra.Command {
	var f cutFlags
	var o backup.Options
	erasures := laterErasures{extracts: true}
	cmd := &cobra.Command{
		Use:   "extract PLACE BACKUP --at TIME",
		Short: "Write one cut of an archive as a backup",
		Long: `Extract rebuilds a cut, and writes it to the place BACKUP. That proves that the cut can
be restored, and keeps it beyond --keep. It needs no cluster. A backup does not know of
later erasures, so an earlier cut than the latest needs --later-erasures undo if it has any.`,
		Example: "  keelhaul archive extract s3://west/parcelwise s3://backups/parcelwise/january --at latest",
		Args:    cobra.ExactArgs(2),
	}
	f.addAt(cmd.Flags())
	f.addScratch(cmd.Flags())
	erasures.addFlag(cmd.Flags())
	cmd.Flags().IntVar(&o.Parallel, "parallel", backup.DefaultParallel, "how many shards and files to work on at once")
	_ = cmd.MarkFlagRequired("at")
	return onArchive(cmd, func(ctx context.Context, a *archive.Archive, args []string) error {
		to, err := objects.Open(args[1])
		if err != nil {
			return usageError{err}
		} else if o.Parallel < 1 {
			return usagef("--parallel must be at least 1")
		}
		cut, err := findCut(ctx, term.log, a, f)
		if err == nil && !f.at.Equal(archive.Latest) { // that is like any backup which is taken now
			err = erasures.before(ctx, term.log, a, cut.Cut.Until)
		}
		if err != nil {
			return err
		}
		o.Progress = showProgress(term.log)
		began := time.Now()
		return f.inScratch(func(_ string, s backup.Scratch) error {
			m, err := backup.Extract(ctx, a, cut, s, to, o)
			if err != nil {
				return err
			}
			return printBackup(term, "Wrote", m, began)
		})
	})
}

func printBackup(term *terminal, did string, m *backup.Manifest, began time.Time) error {
	s := m.Summary()
	return term.print(s, func(w io.Writer) {
		fmt.Fprintf(w, "%s backup %s of %s in %v: %s rows, %s in %s.\n", did, s.ID, s.Began.Format(time.RFC3339),
			time.Since(began).Round(10*time.Millisecond), humanize.Comma(s.Rows), humanize.IBytes(uint64(s.Bytes)),
			count(s.Files, "file"))
	})
}

func archiveLostCommand(term *terminal) *cobra.Command {
	var f cutFlags
	cmd := &cobra.Command{
		Use:   "lost PLACE --at TIME",
		Short: "List the erasures and calls that came after a cut",
		Long: `A cluster that is restored to a cut forgets what came later. Lost writes a line of JSON
for each erasure to repeat, and for each call that a service may have had. The list
is incomplete: it lacks whatever had not reached the archive when the cluster ended.
If a shard's log has a gap, it lists the rest, says where that is, and exits 1.`,
		Args: cobra.ExactArgs(1),
	}
	f.addAt(cmd.Flags())
	_ = cmd.MarkFlagRequired("at")
	return onArchive(cmd, func(ctx context.Context, a *archive.Archive, _ []string) error {
		cut, err := findCut(ctx, term.log, a, f)
		if err != nil {
			return err
		}
		lines, erasures, calls := json.NewEncoder(term.out), 0, 0
		if err := replay.Lost(ctx, a, cut, backup.DefaultParallel, func(e api.LostEffect) error {
			if e.Erased {
				erasures++
			} else {
				calls++
			}
			return lines.Encode(e)
		}); err != nil {
			return err
		}
		fmt.Fprintf(term.log, "Found %s and %s. Any that never reached the archive are missing from the list.\n",
			count(erasures, "erasure"), count(calls, "call"))
		return nil
	})
}
