package transport

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// The watchdog takes over a second to give up on a connection. Whoever cannot wait so long has the peer watched: any
// bytes from it, on any connection, are then a sign of life, and it is probed when there are none. The probes are
// calls, so that they do not wait behind a lost packet of the posts.
//
// A silence is only advice. It breaks no connection, and costs nothing while no peer is watched.

const (
	watchFor = time.Second
	// A silent peer stays watched for this long. By then its connections have been given up, and calls to it fail.
	watchSilentFor = 5 * time.Second
)

// liveness is the peers that are watched.
type liveness struct {
	wake      chan struct{}
	onSilence []func(ident.Node) // written only before Start

	mu      sync.Mutex
	watched []*peer
}

// watch is one peer's part in that.
type watch struct {
	heard   atomic.Bool   // since the last step
	overdue atomic.Uint64 // a float: the detector's, at that step

	// Guarded by liveness.mu.
	detector
	left    time.Duration // of the watch; zero unless it is listed
	probing bool
}

func (w *watch) hear() {
	if !w.heard.Load() {
		w.heard.Store(true)
	}
}

// Watch has a peer watched for the next second.
func (t *Transport) Watch(n ident.Node) {
	p, l := t.peer(n), &t.liveness
	l.mu.Lock()
	defer l.mu.Unlock()
	if p.watch.left == 0 {
		p.watch.quiet = 0
		l.watched = append(l.watched, p)
		wake.Up(l.wake)
	}
	p.watch.left = watchFor
}

// OnSilence adds a handler that runs whenever a watched peer falls silent. No peer is judged while it runs.
func (t *Transport) OnSilence(h func(ident.Node)) {
	t.liveness.onSilence = append(t.liveness.onSilence, h)
}

// Silent reports whether a watched peer has been quiet for longer than a living one would. That is 220 ms at least.
func (t *Transport) Silent(n ident.Node) bool { return t.Overdue(n) >= 1 }

// Overdue is a peer's quiet, as a multiple of that which makes it silent. It is zero unless the peer is watched.
func (t *Transport) Overdue(n ident.Node) float64 {
	p, known := t.peers.Load(n)
	if !known || p.(*peer).watch.heard.Load() {
		return 0
	}
	return math.Float64frombits(p.(*peer).watch.overdue.Load())
}

func (t *Transport) watchPeers() {
	for wake.After(t.ctx, t.cfg.Env.Pulse.Until(step)) {
		probes, silent, more := t.liveness.advance(time.Now())
		for _, p := range probes {
			t.probe(p)
		}
		for _, p := range silent {
			t.metrics.silences.Inc()
			for _, h := range t.liveness.onSilence {
				h(p.id)
			}
		}
		if !more {
			select {
			case <-t.liveness.wake:
			case <-t.ctx.Done():
			}
		}
	}
}

// advance counts one step. It returns the peers to probe, and those that have just fallen silent.
func (l *liveness) advance(now time.Time) (probes, silent []*peer, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range l.watched {
		w := &p.watch
		before, heard := w.detector.overdue(), w.heard.Load()
		if w.advance(now, heard) && !w.probing {
			w.probing, probes = true, append(probes, p)
		}
		overdue := w.detector.overdue()
		if before < 1 && overdue >= 1 {
			silent = append(silent, p)
		}
		if w.left > step || overdue < 1 || w.quiet >= watchSilentFor {
			w.left -= step
		}
		if w.left == 0 {
			overdue = 0
		}
		w.overdue.Store(math.Float64bits(overdue))
		if heard { // last, or the old figure would show
			w.heard.Store(false)
		}
	}
	l.watched = slices.DeleteFunc(l.watched, func(p *peer) bool { return p.watch.left == 0 })
	return probes, silent, len(l.watched) > 0
}

// probe makes a call that nobody handles, which the peer's transport says at once.
func (t *Transport) probe(p *peer) {
	began := time.Now()
	t.Go(p.id, KindEcho, nil, time.Time{}, func(_ []byte, err error) {
		t.liveness.mu.Lock()
		defer t.liveness.mu.Unlock()
		p.watch.probing = false
		if errors.Is(err, unhandled) {
			p.watch.answered(time.Since(began))
		}
	})
}

// ErrAbandoned ends a call that [Transport.Abandon] has given up. It may have been handled, or may yet be.
var ErrAbandoned = errors.New("the call was given up")

// Abandon ends the calls of one kind that wait for a peer. The connection stays.
func (t *Transport) Abandon(n ident.Node, k Kind) {
	o := t.peer(n).calls
	o.mu.Lock()
	ended := o.calls.takeIf(func(c call) bool { return c.kind == k })
	o.mu.Unlock()
	for _, c := range ended {
		c.done(nil, ErrAbandoned)
	}
}
