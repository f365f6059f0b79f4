package journal

import (
	"slices"
	"time"
)

// FeedMarksLast is how far back [Feed.FeedNextAt] can look, and markEvery how exactly.
const FeedMarksLast, markEvery = 15 * time.Second, 50 * time.Millisecond

// feedMarks say when a session has committed its latest fed turns, by the monotonic clock. A reader
// that begins "now" needs them for a shard that it reaches late, as behind a failover.
type feedMarks []feedMark

type feedMark struct {
	at     time.Time
	number uint64
}

func (m *feedMarks) note(number uint64) {
	now := time.Now()
	for len(*m) > 0 && now.Sub((*m)[0].at) > FeedMarksLast {
		*m = (*m)[1:]
	}
	if n := len(*m); n == 0 || now.Sub((*m)[n-1].at) >= markEvery {
		*m = append(*m, feedMark{now, number})
	}
}

// FeedNextAt returns the number of the first turn that this session has fed since a time, or 0 if it has fed none.
func (s *Feed) FeedNextAt(then time.Time) uint64 {
	s.tail.mu.Lock()
	defer s.tail.mu.Unlock()
	if i := slices.IndexFunc(s.tail.marks, func(m feedMark) bool { return m.at.After(then) }); i >= 0 {
		return s.tail.marks[i].number
	}
	return 0
}
