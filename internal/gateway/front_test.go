package gateway_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/api"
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

func TestTheWaitForAHandshakeCountsTowardsTheTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gateway.New(config(t, new(fake)))
		for held, left := range map[time.Duration]time.Duration{2 * time.Second: 3 * time.Second, time.Minute: admission.MaxWait} {
			start := time.Now()
			late := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				g.ServeHTTP(w, r.WithContext(api.WithHeld(r.Context(), held)))
			})
			expectProblem(t, call(late, "POST /v1/actors/shipment/silent/payment", `{}`, withID...).Result(), 503, "unavailable")
			if took := time.Since(start); took > left || took < left/2 {
				t.Errorf("after a wait of %v, the send took %v", held, took)
			}
		}
	})
}
