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

// idleReader takes no answer of 200. A write waits for its deadline, or an hour.
type idleReader struct {
	*httptest.ResponseRecorder
	deadline *time.Timer
	waiting  *atomic.Int32
}

func newIdleReader(waiting *atomic.Int32) *idleReader {
	return &idleReader{httptest.NewRecorder(), time.NewTimer(time.Hour), waiting}
}

func (r *idleReader) SetWriteDeadline(t time.Time) error {
	r.deadline.Reset(time.Until(t)) // as on a connection, it also holds for a write that is waiting
	return nil
}

func (r *idleReader) Write(p []byte) (int, error) {
	if r.Code == http.StatusOK {
		r.waiting.Add(1)
		<-r.deadline.C
		r.waiting.Add(-1)
	}
	return len(p), nil
}

func TestUnreadMetricsAreBoundedAndCrowdOutNoSend(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scrapes = 40
		c := config(t, new(fake))
		c.Memory = admission.NewBudget(256 << 10)
		h := gateway.New(c)
		var waiting atomic.Int32
		for range scrapes {
			go h.ServeHTTP(newIdleReader(&waiting), httptest.NewRequest("GET", "/metrics", nil))
			synctest.Wait()
		}
		if n := waiting.Load(); n == 0 || n > scrapes/4 {
			t.Errorf("%d answers are held", n)
		}
		if w := call(h, "POST /v1/batch", batchOf(entry("box", "a"))); w.Code != http.StatusOK {
			t.Errorf("a send got %d", w.Code)
		}
		if time.Sleep(time.Minute); waiting.Load() > 0 {
			t.Errorf("%d answers are held a minute later", waiting.Load())
		}
		if w := call(h, "GET /metrics", ""); w.Code != http.StatusOK {
			t.Errorf("the next scrape got %d", w.Code)
		}
		time.Sleep(time.Hour)
	})
}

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
