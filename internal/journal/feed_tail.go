package journal

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

const (
	// tailLife is how long a tail is kept up after the last sign of a reader.
	tailLife = 15 * time.Second
	// tailTurnOverhead is what a turn takes in a tail, beside its address and its record.
	tailTurnOverhead = 64
)

// feedTail is the last turns of a shard's feed, in memory, so that readers who keep up cost the store nothing. It is only a cache:
// it has no place for any reader, and one that falls behind it reads the disk. It is empty unless somebody reads.
//
// Its runs have consecutive numbers, all committed, and never change. None is from before an erasure.
type feedTail struct {
	mu     sync.Mutex
	runs   []*feedRun
	bytes  atomic.Int64 // of those; every turn that leaves its actor idle asks
	marks  feedMarks    // kept whether or not anybody reads
	wanted time.Time
	grown  chan struct{} // if not nil, closed when the feed next grows
}

// feedRun is the turns that one entry has fed.
type feedRun struct {
	first uint64
	at    time.Time // of its commit
	turns []tailTurn
	bytes int64
}

func (r *feedRun) end() uint64 { return r.first + uint64(len(r.turns)) }

type tailTurn struct {
	address  string
	position uint64
	record   []byte
}

// want notes a reader, and returns a channel that is closed when the feed next grows.
func (t *feedTail) want() <-chan struct{} {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.wanted = time.Now(); t.grown == nil {
		t.grown = make(chan struct{})
	}
	return t.grown
}

// settle takes an entry that the shard has accepted, before any of its turns is acknowledged.
func (t *feedTail) settle(b *batch, v *Verdict, budget func() int64) {
	if len(v.Meta.Feeds) == 0 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if b.fed > 0 {
		t.marks.note(v.Meta.Fed + 1 - min(uint64(b.fed), v.Meta.Fed))
	}
	if b.fed > 0 && t.grown != nil {
		close(t.grown)
		t.grown = nil
	}
	if len(v.Turns) > 0 || budget == nil || time.Since(t.wanted) > tailLife {
		t.drop(len(t.runs))
	} else if b.fed > 0 {
		t.add(newFeedRun(b.command.Bytes(), v.Meta.Fed+1-uint64(b.fed), b.fed), budget())
	}
}

func (t *feedTail) add(run *feedRun, budget int64) {
	if n := len(t.runs); n > 0 && t.runs[n-1].end() != run.first { // after an entry whose end is not known
		t.drop(len(t.runs))
	}
	t.runs = append(t.runs, run)
	for t.bytes.Add(run.bytes); t.bytes.Load() > budget; {
		t.drop(1)
	}
}

// drop lets so many of the oldest runs go.
func (t *feedTail) drop(runs int) {
	for _, run := range t.runs[:runs] {
		t.bytes.Add(-run.bytes)
	}
	clear(t.runs[:runs])
	t.runs = t.runs[runs:]
}

// from returns the runs from a number on, or none if the tail does not have that number.
func (t *feedTail) from(number uint64) []*feedRun {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.find(number))
}

func (t *feedTail) find(number uint64) []*feedRun {
	if len(t.runs) == 0 || number < t.runs[0].first {
		return nil
	}
	return t.runs[sort.Search(len(t.runs), func(i int) bool { return t.runs[i].end() > number }):]
}

// KeepsUp reports whether the turns that a reader wants next are in memory, and at most so old.
func (s *Feed) KeepsUp(next uint64, age time.Duration) bool {
	s.tail.mu.Lock()
	defer s.tail.mu.Unlock()
	runs := s.tail.find(next)
	return next > s.meta.Load().Fed || len(runs) > 0 && time.Since(runs[0].at) <= age
}

// FeedBytes is the memory that the shard's feed takes.
func (s *Feed) FeedBytes() int64 { return s.tail.bytes.Load() }

func (r *feedRead) readTail(runs []*feedRun) error {
	for _, run := range runs {
		for ; r.next < run.end(); r.next++ {
			if r.full() {
				return nil
			}
			turn := run.turns[r.next-run.first]
			if actor, _ := ident.ParseActor(turn.address); r.wants(actor) && r.From.Range.Contains(actor.Slice()) {
				record := new(pb.Record)
				if err := record.UnmarshalVTUnsafe(turn.record); err != nil {
					return err
				}
				r.add(Fed{r.next, actor, Past{ident.Position(turn.position), record}})
			}
		}
	}
	return nil
}
