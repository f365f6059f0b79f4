package test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/keelhaul/keelhaul/test/must"
)

// The next owner may have found those records compacted away, and applied their keys' later ones.
func TestConnectorSendsNothingThatItHeldOfACompactedPartitionThatItHasLost(t *testing.T) {
	w := newWorld(t)
	w.makeTopic("in", map[string]*string{"cleanup.policy": new("compact")})
	var healed atomic.Bool
	var held, late atomic.Int32
	node := w.onlyWayToNode()
	cut := httptest.NewServer(http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost && !healed.Load() {
			held.Add(1)
			rw.WriteHeader(http.StatusServiceUnavailable)
			return
		} else if r.Method == http.MethodPost {
			late.Add(1)
		}
		node.ServeHTTP(rw, r)
	}))
	t.Cleanup(cut.Close)
	var records []*kgo.Record
	for i := range 20 {
		records = append(records, payment(fmt.Sprint(i), 1))
	}
	w.produce(records...)
	w.configure(strings.Replace(servers, "$URLS", cut.URL, 1) + paymentsIn)
	first := w.run()
	eventually(t, true, func() any { return held.Load() > 0 })
	must.Do(t, first.Process.Signal(syscall.SIGSTOP))
	w.configure(servers + paymentsIn)
	w.run()
	w.wantCommitted(len(records))
	healed.Store(true)
	must.Do(t, first.Process.Signal(syscall.SIGCONT))
	eventually(t, 2, func() any {
		return len(must.Get(w.kafka.admin.DescribeGroups(t.Context(), w.group()))[w.group()].Members)
	})
	if time.Sleep(time.Second); late.Load() > 0 {
		t.Errorf("it has sent %d requests since", late.Load())
	}
}

func (w *world) onlyWayToNode() http.Handler {
	node := httputil.NewSingleHostReverseProxy(must.Get(url.Parse(w.Nodes[0].URL)))
	node.ModifyResponse = func(answer *http.Response) error { // so that the client does not go round the proxy
		body, err := io.ReadAll(answer.Body)
		answer.Header.Del("Content-Length")
		answer.Body = io.NopCloser(strings.NewReader(strings.ReplaceAll(string(body), strings.TrimPrefix(w.Nodes[0].URL, "http://"), answer.Request.Host)))
		return err
	}
	return node
}
