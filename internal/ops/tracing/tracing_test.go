package tracing

import (
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// What a real collector makes of the spans is tested in test/monitoring.

const parent = "00-0af7651916cd43dd8448eb211c80319c-b7ad6b7169203331-01"

func offline(sample float64) *Tracer {
	return &Tracer{Config: Config{Env: env.Env{Now: time.Now, Rand: env.Seeded(1, 1)}, Settings: Settings{Sample: sample}}}
}

func TestUnusedTracingAllocatesNothing(t *testing.T) {
	var none *Tracer
	idle := offline(0)
	if n := testing.AllocsPerRun(100, func() {
		none.Begin(parent, Server).End("")
		idle.Begin("", Server).End("")
	}); n > 0 {
		t.Errorf("%v allocations", n)
	}
}

func TestSampling(t *testing.T) {
	tracer, begun := offline(.1), 0
	for range 10_000 {
		if tracer.Begin("", Server) != nil {
			begun++
		}
		if tracer.Continue("", Consumer) != nil || tracer.Begin(strings.TrimSuffix(parent, "1")+"0", Server) != nil {
			t.Fatal("a trace began halfway, or against its caller's choice")
		}
	}
	if begun < 900 || begun > 1100 {
		t.Errorf("%d of 10,000 began a trace, want a tenth", begun)
	}
}

func FuzzTraceparent(f *testing.F) {
	f.Add(parent)
	f.Add("00-00000000000000000000000000000000-b7ad6b7169203331-01")
	f.Add(strings.Repeat("-", len(parent)))
	tracer := offline(1)
	f.Fuzz(func(t *testing.T, text string) {
		if span := tracer.Begin(text, Server); span != nil && tracer.Continue(span.Traceparent(), Consumer) == nil {
			t.Errorf("%q led to %q, which cannot be continued", text, span.Traceparent())
		}
	})
}

func TestAHungCollectorCostsOnlySpans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		net := memnet.New(1)
		listener, err := net.Host("10.0.0.2").Listen("10.0.0.2:4318")
		if err != nil {
			t.Fatal(err)
		}
		server := &http.Server{Handler: http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			<-r.Context().Done()
		})}
		go func() { _ = server.Serve(listener) }()
		e := env.System(slog.New(slog.DiscardHandler))
		e.Net = net.Host("10.0.0.1")
		tracer := New(Config{Env: e, Settings: Settings{Endpoint: "http://10.0.0.2:4318"}})

		began := time.Now()
		for range 3 * maxQueued {
			tracer.Continue(parent, Consumer).End("")
		}
		tracer.Close()
		if took, dropped := time.Since(began), tracer.dropped.Load(); took > lastExportTimeout || dropped != 3*maxQueued {
			t.Errorf("it took %v, and counted %d spans as dropped", took, dropped)
		}
		_ = server.Close()
		time.Sleep(time.Minute) // for the connections to end
	})
}

func TestRejectedSpansCountAsDropped(t *testing.T) {
	for answer, rejected := range map[string]int64{
		``: 0, `{"partialSuccess":{}}`: 0, `{"partialSuccess":{"rejectedSpans":"2"}}`: 2, `{"partialSuccess":{"rejectedSpans":9}}`: 3,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, answer) }))
		tracer := New(Config{Env: env.System(slog.New(slog.DiscardHandler)), Settings: Settings{Endpoint: server.URL}})
		tracer.export(t.Context(), make([]*wireSpan, 3))
		tracer.Close()
		server.Close()
		if dropped, exported := tracer.dropped.Load(), tracer.exported.Load(); dropped != rejected || exported != 3-rejected {
			t.Errorf("after %q, %d spans count as dropped and %d as exported", answer, dropped, exported)
		}
	}
}

// BenchmarkSpan makes and encodes a span like a turn's.
func BenchmarkSpan(b *testing.B) {
	tracer := offline(0)
	tracer.queue = make(chan *wireSpan, 1)
	var batch []*wireSpan
	for b.Loop() {
		span := tracer.Continue(parent, Consumer)
		span.Name("turn", "shipment", "customs_fee")
		span.Text("keelhaul.actor", "shipment/box-1")
		span.Number("keelhaul.position", 1234)
		span.Number("keelhaul.token", 5)
		span.End("")
		if batch = append(batch, <-tracer.queue); len(batch) == maxBatch {
			_, _ = json.Marshal(tracer.envelope(batch))
			batch = nil
		}
	}
}
