package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
)

const placeHelp = `PLACE is a folder, or s3://BUCKET/PREFIX. For S3 the usual AWS variables and files
give the credentials, and $AWS_ENDPOINT_URL names a store other than Amazon's.`

func backupCommand(conn *connection, term *terminal) *cobra.Command {
	var o backup.Options
	var nodeRate int
	cmd := &cobra.Command{
		Use:   "backup PLACE",
		Short: "Copy a running cluster to a folder or to S3",
		Long: `Backup copies every actor, with its history, ids, timers and mail, while the
cluster works on. The copy has all that was acknowledged before the command began.
It reads from every node's own URL, and needs an admin's token, s3:GetObject and
s3:PutObject, and 100 MiB of memory for each of --parallel. All rows pass through
it, and the nodes' disks free no space meanwhile.

It outlasts a node's death and three minutes of throttling, but may fail if a shard
is unavailable for a minute. Then take it again.

` + placeHelp,
		Example: "  keelhaul backup s3://backups/parcelwise/$(date +%F)",
		Args:    cobra.ExactArgs(1),
	}
	cmd.Flags().IntVar(&nodeRate, "node-rate", backup.DefaultNodeRate>>20, "the most `MiB` a second to read from one node")
	onBackup(term, cmd, &o, "Wrote", func(ctx context.Context, store backup.Store) (*backup.Manifest, error) {
		if nodeRate < 1 {
			return nil, usagef("--node-rate must be at least 1")
		}
		o.NodeRate = nodeRate << 20
		if _, err := conn.view(ctx); err != nil { // a wrong address should not be tried for a minute
			return nil, err
		}
		return backup.Take(ctx, &backup.Cluster{URLs: conn.urls, HTTP: conn.http}, store, o)
	})
	cmd.AddCommand(verifyCommand(term))
	return cmd
}

func verifyCommand(term *terminal) *cobra.Command {
	var o backup.Options
	cmd := &cobra.Command{
		Use:   "verify PLACE",
		Short: "Check that a backup is whole",
		Long:  "Verify reads all of a backup and checks it against its manifest. It needs no cluster.\n\n" + placeHelp,
		Args:  cobra.ExactArgs(1),
	}
	onBackup(term, cmd, &o, "Verified", func(ctx context.Context, store backup.Store) (*backup.Manifest, error) {
		return backup.Verify(ctx, store, o)
	})
	return cmd
}

func restoreCommand(conn *connection, term *terminal) *cobra.Command {
	var o backup.Options
	var target backup.Target
	var settle bool
	var wait time.Duration
	var cut cutFlags
	var erasures laterErasures
	cmd := &cobra.Command{
		Use:   "restore PLACE --nodes N",
		Short: "Found a cluster from a backup or an archive",
		Long: `Restore takes the place of init. It verifies the backup, founds a cluster on N
nodes with empty data folders, and fills it. The cluster may be of any size. It
does no work until it is full, so if restore is interrupted, run it again.
Once it has finished, another run changes nothing, and fails.

With --at, PLACE is an archive. The command first rebuilds that cut in --scratch,
which needs room for twice the cluster's data. To resume, give the time that it printed.

Stop the old cluster first: both would fire the same timers and make the same calls.
The new one holds its calls to services until "keelhaul calls release".

` + placeHelp,
		Example: "  keelhaul --url http://10.0.1.1:7700 restore s3://backups/parcelwise/2027-01-01 --nodes 5",
		Args:    cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	flags.IntVar(&target.Shape.Nodes, "nodes", 0, "how many nodes to wait for")
	flags.IntVar(&target.Shape.Shards, "shards", 0, "how many shards to start with (default: to suit the nodes)")
	flags.IntVar(&target.Shape.Replicas, "replicas", 0, "copies of each shard (default 3)")
	flags.Uint64Var((*uint64)(&target.TokensAbove), "tokens-above", 0, "a `token` from an earlier restore, for the new ones to exceed too")
	flags.BoolVar(&target.ReleaseCalls, "release-calls", false, "release the calls at once and unchecked, as \"calls release --yes\" does")
	flags.BoolVar(&settle, "settle-calls", false, "with that, park none as a possible repeat: your word that no lost call matters, as in a drill")
	flags.Func("schemas", "a `file` with the record of schemas, for a backup that an older command took without it", func(path string) (err error) {
		target.Schemas, err = os.ReadFile(path)
		return err
	})
	flags.DurationVar(&wait, "wait", 10*time.Minute, "how long to wait for the nodes")
	cut.addAt(flags)
	cut.addScratch(flags)
	erasures.addFlag(flags)
	_ = cmd.MarkFlagRequired("nodes")
	onBackup(term, cmd, &o, "Restored", func(ctx context.Context, store backup.Store) (m *backup.Manifest, err error) {
		if target.Shape.Nodes < 1 {
			return nil, usagef("--nodes must be at least 1")
		} else if settle && !target.ReleaseCalls {
			return nil, usagef("--settle-calls needs --release-calls")
		} else if erasures.choice != "" && cut.at.IsZero() {
			return nil, usagef("--later-erasures needs --at, since only an archive knows of them")
		}
		target.Unsettled = !settle
		target.Cluster = &backup.Cluster{URLs: conn.urls, HTTP: conn.http}
		target.Found = func(ctx context.Context, request api.Init) error {
			ctx, cancel := context.WithTimeout(ctx, wait)
			defer cancel()
			return foundUnlessRestoring(ctx, conn, term.log, request)
		}
		if cut.at.IsZero() {
			m, err = backup.Restore(ctx, store, target, o)
		} else if err = erasures.before(ctx, term.log, archive.In(store), cut.at); err == nil {
			m, err = restoreCut(ctx, term.log, store, cut, target, o)
		}
		if err == nil {
			err = erasures.after(ctx, conn, term.log)
		}
		if err == nil && !target.ReleaseCalls {
			fmt.Fprintln(term.log, heldNotice)
		} else if err == nil && !settle {
			warnOfLateCalls(ctx, conn, term.log)
		}
		if err == nil {
			noteHeldServices(ctx, conn, term.log)
		}
		return m, err
	})
	return cmd
}

// foundUnlessRestoring needs the first --url node only if the cluster is yet to be founded. Any node can say that an
// earlier run has done that, and [backup.Restore] then checks that it was for the same backup.
func foundUnlessRestoring(ctx context.Context, conn *connection, log io.Writer, request api.Init) error {
	if cluster, err := conn.view(ctx); err == nil && cluster.Restoring {
		return nil
	}
	_, err := found(ctx, conn, log, request)
	return err
}

// onBackup makes cmd do work on the backup that its argument names.
func onBackup(term *terminal, cmd *cobra.Command, o *backup.Options, did string, work func(context.Context, backup.Store) (*backup.Manifest, error)) {
	cmd.Flags().IntVar(&o.Parallel, "parallel", backup.DefaultParallel, "how many files to work on at once")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		store, err := backup.OpenStore(args[0])
		if err != nil {
			return usageError{err}
		}
		if o.Parallel < 1 {
			return usagef("--parallel must be at least 1")
		}
		o.Progress = showProgress(term.log)
		began := time.Now()
		m, err := work(cmd.Context(), store)
		if err != nil {
			return explainArchive(cmd.Context(), store, err)
		}
		return printBackup(term, did, m, began)
	}
}

// showProgress writes a line a second, and one as each step ends.
func showProgress(log io.Writer) func(backup.Progress) {
	said := time.Now()
	return func(p backup.Progress) {
		if p.Done < p.Total && time.Since(said) < time.Second {
			return
		}
		said = time.Now()
		line := fmt.Sprintf("%s: %d of %d %s", p.Step, p.Done, p.Total, p.Unit)
		if p.Bytes > 0 {
			line += ", " + humanize.IBytes(uint64(p.Bytes))
		}
		fmt.Fprintln(log, line)
	}
}
