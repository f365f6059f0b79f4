package node

import (
	"net/http"
	"sync/atomic"
	"time"
)

// partingTime is the end of a stop's delay, in which each answer closes its connection. It is
// short because a caller that is still sent here pays a handshake for every request.
const partingTime = time.Second

// lingerer keeps a stopping node's API open for callers that have yet to hear of the stop.
type lingerer struct {
	next    http.Handler
	parting atomic.Bool
}

func (l *lingerer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if l.parting.Load() {
		w.Header().Set("Connection", "close")
	}
	l.next.ServeHTTP(w, r)
}

// linger returns after the delay, or once failed is closed. A balancer that drops the node leaves
// open connections alone, and to hang up on one may lose a request that is on its way. So those
// in use are ended by an answer.
func (l *lingerer) linger(delay time.Duration, failed <-chan struct{}) {
	if delay == 0 {
		return
	}
	defer time.AfterFunc(delay-partingTime, func() { l.parting.Store(true) }).Stop()
	select {
	case <-time.After(delay):
	case <-failed:
	}
}
