package test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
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

func TestEarlyRecordsOfALostCompactedPartitionEndNoRun(t *testing.T) {
	w := newWorld(t)
	w.makeTopic("in", map[string]*string{"cleanup.policy": new("compact")})
	w.configure(servers + strings.Replace(gatesIn, "rammed: ram", "tolled: toll", 1) + "  not_yet_for: 1h")
	const gates = 20
	produced := 0
	toEachGate := func(kind string) {
		var records []*kgo.Record
		for gate := range gates {
			r := record(fmt.Sprint(gate), "{}", "kind", kind)
			if kind == "passed" {
				r.Value = truck("1", fmt.Sprint(gate)).Value
			}
			records = append(records, r)
		}
		w.produce(records...)
		produced += gates
	}
	first := w.run()
	toEachGate("passed")
	toEachGate("tolled") // a refusal is a turn, which raises the fence and leaves the gate shut
	first.says(fmt.Sprint(`keelhaul_connect_records_total{name="$NAME-in"} `, gates))
	second := w.run()
	eventually(t, true, func() any {
		toEachGate("tolled")
		_, count, _ := strings.Cut(second.get("/metrics"), `keelhaul_connect_records_total{name="`+w.name+`-in"} `)
		return count != "" && count[0] != '0'
	})
	time.Sleep(2 * time.Second) // for the early records to be sent again
	toEachGate("opened")
	w.wantCommitted(produced)
	second.stop() // the first gets back the partitions whose records it dropped
	toEachGate("opened")
	w.wantCommitted(produced)
	for gate := range gates {
		w.wantState(fmt.Sprint("gate/", gate), "trucks", 1)
	}
	if log := string(must.Get(os.ReadFile(first.file + ".log"))); strings.Contains(log, "a later owner") {
		t.Errorf("the fence has ended a run:\n%s", log)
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
