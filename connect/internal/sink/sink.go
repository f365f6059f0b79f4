// Package sink takes the feed to a topic, a webhook or a database.
//
// Each part of a sink has one writer at a time, which saves a page's cursor together with the page, or for a webhook after it.
// A sink without a cursor begins with a copy of every actor. One whose cursor has expired stops, and deletes nothing by
// itself: after a restore it may hold the only record of what was lost, and it may merely have been pointed at the wrong cluster.
package sink

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/connect/internal/cluster"
	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/connect/internal/job"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

const (
	// writeTimeout bounds one transaction or request, so that a connection which has died in silence is replaced.
	writeTimeout = time.Minute
	// stalledAfter is several times as long as an idle feed takes to give an empty page.
	stalledAfter = 15 * time.Second
)

// writer is a connection to a sink's destination, on behalf of one part.
type writer interface {
	// claim waits until no other connector has the part, and returns the cursors of all parts.
	claim(ctx context.Context) (cursors map[string]string, err error)
	// prepare returns the part's cursor. It fails with an [outOfStep] if what the destination holds does not go with that.
	prepare(ctx context.Context) (cursor string, err error)
	// watch is called each second, between pages. It fails if the destination is no longer the one that was prepared, as does write.
	watch(ctx context.Context) error
	write(ctx context.Context, page client.FeedPage) error
	// empty takes away all that the sink has written, and the cursors of all parts.
	empty(ctx context.Context) error
	close()
}

// outOfStep is a failure that only a new copy mends.
type outOfStep struct{ error }

// connect makes a writer, which calls lost if another connector may have taken its part.
func connect(ctx context.Context, session *cluster.Session, f *config.File, s *config.Sink, part string, status *job.Status, lost func(error)) (writer, error) {
	switch {
	case s.Postgres != nil:
		return connectTables(ctx, session, s, part, status)
	case s.Webhook != nil:
		return connectWebhook(s, part)
	}
	return connectTopic(ctx, f.Kafka, s, part, lost)
}

// Parts names those of a sink.
func Parts(s *config.Sink) (parts []string) {
	for i := range s.Parts {
		parts = append(parts, fmt.Sprintf("%d/%d", i+1, s.Parts))
	}
	return parts
}

// Run writes one part of the feed until ctx ends or something fails.
func Run(ctx context.Context, f *config.File, s *config.Sink, part string, status *job.Status) error {
	ctx, session, err := cluster.Open(ctx, &f.Keelhaul, status)
	if err != nil {
		return err
	}
	defer session.Close()
	w, err := connect(ctx, session, f, s, part, status, session.Fail)
	if err != nil {
		return err
	}
	defer w.close()
	defer status.Behind.Set(0)
	standingBy := time.AfterFunc(5*time.Second, status.Started) // to wait for another connector is no trouble
	cursors, err := w.claim(ctx)
	standingBy.Stop()
	for other := range cursors {
		if err == nil && !strings.HasSuffix(other, fmt.Sprint("/", s.Parts)) {
			err = outOfStep{fmt.Errorf("the sink has %d parts, and a cursor for the part %s", s.Parts, other)}
		}
	}
	var cursor string
	if err == nil {
		cursor, err = w.prepare(ctx)
	}
	if err == nil {
		err = follow(ctx, session, s, part, cursor, w, status)
	}
	session.Fail(err)
	if _, ok := errors.AsType[outOfStep](err); ok {
		return fmt.Errorf("%w; to empty the sink and fill it anew, run: keelhaul-connect refill FILE %s", err, s.Name)
	}
	return context.Cause(ctx)
}

func options(s *config.Sink, part, cursor string) client.FeedOptions {
	o := client.FeedOptions{Cursor: cursor, Start: client.FromCopy, Part: part, States: true}
	if s.Webhook != nil {
		o.Limit = webhookRecords
	}
	return o
}

// follow reads each page while the one before it is being written.
func follow(ctx context.Context, session *cluster.Session, s *config.Sink, part, saved string, w writer, status *job.Status) error {
	cursor, versions := splitCursor(saved)
	o := options(s, part, cursor)
	pages := make(chan client.FeedPage)
	var ended error
	go func() {
		defer close(pages)
		for page, err := range session.Feed(ctx, s.Types, o) {
			if ended = err; err == nil {
				select {
				case pages <- page:
				case <-ctx.Done():
					ended = ctx.Err()
					return
				}
			}
		}
	}()
	stalled := time.AfterFunc(stalledAfter, func() {
		status.Report("pages", fmt.Errorf("no page has got through for %v; a shard may be down, or the destination slow", stalledAfter))
	})
	defer stalled.Stop()
	seconds, caughtUp := time.Tick(time.Second), false
	for {
		page, more, err := await(ctx, pages, seconds, w)
		if err != nil {
			return err
		} else if !more {
			break
		}
		versions.note(page)
		page.Cursor = versions.behind(page.Cursor)
		// The page that shows a copy to be over may have the cursor of the one before it.
		if page.Cursor != saved || page.CaughtUp && !caughtUp {
			if err := w.write(ctx, page); err != nil {
				return err
			}
		}
		saved, caughtUp = page.Cursor, caughtUp || page.CaughtUp
		stalled.Reset(stalledAfter)
		status.Started()
		status.Report("versions", versions.trouble(string(s.Name)))
		status.Report("pages", nil)
		status.Records.Add(float64(len(page.Actors) + len(page.Turns)))
		status.Behind.Set(age(page).Seconds())
	}
	switch {
	case api.HasCode(ended, api.CodeExpired):
		return outOfStep{errors.New("the sink's cursor is from before a restore or a forced recovery, or is another cluster's, or is older than the retention")}
	case api.HasCode(ended, api.CodeInvalid) && saved != "":
		return outOfStep{ended} // as when its types have changed
	}
	return ended
}

// await watches the destination until the next page comes, or the last has.
func await(ctx context.Context, pages <-chan client.FeedPage, seconds <-chan time.Time, w writer) (page client.FeedPage, more bool, err error) {
	for err == nil {
		select {
		case page, more = <-pages:
			return page, more, nil
		case <-seconds:
			watching, cancel := context.WithTimeout(ctx, writeTimeout)
			err = w.watch(watching)
			cancel()
		}
	}
	return page, false, err
}

func age(page client.FeedPage) time.Duration {
	now := time.Now().UnixMilli()
	oldest := now
	for i := range page.Turns {
		oldest = min(oldest, page.Turns[i].TimeMs)
	}
	return time.Duration(now-oldest) * time.Millisecond
}

// Check fails unless the sink can reach its destination, and read its feed. It changes nothing, and so calls no webhook.
func Check(ctx context.Context, f *config.File, s *config.Sink, status *job.Status) error {
	ctx, session, err := cluster.Open(ctx, &f.Keelhaul, status)
	if err != nil {
		return err
	}
	defer session.Close()
	for _, err = range session.Feed(ctx, s.Types, client.FeedOptions{Limit: 1}) {
		break
	}
	if err != nil {
		return err
	}
	w, err := connect(ctx, session, f, s, Parts(s)[0], status, session.Fail)
	if err == nil {
		w.close()
	}
	return err
}

// Refill empties a sink, so that its connectors begin again with a copy.
func Refill(ctx context.Context, f *config.File, s *config.Sink, status *job.Status) error {
	if err := Check(ctx, f, s, status); err != nil { // empty nothing that could not be filled
		return err
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var writers []writer
	for _, part := range Parts(s) {
		w, err := connect(ctx, nil, f, s, part, status, fail)
		if err != nil {
			return err
		}
		defer w.close()
		writers = append(writers, w)
	}
	// All at once, since a part cannot read the cursors past another's transaction that hangs.
	var claims sync.WaitGroup
	for _, w := range writers {
		claims.Go(func() {
			if _, err := w.claim(ctx); err != nil {
				fail(err)
			}
		})
	}
	busy := time.AfterFunc(20*time.Second, func() { fail(errors.New("the sink is running; stop its connectors first")) })
	claims.Wait()
	busy.Stop()
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return writers[0].empty(ctx)
}
