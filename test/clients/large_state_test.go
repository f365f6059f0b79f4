package clients_test

import (
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// A read that is allowed under two seconds uses them up, and gets 503.
func testSlowState(t *testing.T, node string, tell teller) {
	p := newProxy(t, node, false)
	front := serve(t, func(w http.ResponseWriter, r *http.Request) {
		if ms, _ := strconv.Atoi(r.Header.Get(api.HeaderTimeout)); r.Method == http.MethodGet && ms < 2000 {
			time.Sleep(time.Duration(ms) * time.Millisecond * 3 / 4)
			page(503, `{"status": 503, "code": "unavailable", "detail": "the actor's host did not answer in time"}`)(p, w, r)
		} else {
			p.pass(w, r)
		}
	})
	if got := tell(t, front, keyOf(t), "pay=1", "read"); got != "pay 1\nread 1 1\n" {
		t.Errorf("it was told\n%s", got)
	}
}
