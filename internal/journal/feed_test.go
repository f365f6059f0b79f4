package journal_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/test/rig"
)

const upperShard = 2

var (
	everything = ident.Range{End: ident.Slices}
	lowerHalf  = ident.Range{End: ident.Slices / 2}
	upperHalf  = ident.Range{Start: ident.Slices / 2, End: ident.Slices}
)

// actorIn is the nth shipment in a range.
func actorIn(r ident.Range, n int) ident.Actor {
	for i := 0; ; i++ {
		if a := (ident.Actor{Type: "shipment", Key: fmt.Sprint(i)}); r.Contains(a.Slice()) {
			if n--; n < 0 {
				return a
			}
		}
	}
}

func (w world) hostOf(n *rig.Node, shard ident.Shard, retention time.Duration) *journal.Session {
	w.t.Helper()
	s, err := journal.Fence(w.t.Context(), journal.Config{
		Log: w.Prefer(n, shard), DB: n.Disk.DB, Node: n.IP, Retention: retention, Fail: func(err error) { w.t.Error(err) },
	})
	w.Must(err)
	return s
}

// feeder commits turns for the feed, and remembers their order.
type feeder struct {
	world
	sent []journal.Fed
}

// send gives turns to a few of the shard's actors in rotation, with one between that is not for the feed.
func (f *feeder) send(s *journal.Session, turns int) {
	for range turns {
		actor := actorIn(s.Range(), len(f.sent)%7)
		a, turn := f.activate(s, actor), &journal.Turn{Feed: true, Record: &pb.Record{Id: fmt.Sprint(len(f.sent))}}
		f.begin(a, &journal.Turn{Record: &pb.Record{Id: "unfed" + turn.Record.Id}})
		f.Must(<-f.begin(a, turn))
		f.sent = append(f.sent, journal.Fed{Actor: actor, Past: journal.Past{Position: turn.Position, Record: turn.Record}})
	}
}

func listFed(turns []journal.Fed, r ident.Range) (list []string) {
	for _, t := range turns {
		if r.Contains(t.Actor.Slice()) {
			list = append(list, fmt.Sprint(t.Actor, "@", t.Position, "=", t.Id))
		}
	}
	return list
}

// follow reads in small pages until the cursor stands still.
func (w world) follow(s *journal.Session, at journal.FeedCursor) (turns []journal.Fed, _ journal.FeedCursor) {
	w.t.Helper()
	for {
		page, next, err := s.Feed(w.t.Context(), at, 3)
		if w.Must(err); next == at {
			return turns, at
		}
		turns, at = append(turns, page...), next
	}
}

func TestFeedIsInCommitOrderThroughFailoversMovesAndSplits(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		w := world{rig.New(t, rig.Config{Nodes: 4, Replicas: 3, Machine: journal.Machine{}}), t}
		f := &feeder{world: w}
		s, _ := w.host(w.Nodes[0], sevenEras)
		f.send(s, 10)
		read, at := w.follow(s, journal.FeedCursor{Range: everything})
		f.send(s, 10)

		w.Nodes[0].Crash()
		w.Nodes[0].Restart()
		s, _ = w.host(w.Nodes[1], sevenEras)
		time.Sleep(era)
		f.send(s, 10)
		page, at, err := s.Feed(t.Context(), at, 4)
		w.Must(err)
		read = append(read, page...)

		newcomer := w.Nodes[3]
		w.Await("the move", func() bool {
			_, lead := w.Leader(rig.Shard)
			return lead.Reshape(rig.IDs(w.Nodes[1:]...))
		})
		s, log := w.host(newcomer, sevenEras)
		f.send(s, 10)
		w.Must(log.Split(t.Context(), upperHalf.Start, upperShard))

		for i, half := range []ident.Range{lowerHalf, upperHalf} {
			s := w.hostOf(newcomer, rig.Shard+ident.Shard(i), sevenEras)
			time.Sleep(era)
			f.send(s, 5+i)
			want := listFed(f.sent, half)
			rest, next := w.follow(s, at)
			if got := listFed(slices.Concat(read, rest), half); !slices.Equal(got, want) || len(listFed(rest, half)) != len(rest) || next.Range != half {
				t.Errorf("a cursor from before the split read\n%v, up to %v; want\n%v", got, next, want)
			}
			quarter := ident.Range{Start: half.Start, End: half.Start + ident.Slices/4}
			if part, _ := w.follow(s, journal.FeedCursor{Range: quarter}); !slices.Equal(listFed(part, everything), listFed(f.sent, quarter)) {
				t.Errorf("a new reader of %v read %v", quarter, listFed(part, everything))
			}
		}
	})
}

func TestFeedNeverSkipsTurnsSilently(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		n, f := w.Nodes[0], &feeder{world: w}
		s, _ := w.host(n, sevenEras)
		go s.Maintain()
		_, beforeAll := w.follow(s, journal.FeedCursor{Range: everything})
		f.send(s, 3)
		_, caughtUp := w.follow(s, beforeAll)
		time.Sleep(5 * era)
		f.send(s, 3)
		time.Sleep(4 * era)

		if _, _, err := s.Feed(t.Context(), beforeAll, 10); !errors.Is(err, journal.ErrFeedExpired) {
			t.Errorf("a cursor before expired turns got %v", err)
		}
		for _, from := range []journal.FeedCursor{caughtUp, {Range: everything}} {
			if got, _ := w.follow(s, from); !slices.Equal(listFed(got, everything), listFed(f.sent[3:], everything)) {
				t.Errorf("%v read %v", from, listFed(got, everything))
			}
		}
		_, caughtUp = w.follow(s, caughtUp)
		time.Sleep(2 * sevenEras)
		w.follow(s, caughtUp) // it has missed nothing, however old it is

		w.Must(n.Store.Recover(rig.Shard, s.Range(), 2, 1))
		s, _ = w.host(n, sevenEras)
		if _, _, err := s.Feed(t.Context(), caughtUp, 10); !errors.Is(err, journal.ErrFeedReset) {
			t.Errorf("a cursor from before a forced recovery got %v", err)
		}
	})
}

func TestFeedShowsOnlyWhatIsCommittedAndInBoundedPages(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		const turns = 8
		s, log := w.host(w.Nodes[0], week)
		a := w.activate(s, box)
		for i := range turns {
			w.Must(<-w.begin(a, &journal.Turn{Feed: true, Record: &pb.Record{Id: fmt.Sprint(i), Body: make([]byte, limits.TurnsFull/2)}}))
		}
		log.holding = true
		w.begin(a, &journal.Turn{Feed: true, Record: &pb.Record{Id: "unsaved"}})
		page, next, err := s.Feed(t.Context(), journal.FeedCursor{Range: everything}, 1000)
		w.Must(err)
		if rest, _ := w.follow(s, next); len(page) != 2 || len(rest) != turns-2 {
			t.Errorf("a page of %d turns, and %d after it", len(page), len(rest))
		}
	})
}
