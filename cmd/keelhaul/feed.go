package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/files"
)

func feedCommand(conn *connection, term *terminal) *cobra.Command {
	var o client.FeedOptions
	var cursorFile string
	var follow bool
	var only turnFlags
	cmd := &cobra.Command{
		Use:   "feed TYPE...",
		Short: "Print every turn of some types, as JSON Lines",
		Long: `Feed prints a line for each turn, each actor's in order, until it has caught up, or with
--follow until it is interrupted. A line of a copy has a state and no "position".

With --cursor-file it goes on where it last stopped. It saves its place after each page
that it has printed, so if it is killed it may print that page again, and never skips one.`,
		Example: "  keelhaul feed shipment --start copy --states --follow --cursor-file shipments.cursor >> shipments.jsonl",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, types []string) error {
			if o.Limit < 1 {
				return usagef("--limit must be at least 1")
			} else if cursorFile == "" && cmd.Flags().Changed("cursor-file") { // as from "$FILE", with that variable unset
				return usagef("--cursor-file is empty")
			}
			filter, err := only.filter()
			if err != nil {
				return err
			}
			if cursorFile != "" {
				saved, err := os.ReadFile(cursorFile)
				if errors.Is(err, fs.ErrNotExist) {
					if err = dropFirstPage(cursorFile); err == nil {
						err = files.Replace(cursorFile, nil, 0o644) // so that a bad path fails before anything is printed
					}
				} else if len(bytes.TrimSpace(saved)) > 0 {
					err = dropFirstPage(cursorFile)
				} else if err == nil {
					saved, err = repeatFirstPage(term, cursorFile)
				}
				if err == nil {
					err = files.RemoveUnfinished(filepath.Dir(cursorFile), func(name string) bool { return name == filepath.Base(cursorFile)+firstPageSuffix })
				}
				if o.Cursor = strings.TrimSpace(string(saved)); err != nil {
					return fmt.Errorf("--cursor-file: %w", err)
				}
			}
			o.UntilCaughtUp = !follow
			return printFeed(cmd.Context(), conn, term, types, o, cursorFile, filter)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&cursorFile, "cursor-file", "", "the `file` to resume from, if it exists, and to keep the place in")
	flags.StringVar((*string)(&o.Start), "start", string(client.FromOldest), "`where` to begin without a cursor: oldest, now, or copy for every actor's state first")
	flags.StringVar(&o.Part, "part", "", "only one `part` of the actors: 2/8 is the second of eight")
	flags.BoolVar(&o.States, "states", false, "add its actor's latest state to each turn")
	flags.BoolVar(&follow, "follow", false, "wait for more turns, and outlast any outage")
	flags.IntVar(&o.Limit, "limit", api.MaxFeedLimit, "the most records in a page")
	only.addTo(cmd, true)
	return cmd
}

func printFeed(interrupted context.Context, conn *connection, term *terminal, types []string, o client.FeedOptions, cursorFile string, filter api.TurnFilter) error {
	if err := conn.read(interrupted, "/healthz", nil, 0); err != nil { // see withActor
		return err
	}
	cluster, err := conn.newClient()
	if err != nil {
		return err
	}
	defer cluster.Close()
	// --timeout is for each page, but a follower that has begun waits for as long as it takes.
	ctx, cancel := context.WithCancelCause(interrupted)
	defer cancel(nil)
	late := time.AfterFunc(conn.timeout, func() { cancel(context.DeadlineExceeded) })
	defer late.Stop()

	for page, err := range cluster.Feed(ctx, types, o) {
		if late.Stop(); err != nil && interrupted.Err() != nil && !o.UntilCaughtUp {
			return nil
		} else if err != nil {
			return err
		}
		page.Turns = slices.DeleteFunc(page.Turns, func(t api.FeedTurn) bool { return !filter.Takes(&t.Turn) })
		lines, err := linesOf(page)
		if err == nil && cursorFile != "" && o.Cursor == "" {
			err = keepFirstPage(cursorFile, page.Cursor, lines)
		}
		if err != nil {
			return err
		} else if err := appendLines(term.out, lines); err != nil {
			return err
		}
		if cursorFile != "" && page.Cursor != o.Cursor {
			if err := saveCursor(cursorFile, page.Cursor); err != nil {
				return fmt.Errorf("--cursor-file: %w", err)
			}
		}
		if o.Cursor = page.Cursor; o.UntilCaughtUp {
			late.Reset(conn.timeout)
		}
	}
	return nil
}

// No cursor leads to the first page, and a second start would say nothing of the turns and
// erasures since the first. So that page is kept beside the cursor's file until it has been printed.
const firstPageSuffix = ".first"

func keepFirstPage(cursorFile, cursor string, lines []byte) error {
	return files.Replace(cursorFile+firstPageSuffix, append([]byte(cursor+"\n"), lines...), 0o600)
}

func dropFirstPage(cursorFile string) error {
	if err := os.Remove(cursorFile + firstPageSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// repeatFirstPage prints the one that an earlier run has left, if any, and returns the cursor after it.
func repeatFirstPage(term *terminal, cursorFile string) (cursor []byte, _ error) {
	kept, err := os.ReadFile(cursorFile + firstPageSuffix)
	cursor, lines, _ := bytes.Cut(kept, []byte("\n"))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	} else if err := appendLines(term.out, lines); err != nil {
		return nil, err
	}
	return cursor, saveCursor(cursorFile, string(cursor))
}

func saveCursor(cursorFile, cursor string) error {
	if err := files.Replace(cursorFile, []byte(cursor+"\n"), 0o644); err != nil {
		return err
	}
	return dropFirstPage(cursorFile)
}

func linesOf(page client.FeedPage) ([]byte, error) {
	out := new(bytes.Buffer)
	lines := json.NewEncoder(out)
	lines.SetEscapeHTML(false)
	for i := range page.Actors {
		if err := lines.Encode(&page.Actors[i]); err != nil {
			return nil, err
		}
	}
	for i := range page.Turns {
		if err := lines.Encode(&page.Turns[i]); err != nil {
			return nil, err
		}
	}
	return out.Bytes(), nil
}

// appendLines leaves no part of a line in a plain file if it fails, and begins a new line after any that a crash has cut short.
// It syncs the file, or a power cut could keep the cursor and lose the lines before it.
func appendLines(out io.Writer, lines []byte) error {
	if len(lines) == 0 {
		return nil
	}
	before := plainFile(out)
	if before == nil {
		_, err := out.Write(lines)
		return err
	}
	file := out.(*os.File)
	if again, err := os.Open(fmt.Sprint("/dev/fd/", file.Fd())); err == nil { // the shell has opened it only for writing
		last := []byte{'\n'}
		_, _ = again.ReadAt(last, before.Size()-1)
		if again.Close(); last[0] != '\n' {
			lines = append([]byte{'\n'}, lines...)
		}
	}
	n, err := file.Write(lines)
	if err == nil {
		return file.Sync()
	}
	if stump := n - bytes.LastIndexByte(lines[:n], '\n') - 1; stump > 0 {
		if end, failed := file.Seek(int64(-stump), io.SeekCurrent); failed == nil {
			err = errors.Join(err, file.Truncate(end))
		}
	}
	return err
}
