package host

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/journal"
)

const (
	// promptSave is how long a turn may take, from its beginning to its commit, and count as saved when it began.
	promptSave = 50 * time.Millisecond

	// Slow turns are classed by length, which doubles from one class to the next. A span makes every turn that began
	// in it look late, so many short turns must not push a long one into a span.
	slowClasses = 6

	// A shard knows a class's latest turns one by one. Earlier ones share a span with those that were saved about then.
	maxSlowTurns, maxSlowSpans = 128, 512
	slowSpanWidth              = 100 * time.Millisecond
)

// slowSaves says when a shard's turns were saved, which a watch that starts in the past goes by. The history
// has only when each began, and a slow handler or disk can put seconds between the two.
//
// What it has had to blur errs on the late side, so that a watch skips no turn.
type slowSaves struct {
	mu      sync.Mutex
	classes [slowClasses]slowClass
}

type slowClass struct {
	turns []slowTurn // in the order of their commits
	spans []slowSpan // likewise, and all before those
}

type slowTurn struct {
	actor    uint64 // its hash, since its key may hold on to a request
	position ident.Position
	slowSpan
}

// slowSpan is from the beginning of some turns until all were saved, on the session's clock.
type slowSpan struct{ began, saved time.Duration }

func (s slowSpan) with(later slowSpan) slowSpan {
	return slowSpan{min(s.began, later.began), later.saved}
}

// note takes the writes of a commit that has just ended, in a session that began then.
func (s *slowSaves) note(writes []*pendingWrite, since time.Time) {
	now := time.Since(since)
	for _, w := range writes {
		if w.saved != nil || w.job.began.IsZero() { // an aside, or a skip
			continue
		}
		if began := w.job.began.Sub(since); now-began > promptSave {
			s.add(slowTurn{w.job.to.name.Hash(), w.position, slowSpan{began, now}})
		}
	}
}

func (s *slowSaves) add(turn slowTurn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.classes[min(bits.Len64(uint64((turn.saved-turn.began)/(2*promptSave))), slowClasses-1)].add(turn)
}

func (s *slowClass) add(turn slowTurn) {
	if len(s.turns) == maxSlowTurns {
		for _, old := range s.turns[:maxSlowTurns/2] {
			s.blur(old.slowSpan)
		}
		s.turns = slices.Delete(s.turns, 0, maxSlowTurns/2)
	}
	s.turns = append(s.turns, turn)
}

func (s *slowClass) blur(span slowSpan) {
	if last := len(s.spans) - 1; last >= 0 && s.spans[last].saved/slowSpanWidth == span.saved/slowSpanWidth {
		s.spans[last] = s.spans[last].with(span)
		return
	}
	if len(s.spans) == maxSlowSpans {
		s.spans[1] = s.spans[0].with(s.spans[1])
		s.spans = slices.Delete(s.spans, 0, 1)
	}
	s.spans = append(s.spans, span)
}

// savedAt is for a turn that has been noted.
func (s *slowSaves) savedAt(a ident.Actor, position ident.Position, began time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	actor, saved := journal.HashOf(a), began
	for _, class := range s.classes {
		for _, turn := range class.turns {
			if turn.actor == actor && turn.position == position {
				return turn.saved
			}
		}
		for _, span := range class.spans {
			if span.began <= began+time.Millisecond { // the history's times are rounded down
				saved = max(saved, span.saved)
			}
		}
	}
	return saved
}
