package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/files"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

func diskCommand(term *terminal) *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "disk",
		Short: "Inspect or take back a disk that its node has condemned",
		Long: `A node that finds its disk corrupt or out of date sets it aside, and is rebuilt
from its peers. If most of a shard's nodes do that at once, there is nothing to
rebuild from, and they wait. Their data is still there:

  1. On each node, "inspect" says what can be read.
  2. If a disk is sound, the alarm was false: stop its node, and "take-back".
  3. Start every node. If shards are still lost, "keelhaul recover" restarts them
     from what is sound on the other disks, after saying what that may lose.

These commands work on files. Run them on the node's machine, as the node's user.`,
	}
	cmd.PersistentFlags().StringVar(&dir, "data", "", "the node's data `folder`")
	_ = cmd.MarkPersistentFlagRequired("data")
	cmd.AddCommand(inspectCommand(term, &dir), takeBackCommand(term, &dir), setAsideCommand(term, &dir))
	return cmd
}

// The verdicts on a condemned disk.
const (
	diskSound      = "sound"
	diskStale      = "out of date"
	diskDamaged    = "damaged"
	diskUnreadable = "unreadable"
)

// inspection is what can be read on one condemned disk.
type inspection struct {
	Path       string         `json:"path"`
	Reason     string         `json:"reason"`
	Superseded bool           `json:"superseded"`
	Verdict    string         `json:"verdict"`
	Damage     string         `json:"damage,omitempty"`
	Node       string         `json:"node,omitempty"`
	Cluster    string         `json:"cluster,omitempty"`
	Shards     []shardOnADisk `json:"shards,omitempty"`
}

type shardOnADisk struct {
	Shard     ident.Shard `json:"shard"`
	LastEntry uint64      `json:"last_entry"`
	Cut       bool        `json:"cut,omitempty"` // its log cannot be read beyond that
	// Unreadable has ranges of slices, each from its first up to but not including its second.
	Unreadable [][2]ident.Slice `json:"unreadable,omitempty"`
}

func inspectCommand(term *terminal, dir *string) *cobra.Command {
	return &cobra.Command{
		Use:     "inspect --data DIR",
		Short:   "Read the condemned disks in a data folder, and say what is sound on each",
		Long:    "Inspect changes nothing, and the node may be running. It reads every row.",
		Example: "  keelhaul disk inspect --data /var/lib/parcelwise",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if _, err := files.System().Stat(*dir); err != nil {
				return err
			}
			stores, err := disk.ListCondemned(files.System(), *dir)
			if err != nil {
				return err
			}
			found := make([]inspection, len(stores))
			for i, store := range stores {
				if found[i], err = inspect(cmd.Context(), store); err != nil {
					return fmt.Errorf("reading %s: %w", store.Path, err)
				}
			}
			return term.print(map[string]any{"disks": found}, func(w io.Writer) {
				fmt.Fprintf(w, "%s holds %s.\n", *dir, count(len(found), "condemned disk"))
				for _, in := range found {
					in.write(w)
				}
			})
		},
	}
}

func inspect(ctx context.Context, store disk.Condemned) (inspection, error) {
	in := inspection{Path: store.Path, Reason: store.Reason, Superseded: store.Superseded, Verdict: diskSound}
	remains, err := store.Open()
	if disk.IsDamage(err) {
		in.Verdict, in.Damage = diskUnreadable, err.Error()
		return in, nil
	} else if err != nil {
		return in, err
	}
	defer remains.Close()
	in.Node, in.Cluster = remains.Name, remains.Cluster.String()
	switch err := remains.Verify(); {
	case disk.IsDamage(err):
		in.Verdict, in.Damage = diskDamaged, err.Error()
	case err != nil:
		return in, err
	case store.Stale():
		in.Verdict = diskStale
	}
	replicas, err := replication.Survey(ctx, remains.Rows(), journal.Machine{})
	for _, r := range replicas {
		shard := shardOnADisk{Shard: r.Shard, LastEntry: r.LastIndex, Cut: r.Cut}
		for _, bad := range r.Unreadable {
			shard.Unreadable = append(shard.Unreadable, [2]ident.Slice{bad.Start, bad.End})
		}
		in.Shards = append(in.Shards, shard)
	}
	return in, err
}

func (in inspection) write(w io.Writer) {
	fmt.Fprintf(w, "\n%s is %s.\n", in.Path, in.Verdict)
	row(w, "Node:", in.Node)
	row(w, "Cluster:", in.Cluster)
	row(w, "Condemned for:", firstLine(in.Reason))
	row(w, "Damage:", firstLine(in.Damage))
	switch {
	case in.Superseded:
		row(w, "Next:", "nothing; its shards were seen whole on other disks, so it may be deleted")
	case in.Verdict == diskSound:
		row(w, "Next:", "if the cluster cannot do without it, stop the node and run `keelhaul disk take-back`")
	case in.Verdict == diskUnreadable:
		row(w, "Next:", "if no other disk has its shards, restore a backup into new data folders")
	default:
		row(w, "Next:", "if the cluster cannot do without it, start every node and run `keelhaul recover`; in a cluster of one, `keelhaul disk set-aside` comes first")
	}
	if len(in.Shards) == 0 {
		return
	}
	fmt.Fprintln(w)
	row(w, "SHARD", "LAST ENTRY", "UNREADABLE SLICES")
	for _, s := range in.Shards {
		var lost []string
		for _, r := range s.Unreadable {
			lost = append(lost, fmt.Sprintf("%d-%d", r[0], r[1]-1))
		}
		last := fmt.Sprint(s.LastEntry)
		if s.Cut {
			last += ", then damage"
		}
		row(w, s.Shard, last, strings.Join(lost, ", "))
	}
}

func firstLine(text string) string {
	line, _, _ := strings.Cut(text, "\n")
	return line
}

func takeBackCommand(term *terminal, dir *string) *cobra.Command {
	var confirm string
	cmd := &cobra.Command{
		Use:   "take-back --data DIR",
		Short: "Put a disk that was condemned by mistake back in service",
		Long: `Take-back reads all of the disk that a stopped node condemned last. If nothing is
damaged, it says what it will do, asks, and puts the disk back in its place.

It refuses a disk that has lost anything or was found to be an old copy, since that
must not vote again. "keelhaul recover" salvages such disks.`,
		Example: "  keelhaul disk take-back --data /var/lib/parcelwise\n  keelhaul disk take-back --data /var/lib/parcelwise --confirm 5f0c91aa",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			folder, err := openOffline(*dir)
			if err != nil {
				return err
			}
			defer func() { err = errors.Join(err, folder.Close()) }()
			plan, err := folder.PlanTakeBack()
			if err != nil {
				return err
			}
			code := fmt.Sprintf("%08x", uint32(xxhash.Sum64String(fmt.Sprint(plan.Identity))))
			switch {
			case confirm == "" && term.json:
				return term.print(takenBack{Path: plan.Path, Confirm: code}, nil)
			case confirm == "":
				fmt.Fprintf(term.out, takeBackPlan, plan.Path, plan.Name, plan.Cluster, firstLine(plan.Reason), plan.Syncs)
				err = term.askFor(cmd.Context(), code)
			case confirm != code:
				err = errors.New("that code is not of this disk, and nothing was changed; ask for a new one")
			}
			if err == nil {
				err = plan.Do()
			}
			if err != nil {
				return err
			}
			return term.print(takenBack{Path: plan.Path, Confirm: code, Done: true}, func(w io.Writer) {
				fmt.Fprintf(w, "The disk is back. Start %s as usual.\n", plan.Name)
			})
		},
	}
	cmd.Flags().StringVar(&confirm, "confirm", "", "carry out the plan that an earlier run gave this code")
	return cmd
}

type takenBack struct {
	Path    string `json:"path"`
	Confirm string `json:"confirm"`
	Done    bool   `json:"done"`
}

const takeBackPlan = `%s was the disk of %s in cluster %v. It was condemned for this:

  %s

Every checksum holds, and none of its %d synced writes is missing. Taking it back
loses nothing that it holds; the empty disk that took its place is deleted.

Checksums cannot show that a row was right when it was written. If the reason above is
still true, the node will condemn the disk again. As after any restart, it will neither
vote nor answer until its peers have confirmed that it is no old copy.
`

func setAsideCommand(term *terminal, dir *string) *cobra.Command {
	return &cobra.Command{
		Use:   "set-aside --data DIR",
		Short: "Let a cluster of one start beside its damaged disk, to salvage it",
		Long: `A cluster of one refuses to start on a condemned disk. Set-aside moves the disk to
set-aside/ in its folder, as other nodes do by themselves, and loses nothing. The
node then starts and waits, and "keelhaul recover" salvages what is sound.`,
		Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error {
			folder, err := openOffline(*dir)
			if err != nil {
				return err
			}
			if err := errors.Join(folder.SetAside(), folder.Close()); err != nil {
				return err
			}
			return term.print(map[string]bool{"done": true}, func(w io.Writer) {
				fmt.Fprintln(w, "The disk is set aside. Start the node, and run `keelhaul recover`.")
			})
		},
	}
}

func openOffline(dir string) (*disk.Offline, error) {
	return disk.OpenOffline(env.System(slog.New(slog.DiscardHandler)), dir)
}
