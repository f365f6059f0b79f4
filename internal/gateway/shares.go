package gateway

import (
	"container/list"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
)

const (
	// wantLasts spans a refused caller's rest and its next try.
	wantLasts = 15 * time.Second
	// bodyGrace is how long a body may take to arrive before it can be ended to make room.
	bodyGrace = time.Second
	// cutEvery bounds the time that refusals spend on looking for such bodies.
	cutEvery = 100 * time.Millisecond
	// A token that holds over one part in heavyPart of the budget may wait for predecessors for only heavyWait.
	heavyPart = 8
	heavyWait = 10 * time.Second
)

// shares keeps a token that came first from holding the budget against one that needs less of it.
//
// The budget's own threshold leaves room for small requests only, and a request may last for minutes. So when
// a token is refused while another holds more than it would, room is kept for its next try: tokens that hold
// more may not grow into that, and their slow bodies are ended. What else they hold comes back within a bounded time.
// Nobody is ever pushed below what the refused token asked for, so two cannot drive each other out in turn.
type shares struct {
	budget   *admission.Budget
	accounts admission.Accounts[string, account] // by token
	latest   atomic.Pointer[want]                // of any token; nil while none lasts
}

// want is what a token would have held in all, had it not been refused.
type want struct {
	bytes int64
	until time.Time
}

func (a *account) held() int64 { return a.small.Held() + a.bulk.Held() }

// room is what must be free for an account to come to hold so much, under the budget's threshold.
func (a *account) room(bytes int64) int64 { return bytes + bytes/admission.CallerShare - a.held() }

func (s *shares) free() int64 { return s.budget.Limit() - s.budget.Used() }

// grow is [admission.Claim.Grow] for one of an account's claims on the budget.
func (s *shares) grow(a *account, c *admission.Claim, n int) bool {
	if !s.keptFrom(a, int64(n)) && c.Grow(n) {
		return true
	}
	s.makeRoom(a, a.held()+int64(n))
	return false
}

// keptFrom reports whether n bytes more for an account would take room that is kept for another.
func (s *shares) keptFrom(a *account, n int64) bool {
	latest := s.latest.Load()
	if latest == nil {
		return false
	}
	now := time.Now()
	if now.After(latest.until) {
		s.latest.CompareAndSwap(latest, nil)
		return false
	}
	for other := range s.accounts.All() {
		if w := other.wants.Load(); other != a && w != nil && !now.After(w.until) && a.held()+n > w.bytes && s.free()-n < other.room(w.bytes) {
			return true
		}
	}
	return false
}

// makeRoom is for an account that was refused as it came to hold so many bytes.
func (s *shares) makeRoom(a *account, bytes int64) {
	lacking, noted := a.room(bytes)-s.free(), false
	for other := range s.accounts.All() {
		excess := other.held() - bytes
		if other == a || excess <= 0 {
			continue
		}
		if !noted {
			w := &want{bytes, time.Now().Add(wantLasts)}
			a.wants.Store(w)
			s.latest.Store(w)
			noted = true
		}
		lacking -= other.bodies.cut(min(lacking, excess))
	}
}

// waitUntil is when the cluster should give up on a send that waits for a predecessor. That keeps its
// memory for as long as its sender likes, and cannot be called back. So a token may keep only a little in that way for long.
func (f *footprint) waitUntil(work time.Time) time.Time {
	if f.account.held() <= f.shares.budget.Limit()/heavyPart || time.Until(work) <= heavyWait {
		return work
	}
	return time.Now().Add(heavyWait)
}

// bodies are those of one token's requests that are still arriving.
type bodies struct {
	mu      sync.Mutex
	all     list.List // of *upload, oldest first
	lastCut time.Time
}

// upload is one of them.
type upload struct {
	since     time.Time
	bytes     atomic.Int64 // that it holds
	interrupt func()       // fails its read
	place     *list.Element
}

func (b *bodies) begin(interrupt func()) *upload {
	u := &upload{since: time.Now(), interrupt: interrupt}
	b.mu.Lock()
	defer b.mu.Unlock()
	u.place = b.all.PushBack(u)
	return u
}

// end reports whether the upload was cut. If not, it can no longer be.
func (b *bodies) end(u *upload) (cut bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if cut = u.place == nil; !cut {
		b.all.Remove(u.place)
	}
	return cut
}

// cut ends slow bodies that hold so many bytes, the newest first, and returns how many they held.
func (b *bodies) cut(bytes int64) (freed int64) {
	if bytes <= 0 {
		return 0
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if now.Sub(b.lastCut) < cutEvery {
		return 0
	}
	b.lastCut = now
	for place := b.all.Back(); place != nil && freed < bytes; {
		u := place.Value.(*upload)
		if place = place.Prev(); now.Sub(u.since) >= bodyGrace {
			b.all.Remove(u.place)
			u.place, freed = nil, freed+u.bytes.Load()
			u.interrupt()
		}
	}
	return freed
}
