package gateway

import (
	"container/list"
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
)

// A report may be cut off to make room once its request is reportGrace old, and it has been on offer for offerGrace.
const reportGrace, offerGrace = time.Second, 50 * time.Millisecond

// reports are one token's. If they have no room for its next, the oldest that are still unread give way.
type reports struct {
	admission.Holder

	mu     sync.Mutex
	unread list.List     // of *offer, oldest first
	turn   chan struct{} // for the one request that makes room
}

// offer is a report that is being written.
type offer struct {
	spared time.Time // until then
	bytes  int
	w      http.ResponseWriter
}

// noRoomForReport has the size of one that was made, and then dropped, since it must not wait in memory.
type noRoomForReport int

func (noRoomForReport) Error() string { return admission.ErrMemory.Error() }
func (noRoomForReport) Unwrap() error { return admission.ErrMemory }

// serveWithRoom serves a route, and does so again with room if its report found none. Only routes that change nothing have reports.
func (g *Gateway) serveWithRoom(x *exchange, route *route) error {
	err := route.serve(x)
	size, short := err.(noRoomForReport)
	if !short {
		return err
	}
	ctx, cancel := x.workContext()
	defer cancel()
	if err := x.memory.judge(x.memory.account.reports.makeRoom(ctx, g.reports, &x.memory.report, int(size))); err != nil {
		return err
	}
	return route.serve(x)
}

// makeRoom grows a claim to n bytes, unless ctx ends first.
func (r *reports) makeRoom(ctx context.Context, budget *admission.Budget, claim *admission.Claim, n int) bool {
	r.mu.Lock()
	if r.turn == nil {
		r.turn = make(chan struct{}, 1)
	}
	r.mu.Unlock()
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return false
	}
	fits := func() bool { return claim.GrowTo(n) }
	for !fits() && ctx.Err() == nil {
		r.cut(n)
		moment, cancel := context.WithTimeout(ctx, offerGrace)
		budget.Await(moment, fits)
		cancel()
	}
	return fits()
}

// cut fails the writes of the oldest reports that hold so many bytes, as far as they have had their time.
func (r *reports) cut(bytes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	for place := r.unread.Front(); place != nil && bytes > 0; place = place.Next() {
		if o := place.Value.(*offer); !now.Before(o.spared) {
			_ = http.NewResponseController(o.w).SetWriteDeadline(now)
			bytes -= o.bytes
		}
	}
}

// writeReport is [exchange.write] after [footprint.holdReport].
func (x *exchange) writeReport(status int, contentType []string, body []byte) {
	if x.memory.isReport {
		r := &x.memory.account.reports
		r.mu.Lock()
		place := r.unread.PushBack(&offer{time.Now().Add(max(offerGrace, reportGrace-time.Since(x.start))), len(body), x.w})
		r.mu.Unlock()
		defer func() {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.unread.Remove(place)
		}()
	}
	x.write(status, contentType, body)
}
