package gateway

import (
	"context"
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

// advise sets the headers by which a caller paces itself.
func (x *exchange) advise(refused bool) {
	if !x.admitted && !refused {
		return
	}
	header := x.w.Header()
	if retryAfter := x.demand.note(refused, time.Now()); refused {
		header["Retry-After"] = retryAfter
	}
	if ms := x.waited.Milliseconds(); ms > 0 {
		header[api.HeaderQueue] = []string{strconv.FormatInt(ms, 10)}
	}
}
