package test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/test/must"
)

// The proxy holds a request, as the kernel of a paused node would.
func TestBugPausedNodeReordersACompactedTopic(t *testing.T) {
	w := newWorld(t)
	w.makeTopic("in", map[string]*string{"cleanup.policy": new("compact"), "segment.ms": new("100"), "min.cleanable.dirty.ratio": new("0")})
	node, held := w.onlyWayToNode(), make(chan *http.Request, 1)
	paused := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			node.ServeHTTP(rw, r)
			return
		}
		body, _ := io.ReadAll(r.Body)
		r = r.Clone(context.Background())
		r.Body = io.NopCloser(bytes.NewReader(body))
		select {
		case held <- r:
		default:
		}
		rw.WriteHeader(http.StatusServiceUnavailable)
	}))
	t.Cleanup(paused.Close)
	w.produce(payment("a", 1))
	w.configure(strings.Replace(servers, "$URLS", paused.URL, 1) + paymentsIn)
	first := w.run()
	eventually(t, 1, func() any { return len(held) })
	_ = first.end(syscall.SIGKILL)

	for _, cents := range []int{10, 100} { // each in a segment of its own
		time.Sleep(300 * time.Millisecond)
		w.produce(payment("a", cents))
	}
	eventually(t, true, func() any {
		records := w.follow("in")()
		return len(records) > 0 && records[0].Offset > 0
	})
	w.configure(servers + paymentsIn)
	w.run()
	w.wantState("shipment/a", "paid_cents", 110)
	node.ServeHTTP(httptest.NewRecorder(), <-held)
	c := w.client()
	defer c.Close()
	if read := must.Get(c.Read(t.Context(), "shipment", "a")); !bytes.Contains(read.State, []byte(`"paid_cents":110`)) {
		t.Errorf("the first record was applied last: %s", read.State)
	}
}
