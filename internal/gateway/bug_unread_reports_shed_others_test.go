package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

func TestBugUnreadReportsShedOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := config(t, new(fake))
		c.Memory = admission.NewBudget(256 << 10)
		h := gateway.New(c)
		for range 40 {
			go h.ServeHTTP(newIdleReader(new(atomic.Int32)), httptest.NewRequest("GET", "/metrics", nil))
			synctest.Wait()
		}
		if w := call(h, "GET /metrics", ""); w.Code != http.StatusOK {
			t.Errorf("a sound scrape got %d", w.Code)
		}
		time.Sleep(time.Hour)
	})
}
