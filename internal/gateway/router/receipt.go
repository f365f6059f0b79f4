package router

import (
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
)

// A delivery may be slow for a sound reason: a long mailbox, or a narrow link. Its repeat would be no quicker,
// and would add to both. So once it is sent, its receipt is awaited for as long as its node is the host.
// If that node falls silent, the transport ends the wait within seconds.

// longestReceipt only bounds how long a go-between or the transport keeps a delivery that was given up.
const longestReceipt = time.Hour

// whileHost returns what passes a delivery's answer to done. If another host, or another way
// to this one, is found first, done is told that the answer is lost. It is called once either way.
func (r *Router) whileHost(c *call, to ident.Node, done func(*pb.Answer)) func(*pb.Answer) {
	var (
		mu    sync.Mutex
		check *time.Timer // nil once done has been called
		way   = r.detourTo(to)
	)
	finish := func(a *pb.Answer) {
		mu.Lock()
		first := check != nil
		if first {
			check.Stop()
			check = nil
		}
		mu.Unlock()
		if first {
			done(a)
		}
	}
	mu.Lock()
	defer mu.Unlock()
	check = time.AfterFunc(deliveryTimeout, func() {
		rt := r.routeOf(c.slice)
		host := rt.host()
		if host != to && host != 0 || r.Host.Hosts(c.slice) || r.detourTo(to) != way || r.Ready() != nil {
			finish(&pb.Answer{Outcome: pb.Outcome_LOST})
			return
		}
		// Both are looked for, as after any request that has timed out, and will be known by the next check.
		if r.finder.forget(rt, c, host); way == nil {
			r.scoutFor(to, r.roundSlowLink)
		} else {
			r.checkDetour(way)
		}
		mu.Lock()
		defer mu.Unlock()
		if check != nil {
			check.Reset(deliveryTimeout)
		}
	})
	return finish
}
