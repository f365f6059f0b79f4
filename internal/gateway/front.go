package gateway

import (
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/env"
)

// maxOpeningWait is short because these requests are outside any budget, and
// another node could be serving them.
const maxOpeningWait = 2 * time.Second

var errOpening = api.Errorf(api.CodeUnavailable, "this node is opening its data folder; retry, or ask another node")

// Front stands before a [Gateway] that is not always there: a node listens before
// it opens its disk, which may take a while after a crash.
//
// Meanwhile health checks are answered at once, and so is a request that may not be
// made at all. Others wait, within their time-out. So a script that has seen /healthz
// pass can go straight on to init.
type Front struct {
	door *Gateway // has no node behind it: it judges requests, and serves none

	mu      sync.RWMutex
	gateway *Gateway
	hold    Hold
	set     chan struct{} // closed by the next Set
}

// NewFront returns a front with no gateway behind it. The types, keys and hosts are those
// that its gateways will have.
func NewFront(types app.Registry, keys Keys, hosts ...string) *Front {
	door := New(Config{Env: env.Env{Metrics: prometheus.NewRegistry()}, Types: types, Keys: keys, Hosts: hosts})
	return &Front{door: door, set: make(chan struct{})}
}

// TrustOrigins gives it its gateways' [Config.Origins]. Call it before it serves.
func (f *Front) TrustOrigins(origins []string) { f.door.Origins = origins }

// Set replaces the gateway; nil while there is none.
func (f *Front) Set(g *Gateway) {
	f.mu.Lock()
	defer f.mu.Unlock()
	close(f.set)
	f.gateway, f.set = g, make(chan struct{})
}

// A Hold is a node's reason for not opening its disk. It may last long, so no request waits for its end.
type Hold interface {
	// Why is the answer to every request but one.
	Why() *api.Error
	// Recover is the answer to an operator who asks for a forced recovery, which may end the hold.
	Recover() *api.Error
}

// Hold sets that reason; nil while there is none.
func (f *Front) Hold(h Hold) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.hold = h
}

func (f *Front) held() Hold {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.hold
}

func (f *Front) current() (*Gateway, <-chan struct{}) {
	f.mu.RLock()
	defer f.mu.RUnlock()
	return f.gateway, f.set
}

func (f *Front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	start := time.Now()
	g, set := f.current()
	if g != nil {
		g.serve(w, r, start)
		return
	}

	x := &exchange{w: w, r: r, start: start}
	switch hold, err := f.held(), f.judge(x); {
	case err != nil:
		x.fail(err)
	case r.URL.Path == "/healthz":
		_ = healthz(x) // cannot fail
	case hold != nil && r.Method == http.MethodPost && r.URL.Path == "/v1/cluster/recover":
		x.fail(hold.Recover())
	case hold != nil:
		x.fail(hold.Why())
	case r.URL.Path == "/readyz":
		x.fail(errOpening)
	default:
		if g = f.await(x, set); g != nil {
			g.serve(w, r, start)
			return
		}
		x.fail(errOpening)
	}
	x.discardBody()
}

// judge gives the verdicts that need neither the disk nor the request's body.
func (f *Front) judge(x *exchange) error {
	route, err := f.door.receive(x)
	if err == nil && route == f.door.routes.send {
		if denied := x.needMessage(x.actor.Type, x.message); denied != nil {
			return denied
		} else if denied := x.needKey(x.actor.Key); denied != nil && x.actor.Key != "" { // or else it may be in the body
			return denied
		}
	}
	return err
}

// await returns the next gateway, or nil if none comes in time.
func (f *Front) await(x *exchange, set <-chan struct{}) (g *Gateway) {
	select {
	case <-set:
		g, _ = f.current()
	case <-time.After(min(time.Until(x.answer)/2, maxOpeningWait)):
	case <-x.r.Context().Done():
	}
	return g
}
