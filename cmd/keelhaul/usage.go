package main

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

const (
	// firstSample shows how large the cluster is. One slice in so many is read.
	firstSample = 1024
	// mostRowsCounted is some seconds of reading.
	mostRowsCounted = 4_000_000
)

// usage is what that command prints.
type usage struct {
	// Sample says that one slice in so many was read. The figures are scaled up to all.
	Sample int                      `json:"sample"`
	Types  map[string]api.TypeUsage `json:"types"`
}

func usageCommand(conn *connection, term *terminal) *cobra.Command {
	var exact bool
	cmd := &cobra.Command{
		Use:   "usage",
		Short: "Split the disk by type into state, history and ids",
		Long: `Usage counts the keys and values of one replica, before compression. Disks also hold the
other replicas, the log, and rows that have been replaced.

Of a large cluster it reads a sample of the actors, which may miss or magnify a few large ones.`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			sample := firstSample
			if exact {
				sample = 1
			}
			counted, err := countUsage(cmd.Context(), conn, sample)
			for sample > 1 && 2*counted.sum().Rows/int64(sample) <= mostRowsCounted {
				sample /= 2
			}
			if err == nil && sample < counted.Sample {
				counted, err = countUsage(cmd.Context(), conn, sample)
			}
			if err != nil {
				return err
			}
			return term.print(counted, counted.write)
		},
	}
	cmd.Flags().BoolVar(&exact, "exact", false, "read every row, however many there are")
	return cmd
}

func countUsage(ctx context.Context, conn *connection, sample int) (usage, error) {
	all := usage{sample, map[string]api.TypeUsage{}}
	for first, after := true, ""; first || after != ""; first = false {
		var page api.Usage
		if err := conn.get(ctx, fmt.Sprintf("/v1/usage?sample=%d&after=%s", sample, url.QueryEscape(after)), &page); err != nil {
			return all, err
		}
		for name, use := range page.Types {
			all.Types[name] = all.Types[name].Plus(use, int64(sample))
		}
		after = page.Next
	}
	return all, nil
}

func (u usage) sum() (all api.Stored) {
	for _, use := range u.Types {
		all = all.Plus(use.Sum(), 1)
	}
	return all
}

func (u usage) write(w io.Writer) {
	size := func(s api.Stored) string { return fmt.Sprintf("%.2f", float64(s.Bytes)/1e6) }
	row(w, "TYPE", "ACTORS", "TURNS", "IDS", "STATE MB", "HISTORY MB", "IDS MB", "OTHER MB", "ALL MB")
	for _, name := range slices.Sorted(maps.Keys(u.Types)) {
		if t := u.Types[name]; name != "" {
			row(w, printable(name), t.States.Rows, t.History.Rows, t.IDs.Rows,
				size(t.States.Plus(t.Items, 1)), size(t.History), size(t.IDs), size(t.Pending), size(t.Sum()))
		}
	}
	rest := size(u.Types[""].Sum())
	row(w, "(indexes, feed, mail)", "", "", "", "", "", "", rest, rest)
	fmt.Fprintf(w, "\nOne replica has %s MB, before compression.\n", size(u.sum()))
	if u.Sample > 1 {
		fmt.Fprintf(w, "This is estimated from one actor in %d; --exact reads all.\n", u.Sample)
	}
}

func setRetentionCommand(conn *connection, term *terminal) *cobra.Command {
	return &cobra.Command{
		Use:   "retention DURATION",
		Short: "Change how long history is kept, such as 90d or 36h",
		Long: `A longer retention holds for the turns from now on. Earlier ones stay at least as long as they
would have. A shorter one frees the disk step by step, over that shorter time.

Turns expire a seventh of the retention at a time, and so do the bodies of a type with
ShortenRetention. A longer retention therefore has those erased later.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			retention, err := parseDays(args[0])
			if err != nil {
				return usagef("the retention is a time such as 90d or 36h, not %q", args[0])
			}
			var cluster api.Cluster
			order := api.Settings{RetentionMs: new(retention.Milliseconds())}
			set := func(time.Time) error {
				return conn.call(cmd.Context(), http.MethodPost, "/v1/cluster/settings", order, &cluster)
			}
			if err := conn.insist(cmd.Context(), set); err != nil {
				return err
			}
			return term.print(cluster, func(w io.Writer) { fmt.Fprintf(w, "The retention is %s.\n", showDays(cluster.RetentionMs)) })
		},
	}
}

const day = 24 * time.Hour

func parseDays(text string) (time.Duration, error) {
	days, inDays := strings.CutSuffix(text, "d")
	if !inDays {
		return time.ParseDuration(text)
	}
	n, err := strconv.ParseUint(days, 10, 16)
	return time.Duration(n) * day, err
}

func showDays(ms int64) string {
	d := time.Duration(ms) * time.Millisecond
	if d%day != 0 {
		return d.String()
	}
	return count(int(d/day), "day")
}
