package transport

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// Silence is counted in ticks, not read off a clock. A process that was itself
// paused or starved misses ticks, and so does not blame its peers for it.
const (
	tick         = 100 * time.Millisecond
	pingAfter    = 4
	silenceLimit = 12
	// A peer that posts on the connection will do so again with its next beat, unasked.
	pingPosterAfter = 7
)

var errSilent = fmt.Errorf("it was silent for %v although pinged", silenceLimit*tick)

// watchdog enforces deadlines and notices silent peers. One timer serves all
// outbounds and calls, and runs only while some outbound waits for something.
type watchdog struct {
	wake  chan struct{}
	pulse *env.Pulse

	mu    sync.Mutex
	added []*outbound
}

// watch has the outbound checked at every tick until it says that it needs no more.
func (w *watchdog) watch(o *outbound) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.added = append(w.added, o)
	wake.Up(w.wake)
}

func (w *watchdog) run(ctx context.Context) {
	var watched []*outbound
	for {
		if len(watched) == 0 {
			select {
			case <-w.wake:
			case <-ctx.Done():
				return
			}
		}
		select {
		case <-time.After(w.pulse.Until(tick)):
		case <-ctx.Done():
			return
		}
		w.mu.Lock()
		watched, w.added = append(watched, w.added...), w.added[:0]
		w.mu.Unlock()
		now := time.Now()
		watched = slices.DeleteFunc(watched, func(o *outbound) bool { return !o.check(now) })
	}
}

// check is one tick for one outbound. It reports whether another is needed.
func (o *outbound) check(now time.Time) bool {
	o.mu.Lock()
	overdue := o.calls.takeIf(func(c call) bool { return !c.deadline.IsZero() && !now.Before(c.deadline) })
	waiting := o.owed || len(o.calls.waiting) > 0
	if waiting && o.hangUp != nil {
		o.silence++
		ping := pingAfter
		if o.posting.Load() {
			ping = pingPosterAfter
		}
		switch {
		case o.silence == ping:
			o.enqueue(frame{typ: framePing})
			o.owed = true
		case o.silence >= silenceLimit+int(o.t.Slack()/tick):
			o.hangUp(errSilent)
		}
	}
	if o.hangUp != nil && o.indirect && o.peer.directs.Load() != o.directs {
		o.hangUp(errMended)
	}
	o.watched = waiting
	o.mu.Unlock()

	for _, c := range overdue {
		c.done(nil, context.DeadlineExceeded)
	}
	return waiting
}

// heard notes a sign of life. Any bytes will do, even part of a large answer.
func (o *outbound) heard() {
	o.peer.watch.hear()
	o.mu.Lock()
	defer o.mu.Unlock()
	o.owed, o.silence = false, 0
}

// observedReader reports each read that yields bytes.
type observedReader struct {
	io.Reader
	observe func(n int)
}

func (r observedReader) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if n > 0 {
		r.observe(n)
	}
	return n, err
}
