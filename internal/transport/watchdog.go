package transport

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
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
// lanes and calls, and runs only while some lane waits for something.
type watchdog struct {
	wake  signal
	pulse *env.Pulse

	mu    sync.Mutex
	added []*lane
}

// watch has the lane checked at every tick until it says that it needs no more.
func (w *watchdog) watch(l *lane) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.added = append(w.added, l)
	w.wake.raise()
}

func (w *watchdog) run(ctx context.Context) {
	var lanes []*lane
	for {
		if len(lanes) == 0 {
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
		lanes, w.added = append(lanes, w.added...), w.added[:0]
		w.mu.Unlock()
		now := time.Now()
		lanes = slices.DeleteFunc(lanes, func(l *lane) bool { return !l.check(now) })
	}
}

// check is one tick for one lane. It reports whether the lane needs another.
func (l *lane) check(now time.Time) bool {
	l.mu.Lock()
	overdue := l.calls.takeIf(func(c call) bool { return !c.deadline.IsZero() && !now.Before(c.deadline) })
	waiting := l.owed || len(l.calls.waiting) > 0
	if waiting && l.hangUp != nil {
		l.silence++
		ping := pingAfter
		if l.posting.Load() {
			ping = pingPosterAfter
		}
		switch {
		case l.silence == ping:
			l.enqueue(frame{typ: framePing})
			l.owed = true
		case l.silence >= silenceLimit+int(l.t.Slack()/tick):
			l.hangUp(errSilent)
		}
	}
	if l.hangUp != nil && l.indirect && l.peer.directs.Load() != l.directs {
		l.hangUp(errMended)
	}
	l.watched = waiting
	l.mu.Unlock()

	for _, c := range overdue {
		c.done(nil, context.DeadlineExceeded)
	}
	return waiting
}

// heard notes a sign of life. Any bytes will do, even part of a large answer.
func (l *lane) heard() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.owed, l.silence = false, 0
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
