package feed

import (
	"bytes"
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// scriptedShard has had so many turns, of which the last few are of the reader's type.
type scriptedShard struct {
	turns, others atomic.Uint64
	delay         time.Duration
	down          bool
	recordBytes   int
}

type scriptedShards struct {
	all          []scriptedShard
	asking, most atomic.Int64
	made         atomic.Int64 // records
}

var errSilent = api.Errorf(api.CodeUnavailable, "the host did not answer in time")

func (s *scriptedShards) width() ident.Slice { return ident.Slice(ident.Slices / len(s.all)) }

func (*scriptedShards) History() (ident.History, error) { return 1, nil }

func (s *scriptedShards) Layout() (_ ident.History, ranges []ident.Range, _ error) {
	for start := ident.Slice(0); start < ident.Slices; start += s.width() {
		ranges = append(ranges, ident.Range{Start: start, End: start + s.width()})
	}
	return 1, ranges, nil
}

func (s *scriptedShards) Bounds(ctx context.Context, slice ident.Slice) (api.FeedBounds, error) {
	s.most.Store(max(s.most.Load(), s.asking.Add(1)))
	defer s.asking.Add(-1)
	return s.answer(ctx, slice)
}

func (s *scriptedShards) answer(ctx context.Context, slice ident.Slice) (api.FeedBounds, error) {
	shard := &s.all[slice/s.width()]
	select {
	case <-time.After(time.Millisecond + shard.delay):
	case <-ctx.Done():
	}
	if shard.down || ctx.Err() != nil {
		return api.FeedBounds{}, errSilent
	}
	return api.FeedBounds{End: slice + s.width(), Oldest: 1, Next: shard.turns.Load() + 1, Types: []string{"box"}}, nil
}

func (s *scriptedShards) Await(ctx context.Context, slice ident.Slice, known api.FeedBounds) (api.FeedBounds, error) {
	if known.Next != 0 {
		time.Sleep(time.Second)
	}
	return s.answer(ctx, slice)
}

func (s *scriptedShards) Turns(ctx context.Context, q api.FeedRead) (read api.FeedTurns, err error) {
	if read.Bounds, err = s.answer(ctx, q.From.Range.Start); err != nil {
		return read, err
	}
	shard := &s.all[q.From.Range.Start/s.width()]
	for read.Next = q.From.Next; read.Next < min(read.Bounds.Next, q.From.Next+1000) && read.Count < q.Limit && len(read.JSON) < q.Bytes; read.Next++ {
		if read.Next > shard.others.Load() {
			if q.NoLargeState && shard.recordBytes >= limits.FeedFull {
				break
			}
			s.made.Add(1)
			read.Count++
			read.JSON = append(read.JSON, bytes.Repeat([]byte{byte(q.From.Range.Start / s.width())}, max(shard.recordBytes, 1))...)
		}
	}
	return read, nil
}

func (*scriptedShards) NextAgo(context.Context, ident.Slice, time.Duration) (uint64, error) {
	return 0, nil
}

func (*scriptedShards) Actors(context.Context, api.FeedCopyRead) (api.FeedActors, error) {
	panic("nobody copies")
}

// scriptedReader has a cursor at the start of every shard, and never waits.
type scriptedReader struct {
	*scriptedShards
	feed   *Feed
	cursor string
	served map[byte]int // records, by shard
	states bool
}

func withShards(t *testing.T, count int, test func(*testing.T, *scriptedReader)) {
	synctest.Test(t, func(t *testing.T) {
		shards := &scriptedShards{all: make([]scriptedShard, count)}
		start := &cursor{history: 1, types: digest([]string{"box"}, nil)}
		_, ranges, _ := shards.Layout()
		for _, r := range ranges {
			start.places = append(start.places, api.FeedPlace{Range: r, Next: 1})
		}
		defer time.Sleep(time.Minute) // long polls outlast their readers
		test(t, &scriptedReader{shards, New(shards), start.String(), map[byte]int{}, false})
	})
}

func (r *scriptedReader) ask(cursor string) (Page, error) {
	q, err := Parse(api.FeedRequest{Types: []string{"box"}, Cursor: cursor, States: r.states}, nil)
	if err != nil {
		return Page{}, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), api.DefaultTimeout)
	defer cancel()
	return r.feed.Read(ctx, q, nil)
}

func (r *scriptedReader) page(t *testing.T) Page {
	t.Helper()
	page, err := r.ask(r.cursor)
	if err != nil {
		t.Fatal(err)
	}
	for _, records := range page.Turns {
		r.served[records.JSON[0]] += records.Count
	}
	r.cursor = page.Cursor
	return page
}

func TestPageKeepsItsProgressPastOtherTypes(t *testing.T) {
	for name, c := range map[string]struct {
		shards int
		others uint64
		last   *scriptedShard
	}{
		"many shards":    {1024, 3, new(scriptedShard)},
		"one is down":    {4, 2e5, &scriptedShard{down: true}},
		"one is silent":  {4, 5e4, &scriptedShard{delay: time.Hour}},
		"one is distant": {4, 3, &scriptedShard{delay: time.Second}},
	} {
		t.Run(name, func(t *testing.T) {
			withShards(t, c.shards, func(t *testing.T, r *scriptedReader) {
				for i := range r.all {
					r.all[i].delay = 20 * time.Millisecond
					r.all[i].others.Store(c.others)
					r.all[i].turns.Store(c.others)
				}
				r.all[c.shards-1].down, r.all[c.shards-1].delay = c.last.down, c.last.delay
				r.all[c.shards-2].turns.Add(1)
				for pages := 0; len(r.served) == 0; pages++ {
					if r.page(t); pages == 20 {
						t.Fatal("the turn never comes")
					}
				}
				if !c.last.down && c.last.delay < time.Hour && !r.page(t).CaughtUp {
					t.Error("the reader has not caught up")
				}
			})
		})
	}
}

func TestDistantShardIsReadBesideBusyOnes(t *testing.T) {
	for _, delay := range []time.Duration{280 * time.Millisecond, time.Second} {
		withShards(t, 4, func(t *testing.T, r *scriptedReader) {
			r.all[3].delay = delay
			r.all[3].turns.Add(1)
			for began := time.Now(); ; {
				if r.all[0].turns.Add(1); r.page(t).CaughtUp && r.served[3] == 1 {
					return
				} else if time.Since(began) > 10*time.Second {
					t.Fatalf("with a shard %v away, the reader has only %v, and has not caught up", delay, r.served)
				}
			}
		})
	}
}

func TestManySilentShardsHideNoSoundOne(t *testing.T) {
	withShards(t, 128, func(t *testing.T, r *scriptedReader) {
		for i := range 100 {
			r.all[i].delay = time.Hour
		}
		r.all[127].turns.Add(1)
		_, _ = r.ask(r.cursor) // the first request may spend its time on the silent ones
		if r.page(t); r.served[127] != 1 {
			t.Errorf("the reader has %v", r.served)
		}
	})
}

func TestLargeRecordsOfManyShardsTakeTurnsInBoundedPages(t *testing.T) {
	withShards(t, 16, func(t *testing.T, r *scriptedReader) {
		for i := range r.all {
			r.all[i].recordBytes, r.all[i].delay = 900_000, time.Duration(16-i)*time.Millisecond
			r.all[i].turns.Add(20)
		}
		for range 4 {
			size := 0
			for _, records := range r.page(t).Turns {
				size += len(records.JSON)
			}
			if size > limits.FeedFull*5/4 {
				t.Errorf("a page has %d bytes", size)
			}
		}
		if len(r.served) != len(r.all) {
			t.Errorf("four pages have only %v", r.served)
		}
	})
}

func TestLargeStatesOfManyShardsAreMadeOneAtATimeAndInTurn(t *testing.T) {
	withShards(t, 8, func(t *testing.T, r *scriptedReader) {
		r.states = true
		for i := range r.all {
			r.all[i].recordBytes = limits.FeedFull
			r.all[i].turns.Add(20)
		}
		for range r.all {
			r.page(t)
		}
		if made := int(r.made.Load()); made != len(r.all) || len(r.served) != len(r.all) {
			t.Errorf("hosts made %d records, and the reader has %v", made, r.served)
		}
	})
}

func TestCrowdOfReadersAsksFewQuestionsAtATime(t *testing.T) {
	withShards(t, 128, func(t *testing.T, r *scriptedReader) {
		const crowd = 200
		for _, cursor := range []string{"", r.cursor} {
			var readers sync.WaitGroup
			for range crowd {
				readers.Go(func() {
					if _, err := r.ask(cursor); err != nil {
						t.Error(err)
					}
				})
			}
			readers.Wait()
		}
		if most := r.most.Load(); most > 4*crowd {
			t.Errorf("%d readers had %d questions under way", crowd, most)
		}
	})
}

func TestTypeCannotCarryTheStartOfAKey(t *testing.T) {
	forged := cursorOf(1)
	forged.types, forged.copyFrom = digest([]string{"order/seized"}, nil), []byte{0, 0}
	if _, err := Parse(api.FeedRequest{Types: []string{"order/seized"}, Cursor: forged.String()}, nil); !api.HasCode(err, api.CodeInvalid) {
		t.Errorf("got %v", err)
	}
}
