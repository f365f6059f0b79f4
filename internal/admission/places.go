package admission

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Places bounds how many goroutines do something at once, such as reading the disk.
//
// A channel would do that too, but it gives each free place to a goroutine that is asleep. Once a line
// has formed, every place is held by one that waits for a processor, those that run must join the line,
// and so it never ends. Here whoever runs may take a free place, and the first in line is only woken to try.
// One that has tried in vain is handed the next place, so that none starves.
//
// Nil Places have no limit.
type Places struct {
	limit   int32
	taken   atomic.Int32
	waiting atomic.Int32 // the length of line, and those about to join it

	mu   sync.Mutex
	line []*placeWaiter
}

type placeWaiter struct {
	since  time.Time
	woken  chan bool // whether it has been handed a place
	passed bool      // it was woken, and found no place
}

// NewPlaces returns so many, all free.
func NewPlaces(n int) *Places { return &Places{limit: int32(n)} }

// TryTake takes a place if one is free.
func (p *Places) TryTake() bool {
	if p == nil {
		return true
	}
	for n := p.taken.Load(); n < p.limit; n = p.taken.Load() {
		if p.taken.CompareAndSwap(n, n+1) {
			return true
		}
	}
	return false
}

// Take waits for a place. It reports false if giveUp, which may be nil, comes first.
func (p *Places) Take(giveUp <-chan time.Time) bool {
	if p.TryTake() {
		return true
	}
	w := &placeWaiter{since: time.Now(), woken: make(chan bool, 1)}
	for ; !p.takeOrJoin(w); w.passed = true {
		select {
		case handed := <-w.woken:
			if handed {
				return true
			}
		case <-giveUp:
			return !p.leave(w) && (<-w.woken || p.TryTake())
		}
	}
	return true
}

// takeOrJoin counts the waiter before it tries, so that it sees a release or is seen by it.
func (p *Places) takeOrJoin(w *placeWaiter) (took bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting.Add(1)
	switch {
	case p.TryTake():
		p.waiting.Add(-1)
		return true
	case w.passed:
		p.line = slices.Insert(p.line, 0, w)
	default:
		p.line = append(p.line, w)
	}
	return false
}

// leave reports false if the waiter has been woken meanwhile.
func (p *Places) leave(w *placeWaiter) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	i := slices.Index(p.line, w)
	if i >= 0 {
		p.line = slices.Delete(p.line, i, i+1)
		p.waiting.Add(-1)
	}
	return i >= 0
}

// Release gives a place back.
func (p *Places) Release() {
	if p == nil {
		return
	}
	p.taken.Add(-1)
	if p.waiting.Load() == 0 {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.line) > 0 {
		w := p.line[0]
		p.line[0], p.line = nil, p.line[1:]
		p.waiting.Add(-1)
		w.woken <- w.passed && p.TryTake()
	}
}

// Delay is for how long the first in line has waited, and whether there is any.
func (p *Places) Delay() (waited time.Duration, line bool) {
	if p == nil || p.waiting.Load() == 0 {
		return 0, false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.line) == 0 {
		return 0, false
	}
	return time.Since(p.line[0].since), true
}
