package gateway

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// admit waits until the node has time to parse and pass on a request of that size. It may
// spend half of the time that it has left on that.
func (g *Gateway) admit(x *exchange, bytes int) *api.Error {
	x.admitted = true
	now := time.Now()
	var refusal *api.Error
	x.waited, refusal = g.Queue.Wait(context.Background(), admission.Task{
		Flow: admission.Flow{Class: admission.Client, Node: g.Self, Caller: x.caller},
		Cost: admission.CostOf(bytes), Unparsed: true, Deadline: now.Add(x.work.Sub(now) / 2),
	})
	return refusal
}

// handshakeCost is a TLS handshake's work, in small sends.
const handshakeCost = 8

// AdmitHandshake waits until the node has time for another TLS handshake. Callers whose
// requests are slow open more connections, so unpaced handshakes would make overload feed
// itself. It is for the loop that accepts, so that the others wait in the kernel. They rank
// with promised work, since a caller without a connection cannot be told to pause.
func (f *Front) AdmitHandshake() {
	if g, _ := f.current(); g != nil {
		_, _ = g.Queue.Wait(context.Background(), admission.Task{Flow: admission.Flow{Class: admission.Promised, Node: g.Self}, Cost: handshakeCost})
	}
}

// maxRetryAfter, in seconds, bounds how long an overload outlasts its cause, since a caller
// may stay away for twice as long so as not to come back with all the others.
const maxRetryAfter = 2

// demand computes Retry-After. If n requests were refused in the last second for each one
// that was served, a caller is asked to stay away for n seconds. The more callers there
// are, the less often each comes back, so that refusing them takes little of the node's time.
type demand struct {
	mu              sync.Mutex
	since           time.Time
	served, refused int
	retryAfter      []string // as a header's value, by the second before
}

// note counts an answer, and returns the Retry-After for it if it is a refusal.
func (d *demand) note(refused bool, now time.Time) []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if age := now.Sub(d.since); age >= time.Second {
		seconds := 1
		if age < 2*time.Second {
			seconds = min(max((d.refused+d.served-1)/max(d.served, 1), 1), maxRetryAfter)
		}
		d.since, d.served, d.refused, d.retryAfter = now, 0, 0, []string{strconv.Itoa(seconds)}
	}
	if refused {
		d.refused++
	} else {
		d.served++
	}
	return d.retryAfter
}

// leastRetry is a few rounds of the admission queue.
const leastRetry = 10 * time.Millisecond

// excess computes [api.HeaderRetry] by the rule of [demand], but for one token's sends, and without rounding up. So a
// stray refusal costs milliseconds. If its callers come back too soon, they are refused more, and told to wait longer.
type excess struct {
	mu              sync.Mutex
	since           time.Time
	served, refused [2]int // in this second, and in the one before
}

// note counts an answer's sends, and returns the pause for those that are refused.
func (e *excess) note(served, refused int, now time.Time) time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	if age := now.Sub(e.since); age >= 2*time.Second {
		e.since, e.served, e.refused = now, [2]int{}, [2]int{}
	} else if age >= time.Second {
		e.since, e.served, e.refused = now, [2]int{1: e.served[0]}, [2]int{1: e.refused[0]}
	}
	e.served[0], e.refused[0] = e.served[0]+served, e.refused[0]+refused
	const idle = 1000 // so many sends a second are served, at least, if they are offered
	pause := time.Second * time.Duration(e.refused[0]+e.refused[1]) / time.Duration(max(e.served[0]+e.served[1], idle))
	return min(max(pause, leastRetry), maxRetryAfter*time.Second)
}

// advise sets the headers by which a caller paces itself.
func (x *exchange) advise(refused bool) {
	if !x.admitted && !refused {
		return
	}
	header := x.w.Header()
	now := time.Now()
	if retryAfter := x.demand.note(refused, now); refused {
		header["Retry-After"] = retryAfter
	}
	switch a := x.memory.account; {
	case a == nil:
	case !refused:
		a.excess.note(max(x.sends, 1), 0, now)
	case x.r.Method == http.MethodPost || x.admitted: // else it may be a watcher, for which no room is made soon
		shed := cmp.Or(x.shed, admission.CostOf(int(min(x.r.ContentLength, api.MaxBatchBytes))))
		header[api.HeaderRetry] = []string{strconv.FormatInt(a.excess.note(x.sends-x.shed, shed, now).Milliseconds(), 10)}
	}
	if ms := x.waited.Milliseconds(); ms > 0 {
		header[api.HeaderQueue] = []string{strconv.FormatInt(ms, 10)}
	}
}
