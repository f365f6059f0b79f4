package guard

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/host/invoke"
)

// A node without workers refuses code that has maxAbandoned calls, since each further one would leak a goroutine and
// perhaps a socket. But those may hang for ever, long after their cause is gone. So one call in each trialEvery is let
// through, and if that has not hung by the next, all may run until another does.
const maxAbandoned, trialEvery = 1024, 10 * time.Second

// overruns has the calls that the node has abandoned, and that have not returned. Go cannot stop them, so their
// code runs in workers meanwhile.
type overruns struct {
	total atomic.Int64
	grown chan struct{}

	mu     sync.Mutex
	calls  map[uintptr]int // by [addressOf]
	byCode map[invoke.Code]*abandoned
}

type abandoned struct {
	count         int
	last, trialAt time.Time
}

func newOverruns() *overruns {
	return &overruns{grown: make(chan struct{}, 1), calls: map[uintptr]int{}, byCode: map[invoke.Code]*abandoned{}}
}

func (o *overruns) any() bool { return o.total.Load() > 0 }

func (o *overruns) count(c *invoke.Call, delta int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.total.Add(int64(delta))
	if o.calls[addressOf(c)] += delta; o.calls[addressOf(c)] == 0 {
		delete(o.calls, addressOf(c))
	}
	if o.byCode[c.Code] == nil {
		o.byCode[c.Code] = new(abandoned)
	}
	a := o.byCode[c.Code]
	if a.count += delta; delta > 0 {
		a.last = time.Now()
		wake.Up(o.grown)
	}
}

func (o *overruns) of(code invoke.Code) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	if a := o.byCode[code]; a != nil {
		return a.count
	}
	return 0
}

func (o *overruns) has(call uintptr) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.calls[call] > 0
}

// refuse is asked for each call that has no worker to go to.
func (o *overruns) refuse(code invoke.Code) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	a := o.byCode[code]
	switch {
	case a == nil || a.count < maxAbandoned:
		return false
	case a.trialAt.After(a.last):
		return time.Since(a.trialAt) < trialEvery
	case time.Since(a.last) < trialEvery:
		return true
	}
	a.trialAt = time.Now()
	return false
}
