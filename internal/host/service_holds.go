package host

import (
	"cmp"
	"slices"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// holdOf is the hold as one service's calls have it: that of a restore or a recovery, and an operator's, as one.
// It says whether they may leave, and when their deadlines are. It does not say whether they may be repeats.
func (c *Config) holdOf(s *journal.Session, service string) journal.CallHold {
	if c.ServiceHolds == nil {
		return s.Hold()
	}
	return joinHolds(s.Hold(), c.ServiceHolds()[service])
}

// joinHolds adds holds, by the dates at which they began and ended. Time under two holds counts once.
func joinHolds(hold journal.CallHold, datesMs []int64) journal.CallHold {
	if len(datesMs) == 0 {
		return hold
	}
	own := slices.Clone(hold.HoldsMs)
	if len(own) == 0 && (hold.Held || hold.ReleasedMs != 0) {
		own = []int64{0} // nobody noted when it began
	}
	if len(own) > 0 && !hold.Held {
		own = append(own, hold.ReleasedMs)
	}
	var spans [][2]int64
	for _, dates := range [][]int64{own, datesMs} {
		for pair := range slices.Chunk(dates, 2) {
			pair = append(pair, journal.Never) // a chunk has no room to spare, so this is a copy
			spans = append(spans, [2]int64{pair[0], pair[1]})
		}
	}
	slices.SortFunc(spans, func(a, b [2]int64) int { return cmp.Compare(a[0], b[0]) })
	joined := slices.Clone(spans[0][:])
	for _, span := range spans[1:] {
		if end := &joined[len(joined)-1]; span[0] <= *end {
			*end = max(*end, span[1])
		} else {
			joined = append(joined, span[0], span[1])
		}
	}
	last := len(joined) - 1
	hold.HoldsMs, hold.Held = joined[:last], joined[last] == journal.Never
	if !hold.Held {
		hold.ReleasedMs = joined[last]
	}
	return hold
}

// heldEndings remembers where the agenda of endings has passed the deadlines of held services' calls, and has it go
// back there after the release. Other services' deadlines run on, and a held call costs nothing while it waits.
type heldEndings struct {
	mu       sync.Mutex
	earliest map[string]map[ident.Slice]int64 // by service
}

// pass notes such a deadline. The first of a service starts a wait for its release.
func (h *heldEndings) pass(sh *shard, service string, due journal.Firing) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.earliest == nil {
		h.earliest = map[string]map[ident.Slice]int64{}
	}
	if h.earliest[service] == nil {
		h.earliest[service] = map[ident.Slice]int64{}
		go h.awaitRelease(sh, service) // it ends with the session
	}
	slice := due.Actor.Slice()
	if dueMs, ok := h.earliest[service][slice]; !ok || due.DueMs < dueMs {
		h.earliest[service][slice] = due.DueMs
	}
}

func (h *heldEndings) awaitRelease(sh *shard, service string) {
	for sh.holdOf(sh.session, service).Held {
		if !wake.After(sh.session.Context(), lookEvery) {
			return
		}
	}
	h.mu.Lock()
	passed := h.earliest[service]
	delete(h.earliest, service)
	h.mu.Unlock()
	for slice, dueMs := range passed {
		sh.calls.expect(journal.Endings, slice, dueMs)
	}
}
