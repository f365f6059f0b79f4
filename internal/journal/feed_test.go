package journal_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/journal"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/test/rig"
)

const upperShard, tailBudget = 2, 256 << 10

var (
	shipments  = []string{"shipment"}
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

// feedingHost runs a build that declares a feed of shipments. Those of hostOf declare none.
func (w world) feedingHost(n *rig.Node, retention time.Duration) (*journal.Session, *holder) {
	w.t.Helper()
	log := &holder{Lead: w.Prefer(n, rig.Shard)}
	s, err := journal.Fence(w.t.Context(), journal.Config{
		Log: log, DB: n.Disk.DB, Node: n.IP, Retention: retention, Fail: func(err error) { w.t.Error(err) },
		Feeds: shipments, FeedBudget: func() int64 { return tailBudget },
	})
	w.Must(err)
	return s, log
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
		a, turn := f.activate(s, actor), &journal.Turn{Record: &pb.Record{Id: fmt.Sprint(len(f.sent))}}
		if s.Range().Contains(acme.Slice()) {
			f.Must(<-f.begin(f.activate(s, acme), &journal.Turn{Record: &pb.Record{Id: "unfed" + turn.Record.Id}}))
		}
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

// oldest is where a new reader begins.
func (w world) oldest(s *journal.Session, r ident.Range) api.FeedPlace {
	w.t.Helper()
	bounds, err := s.FeedBounds(w.t.Context())
	w.Must(err)
	return api.FeedPlace{Range: r, Recoveries: bounds.Recoveries, Next: bounds.Oldest}
}

// page reads those of a place's slices that the shard has.
func (w world) page(s *journal.Session, at api.FeedPlace, limit int) (turns []journal.Fed, _ api.FeedPlace, _ error) {
	bounds, err := s.FeedBounds(w.t.Context())
	w.Must(err)
	at.Range = ident.Range{Start: max(at.Range.Start, s.Range().Start), End: at.Range.End}
	turns, at.Next, err = s.ReadFeed(api.FeedRead{From: at, Types: []string{"account", "shipment"}, Limit: limit, Bytes: limits.TurnsFull}, func() {})
	at.Range.End = min(at.Range.End, bounds.End)
	return turns, at, err
}

// follow reads in small pages until the place stands still.
func (w world) follow(s *journal.Session, at api.FeedPlace) (turns []journal.Fed, _ api.FeedPlace) {
	w.t.Helper()
	for {
		page, next, err := w.page(s, at, 3)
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
		s, _ := w.feedingHost(w.Nodes[0], sevenEras)
		f.send(s, 10)
		read, at := w.follow(s, w.oldest(s, everything))
		f.send(s, 10)

		w.Nodes[0].Crash()
		w.Nodes[0].Restart()
		s, _ = w.feedingHost(w.Nodes[1], sevenEras)
		time.Sleep(era)
		f.send(s, 10)
		page, at, err := w.page(s, at, 4)
		w.Must(err)
		read = append(read, page...)

		newcomer := w.Nodes[3]
		w.Await("the move", func() bool {
			_, lead := w.Leader(rig.Shard)
			return lead.Reshape(rig.IDs(w.Nodes[1:]...))
		})
		s, log := w.feedingHost(newcomer, sevenEras)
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
			if part, _ := w.follow(s, w.oldest(s, quarter)); !slices.Equal(listFed(part, everything), listFed(f.sent, quarter)) {
				t.Errorf("a new reader of %v read %v", quarter, listFed(part, everything))
			}
		}
	})
}

func TestFeedNeverSkipsTurnsSilently(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		n, f := w.Nodes[0], &feeder{world: w}
		s, _ := w.feedingHost(n, sevenEras)
		go s.Maintain()
		_, beforeAll := w.follow(s, w.oldest(s, everything))
		f.send(s, 3)
		_, caughtUp := w.follow(s, beforeAll)
		time.Sleep(5 * era)
		f.send(s, 3)
		time.Sleep(4 * era)

		if _, _, err := w.page(s, beforeAll, 10); !errors.Is(err, journal.ErrFeedExpired) {
			t.Errorf("a cursor before expired turns got %v", err)
		}
		for _, from := range []api.FeedPlace{caughtUp, w.oldest(s, everything)} {
			if got, _ := w.follow(s, from); !slices.Equal(listFed(got, everything), listFed(f.sent[3:], everything)) {
				t.Errorf("%v read %v", from, listFed(got, everything))
			}
		}
		_, caughtUp = w.follow(s, caughtUp)
		time.Sleep(2 * sevenEras)
		w.follow(s, caughtUp) // it has missed nothing, however old it is
		ahead := caughtUp
		ahead.Next++
		if _, _, err := w.page(s, ahead, 10); !errors.Is(err, journal.ErrFeedAhead) {
			t.Errorf("a cursor beyond the last turn got %v", err)
		}

		w.Must(n.Store.Recover(rig.Shard, s.Range(), 2, 1))
		s, _ = w.feedingHost(n, sevenEras)
		if _, _, err := w.page(s, caughtUp, 10); !errors.Is(err, journal.ErrFeedReset) {
			t.Errorf("a cursor from before a forced recovery got %v", err)
		}
	})
}

func TestFeedShowsOnlyWhatIsCommittedAndInBoundedPages(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		const turns = 8
		s, log := w.feedingHost(w.Nodes[0], week)
		a := w.activate(s, box)
		for i := range turns {
			w.Must(<-w.begin(a, &journal.Turn{Record: &pb.Record{Id: fmt.Sprint(i), Body: make([]byte, limits.TurnsFull/2)}}))
		}
		log.holding = true
		w.begin(a, &journal.Turn{Record: &pb.Record{Id: "unsaved"}})
		page, next, err := w.page(s, w.oldest(s, everything), 1000)
		w.Must(err)
		if rest, _ := w.follow(s, next); len(page) != 2 || len(rest) != turns-2 {
			t.Errorf("a page of %d turns, and %d after it", len(page), len(rest))
		}
	})
}

func TestFeedKeepsLittleInMemoryAndOnlyWhileItIsRead(t *testing.T) {
	inWorld(t, 1, func(t *testing.T, w world) {
		f := &feeder{world: w}
		s, _ := w.feedingHost(w.Nodes[0], week)
		if f.send(s, 5); s.FeedBytes() != 0 {
			t.Errorf("%d bytes are kept for no reader", s.FeedBytes())
		}
		start := w.oldest(s, everything)
		for i := range 10 {
			turn := &journal.Turn{Record: &pb.Record{Id: fmt.Sprint("large", i), Body: make([]byte, tailBudget/4)}}
			w.Must(<-w.begin(w.activate(s, box), turn))
			f.sent = append(f.sent, journal.Fed{Actor: box, Past: journal.Past{Position: turn.Position, Record: turn.Record}})
			f.send(s, 2)
		}
		if kept := s.FeedBytes(); kept == 0 || kept > tailBudget {
			t.Errorf("%d bytes are kept, of a budget of %d", kept, tailBudget)
		}
		for _, part := range []ident.Range{everything, lowerHalf, upperHalf} { // first from the disk, and then from memory
			start.Range = part
			if got, _ := w.follow(s, start); !slices.Equal(listFed(got, everything), listFed(f.sent, part)) {
				t.Errorf("a reader of %v got %v", part, listFed(got, everything))
			}
		}
		time.Sleep(time.Minute)
		if f.send(s, 1); s.FeedBytes() != 0 {
			t.Errorf("%d bytes are kept for a reader that has left", s.FeedBytes())
		}
	})
}
