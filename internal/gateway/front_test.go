package gateway_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/api"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

func TestFrontHoldsRequestsWhileTheNodeOpens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := config(t, new(fake))
		front, start := gateway.NewFront(c.Types, nil), time.Now()
		if w := call(front, "GET /healthz", ""); w.Code != 200 {
			t.Errorf("/healthz got %d", w.Code)
		}
		expectProblem(t, call(front, "GET /readyz", "").Result(), 503, "unavailable")
		expectProblem(t, call(front, pay, `{}`, api.HeaderID, "a", api.HeaderTimeout, "100").Result(), 503, "unavailable")
		if took := time.Since(start); took > 100*time.Millisecond {
			t.Errorf("those took %v", took)
		}

		g := gateway.New(c)
		time.AfterFunc(time.Second, func() { front.Set(g) })
		if w := call(front, "POST /v1/cluster/init", `{"nodes":1}`); w.Code != 200 {
			t.Errorf("init got %d %s", w.Code, w.Body)
		}

		// The wait counts towards the time-out.
		front.Set(nil)
		time.AfterFunc(time.Second, func() { front.Set(g) })
		start = time.Now()
		expectProblem(t, call(front, "POST /v1/actors/shipment/silent/payment", `{}`, withID...).Result(), 503, "unavailable")
		if took := time.Since(start); took > api.DefaultTimeout {
			t.Errorf("the send took %v", took)
		}
	})
}
