package client

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// shard is where a range of actors lives, and what waits for it.
type shard struct {
	start, end ident.Slice
	host       *node       // nil if it has none
	routed     *node       // the host by the routes; see moved.go
	token      ident.Token // the highest that a host of it has shown
	nodes      []*node     // the host, and then the other replicas
	stranded   bool        // the cluster expects it not to work
	hostFailed bool        // a request by the host has, since one last worked
	detour     detour

	sender  *sender // its host's or its detour's, which gives it turns while the breaker is closed
	breaker breaker
	lines   []*line // that have something to send
	actors  int     // lines with something in flight
	reading int     // reads in flight
	reads   []waitingRead
	polled  bool // it is in dispatcher.broken
}

// waitingRead is a read that waits for an open breaker.
type waitingRead struct {
	ctx    context.Context
	closed chan bool // true if the breaker is, and false for a trial
}

// failing reports whether the shard is known not to work. An open breaker that nothing
// waits for is old news: only a message can find out, and so one must be let in.
func (sh *shard) failing() bool { return sh.breaker.open && (sh.polled || sh.actors > 0) }

// resumeReads lets so many reads go, of those that still wait.
func (sh *shard) resumeReads(n int, closed bool) {
	for ; n > 0 && len(sh.reads) > 0; sh.reads = sh.reads[1:] {
		if r := sh.reads[0]; r.ctx.Err() == nil {
			r.closed <- closed
			n--
		}
	}
}

// succeeded tells a shard's breaker so.
func (d *dispatcher) succeeded(sh *shard, now time.Time) {
	sh.hostFailed = false
	if sh.breaker.succeeded(now) {
		d.startSlowly(sh)
	}
}

// startSlowly resumes a shard whose host may be getting every client's backlog at once.
func (d *dispatcher) startSlowly(sh *shard) {
	sh.sender.window.Restart(restartWindow)
	d.resume(sh)
}

// failed tells a shard's breaker of a request that left at that time.
func (d *dispatcher) failed(sh *shard, left time.Time) {
	if !sh.breaker.failed(left, time.Now(), d.jitter) {
		return
	}
	sh.sender.suspend(sh)
	sh.detour = detour{}
	d.routing.assign(sh)
	for _, l := range sh.lines {
		d.backlog.room.setStalled(l, true)
	}
	d.pollLater(sh)
}

// resume lets go of all that waited for a breaker. The oldest go first:
// they were in flight when the shard failed, and so have come back last.
func (d *dispatcher) resume(sh *shard) {
	oldest := func(l *line) uint64 {
		if l.head == nil {
			return 0
		}
		return l.head.number
	}
	slices.SortFunc(sh.lines, func(a, b *line) int { return cmp.Compare(oldest(a), oldest(b)) })
	for _, l := range sh.lines {
		l.failures = 0 // they were the shard's
	}
	sh.hostFailed = false
	sh.resumeReads(len(sh.reads), true)
	sh.sender.resume(sh)
	d.stir(sh.sender)
}

// pollLater has a shard's open breaker polled, for as long as something waits for it. One
// timer serves all, so that their trials share requests. Nodes that are merely overloaded
// fail every shard alike, and a request for each would keep them so.
func (d *dispatcher) pollLater(sh *shard) {
	if sh.polled {
		return
	}
	sh.polled = true
	if d.broken = append(d.broken, sh); len(d.broken) == 1 {
		d.after(firstBackoff, d.pollBreakers)
	}
}

func (d *dispatcher) pollBreakers() {
	now, waiting := time.Now(), len(d.broken)
	d.broken = slices.DeleteFunc(d.broken, func(sh *shard) bool {
		if sh.polled = sh.breaker.open && len(sh.lines)+len(sh.reads) > 0; !sh.polled {
			tell(&d.backlog.room.eased) // see failing
			return true
		}
		if sh.stranded {
			d.routing.doubt() // it is the routes that will tell of the heal
		}
		switch sh.breaker.poll(sh.stranded, waiting, now, d.jitter) {
		case nowClosed:
			d.startSlowly(sh)
		case makeTrial:
			d.try(sh)
		}
		return false
	})
	if len(d.broken) > 0 {
		d.after(firstBackoff, d.pollBreakers)
	}
	d.routing.refreshRoutes()
	d.dispatch()
}

// try lets a few of a shard's reads go, and the first message of a few of its lines. Half of
// those are the next in turn. But all that wait ahead may be stuck actors of a shard that
// works, so the other half are those that have failed least.
func (d *dispatcher) try(sh *shard) {
	sh.resumeReads(trialActors, false)
	for tried := 0; tried < trialActors && len(sh.lines) > 0; {
		if tried%2 == 1 {
			sh.promoteLeastTried()
		}
		l := pop(&sh.lines)
		l.queued = false
		if !l.retrying && l.sendable() != nil { // its callers may have left
			l.retrying = true
			l.failures = sh.breaker.trials // by which they go round the nodes
			place := len(sh.sender.retries)
			if l.head.attempts == 0 { // the retries may be thousands, all of stuck actors
				place = 0
			}
			sh.sender.retries = slices.Insert(sh.sender.retries, place, l)
			tried++
		}
	}
	d.stir(sh.sender)
}

// promoteLeastTried brings to the front the newest of the lines whose head has had fewest attempts.
func (sh *shard) promoteLeastTried() {
	best := -1
	for i, l := range slices.Backward(sh.lines) {
		if l.sendable() == nil {
			continue
		}
		if best < 0 || l.head.attempts < sh.lines[best].head.attempts {
			best = i
		}
		if l.head.attempts == 0 {
			break
		}
	}
	if best > 0 {
		l := sh.lines[best]
		copy(sh.lines[1:], sh.lines[:best])
		sh.lines[0] = l
	}
}

// awaitBreaker holds back a read that left at that time and failed, if its shard is
// stranded. It reports whether the shard has come back meanwhile.
func (d *dispatcher) awaitBreaker(ctx context.Context, slice ident.Slice, left time.Time) bool {
	closed := make(chan bool, 1)
	d.mu.Lock()
	sh := d.routing.route(slice)
	if sh.stranded {
		d.failed(sh, left)
	}
	if sh.stranded && sh.breaker.open {
		sh.reads = append(sh.reads, waitingRead{ctx, closed})
		d.pollLater(sh)
	} else {
		closed <- false
	}
	d.mu.Unlock()
	select {
	case back := <-closed:
		return back
	case <-ctx.Done():
		return false
	}
}
