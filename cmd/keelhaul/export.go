package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/ops/bulk"
)

// saveEvery is how much of an export a kill may cost.
const saveEvery = time.Second

// exportJob is one run of the command export.
type exportJob struct {
	*bulkJob
	// gapped says that an actor has been left out. No later place is saved, so that the next run tries it again.
	gapped atomic.Bool

	mu    sync.Mutex
	lines io.Writer
	place bulk.Place
	saved time.Time
	wrote time.Time // the latest page
}

func exportCommand(conn *connection, term *terminal) *cobra.Command {
	var output string
	cmd := &cobra.Command{
		Use:   "export TYPE",
		Short: "Write the state of every actor of a type, as JSON Lines",
		Long: `Export writes {"type", "key", "state", "state_position"} for each actor that has state.
One that cannot be shown is named, and the rest go on. With --output the file appears
only once it is whole, and the same command resumes an export that was cut short.`,
		Example: "  keelhaul export shipment --output shipments.jsonl",
		Args:    cobra.ExactArgs(1),
	}
	j := &exportJob{bulkJob: newBulkJob(conn, term, cmd, "actors")}
	cmd.Flags().StringVarP(&output, "output", "o", "", "the `file` to write (default: standard output)")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		first, err := listPage(cmd.Context(), conn, args[0], "", "", 1)
		if err != nil {
			return err
		}
		if j.place, j.lines = bulk.Start(args[0], first.Scope), term.out; output != "" && output != "-" {
			return j.toFile(cmd.Context(), output)
		}
		return j.copy(cmd.Context())
	}
	return cmd
}

func (j *exportJob) toFile(ctx context.Context, name string) error {
	j.place.View += "/" + j.conn.heard.origin() // a recovery may have lost what is in the file
	out, err := bulk.OpenOutput(name, &j.place)
	if err != nil {
		return err
	}
	defer out.Close()
	if j.lines = out; j.place.Actors > 0 {
		fmt.Fprintf(j.term.log, "Resuming after %s actors. To begin anew instead, delete %s.resume.\n", humanize.Comma(j.place.Actors), name)
	}
	began := time.Now()
	if err := j.copy(ctx); err != nil && j.place.Actors > 0 {
		return fmt.Errorf("%w\nWhat has been read is in %s.partial. Run the command again to go on", err, name)
	} else if err != nil {
		return err
	} else if err := out.Finish(); err != nil {
		return err
	}
	return j.term.print(bulk.Counts{Done: j.place.Actors}, func(w io.Writer) {
		fmt.Fprintf(w, "%s exported to %s, in %v.\n", humanize.Comma(j.place.Actors), name, time.Since(began).Round(10*time.Millisecond))
	})
}

// copy writes the pages from its place on.
func (j *exportJob) copy(ctx context.Context) error {
	stop, limiter := j.meter.Start(), bulk.Limiter(j.rate)
	j.saved = time.Now()
	err := j.readParts(ctx, limiter)
	// A node turns readers away while the others' pages, on a narrow link, hold its memory.
	for transient(err) && ctx.Err() == nil && time.Since(j.wrote) < j.conn.timeout {
		err = j.readParts(ctx, limiter)
	}
	if err != nil {
		err = cmp.Or(context.Cause(ctx), err)
	}
	return errors.Join(err, failuresIn(stop()))
}

// readParts runs a reader for each part. One that is not served in time lets the others go on.
func (j *exportJob) readParts(ctx context.Context, limiter *rate.Limiter) error {
	readers, reading := errgroup.WithContext(ctx)
	var unserved [bulk.Parts]error
	j.wrote = time.Time{}
	for part, after := range j.place.After {
		readers.Go(func() error {
			for after != "" {
				page, err := j.page(reading, after, limiter.Burst())
				if transient(err) {
					unserved[part] = err
					return nil
				} else if err != nil {
					return err
				} else if bulk.PartAt(page.Next) != part {
					page = lastOfPart(page, part)
				}
				if err := limiter.WaitN(reading, len(page.Actors)); err != nil {
					return err
				} else if err := j.write(part, page); err != nil {
					return err
				}
				after = page.Next
			}
			return nil
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	return cmp.Or(unserved[:]...)
}

// lastOfPart takes out of a page what the next part's reader gets.
func lastOfPart(page api.StateList, part int) api.StateList {
	return api.StateList{Actors: slices.DeleteFunc(page.Actors, func(line json.RawMessage) bool {
		var a api.FeedActor
		return json.Unmarshal(line, &a) == nil && bulk.PartOf(ident.Actor{Type: a.Type, Key: a.Key}) != part
	})}
}

func (j *exportJob) write(part int, page api.StateList) error {
	var lines []byte
	for _, actor := range page.Actors {
		lines = append(append(lines, actor...), '\n')
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if _, err := j.lines.Write(lines); err != nil {
		j.gapped.Store(true)
		return err
	}
	j.place.After[part], j.place.Actors = page.Next, j.place.Actors+int64(len(page.Actors))
	j.wrote = time.Now()
	j.meter.Done(len(page.Actors), false)
	j.meter.Reach(j.place.Share())
	if file, resumable := j.lines.(*bulk.Output); resumable && !j.gapped.Load() && time.Since(j.saved) >= saveEvery {
		j.saved = time.Now()
		return file.Save(j.place)
	}
	return nil
}

// page reads the next page. One actor that cannot be shown fails all of it, so its actors are then read one by one.
func (j *exportJob) page(ctx context.Context, after string, limit int) (page api.StateList, err error) {
	if page, err = j.states(ctx, after, limit); !isActorsOwn(err) {
		return page, err
	}
	list, err := listPage(ctx, j.conn, j.place.Type, "", after, limit)
	for _, listed := range list.Actors {
		a := ident.Actor{Type: j.place.Type, Key: listed.Key}
		if bulk.PartOf(a) != bulk.PartAt(after) {
			break
		} else if line, err := j.lineOf(ctx, a, list.Scope); isActorsOwn(err) {
			j.gapped.Store(true)
			j.meter.Fail(a.String(), err)
		} else if err != nil {
			return page, err
		} else if line != nil {
			page.Actors = append(page.Actors, line)
		}
	}
	page.Next = list.Next
	return page, err
}

// lineOf is nil for an actor that has lost its state since it was listed. A read would give the zero state,
// so this asks for a page of one. That, or its failure, is then the next actor's.
func (j *exportJob) lineOf(ctx context.Context, a ident.Actor, scope api.Scope) (json.RawMessage, error) {
	at := bulk.CursorOf(a, scope)
	page, err := j.states(ctx, at, 1)
	if isActorsOwn(err) {
		if list, err := listPage(ctx, j.conn, a.Type, "", at, 1); err != nil || len(list.Actors) == 0 || list.Actors[0].Key != a.Key {
			return nil, err
		}
	}
	if err != nil || len(page.Actors) == 0 {
		return nil, err
	}
	var first api.FeedActor
	if err := json.Unmarshal(page.Actors[0], &first); err != nil || first.Key != a.Key {
		return nil, err
	}
	return page.Actors[0], nil
}

func (j *exportJob) states(ctx context.Context, after string, limit int) (page api.StateList, err error) {
	err = getShown(ctx, j.conn, fmt.Sprintf("/v1/states/%s?after=%s&limit=%d", url.PathEscape(j.place.Type), url.QueryEscape(after), limit), &page)
	return page, err
}

// getShown is [connection.get], but does not wait for an actor that only another release can show.
func getShown(ctx context.Context, conn *connection, path string, out any) error {
	if err := conn.read(ctx, path, out, headStart); err == nil || isActorsOwn(err) {
		return err
	}
	return conn.get(ctx, path, out)
}

func isActorsOwn(err error) bool {
	problem, ok := errors.AsType[*api.Error](err)
	return ok && (problem.ActorOnly || problem.Code == api.CodeHandlerFailed)
}
