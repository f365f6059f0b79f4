package router

import (
	"maps"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/transport"
)

const (
	// lateAfter is how long a node may have calls and answer none, before it is watched.
	lateAfter = 50 * time.Millisecond
	// maxLate nodes are watched at a time. Each costs probes, and when many are late the likely cause is overload.
	maxLate = 32
	// watchedFor is a little less than the transport's watch lasts.
	watchedFor = 900 * time.Millisecond
)

// lateHosts has the transport watch the nodes whose answers are late. Replication watches only its own leaders.
type lateHosts struct {
	transport *transport.Transport

	mu      sync.Mutex
	owing   map[ident.Node]*debt
	watched map[ident.Node]time.Time // until when
}

// debt is what a node owes.
type debt struct {
	calls    int
	answered bool // any, since the last check
}

func newLateHosts(t *transport.Transport) *lateHosts {
	return &lateHosts{transport: t, owing: map[ident.Node]*debt{}, watched: map[ident.Node]time.Time{}}
}

// asked counts a call that should be answered soon.
func (l *lateHosts) asked(n ident.Node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.owing[n] == nil {
		l.owing[n] = new(debt)
		l.transport.Measure(n)
		time.AfterFunc(lateAfter, func() { l.check(n) })
	}
	l.owing[n].calls++
}

// ended undoes asked.
func (l *lateHosts) ended(n ident.Node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	d := l.owing[n]
	d.calls, d.answered = d.calls-1, true
}

func (l *lateHosts) check(n ident.Node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	d, now := l.owing[n], time.Now()
	if d.calls == 0 {
		delete(l.owing, n)
		return
	}
	if !d.answered {
		maps.DeleteFunc(l.watched, func(_ ident.Node, until time.Time) bool { return now.After(until) })
		if _, watched := l.watched[n]; !watched && len(l.watched) < maxLate {
			l.watched[n] = now.Add(watchedFor)
			l.transport.Watch(n)
		}
	}
	d.answered = false
	time.AfterFunc(lateAfter, func() { l.check(n) })
}
