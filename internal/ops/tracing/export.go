package tracing

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/keelhaul/keelhaul/internal/base/env"
)

const (
	maxQueued, maxBatch = 8192, 512 // spans
	exportEvery         = time.Second
	exportTimeout       = 5 * time.Second
	// lastExportTimeout keeps a dead collector from holding up a node that stops.
	lastExportTimeout = 500 * time.Millisecond
)

// Config is what a [Tracer] needs.
type Config struct {
	Env env.Env
	Settings
	Node, Version string
}

// Tracer makes spans and exports them. A span that the collector does not take
// is dropped and counted: no turn ever waits for a trace.
type Tracer struct {
	Config
	client            http.Client
	queue             chan *wireSpan
	exported, dropped atomic.Int64
	complaint         rate.Sometimes

	closing, closed chan struct{}
	abort           context.CancelFunc
}

// New starts a tracer, or returns nil if there is no collector.
func New(c Config) *Tracer {
	if c.Endpoint == "" {
		return nil
	}
	t := &Tracer{Config: c, queue: make(chan *wireSpan, maxQueued)}
	t.closing, t.closed = make(chan struct{}), make(chan struct{})
	t.complaint.Interval = time.Minute
	t.client.Timeout = cmp.Or(c.Timeout, exportTimeout)
	t.client.Transport = &http.Transport{TLSClientConfig: c.TLS, DialContext: func(ctx context.Context, _, addr string) (net.Conn, error) { return c.Env.Net.Dial(ctx, addr) }}
	for outcome, n := range map[string]*atomic.Int64{"exported": &t.exported, "dropped": &t.dropped} {
		promauto.With(c.Env.Metrics).NewCounterFunc(prometheus.CounterOpts{
			Name: "keelhaul_tracing_spans_total", Help: "Spans that the collector took, or that were dropped.", ConstLabels: prometheus.Labels{"outcome": outcome},
		}, func() float64 { return float64(n.Load()) })
	}
	ctx, abort := context.WithCancel(context.Background())
	t.abort = abort
	go t.run(ctx)
	return t
}

// Close exports what it quickly can, and stops.
func (t *Tracer) Close() {
	if t != nil {
		defer time.AfterFunc(lastExportTimeout, t.abort).Stop()
		close(t.closing)
		<-t.closed
	}
}

func (t *Tracer) run(ctx context.Context) {
	defer close(t.closed)
	defer t.client.CloseIdleConnections()
	tick := time.NewTicker(exportEvery)
	defer tick.Stop()
	var batch []*wireSpan
	for {
		select {
		case s := <-t.queue:
			if batch = append(batch, s); len(batch) < maxBatch {
				continue
			}
		case <-tick.C:
		case <-t.closing:
			for len(t.queue) > 0 {
				batch = append(batch, <-t.queue)
			}
			t.export(ctx, batch)
			return
		}
		t.export(ctx, batch)
		batch = nil
	}
}

func (t *Tracer) export(ctx context.Context, spans []*wireSpan) {
	if len(spans) == 0 {
		return
	}
	taken, err := t.post(ctx, spans)
	t.exported.Add(taken)
	t.dropped.Add(int64(len(spans)) - taken)
	if err != nil {
		t.complaint.Do(func() {
			t.Env.Log.Warn("dropping spans that the collector did not take; check --otlp-url or $OTEL_*", "err", err)
		})
	}
}

// post returns how many of the spans the collector took, and why it did not take the rest.
func (t *Tracer) post(ctx context.Context, spans []*wireSpan) (taken int64, err error) {
	body, err := json.Marshal(t.envelope(spans))
	if err != nil {
		return 0, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, t.Endpoint, bytes.NewReader(body))
	if err != nil {
		return 0, err
	}
	for name, value := range t.Headers {
		req.Header.Set(name, value)
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := t.client.Do(req)
	if err != nil {
		return 0, err
	}
	defer resp.Body.Close()
	body, _ = io.ReadAll(io.LimitReader(resp.Body, 1<<16)) // the status decides, unless this says more
	if resp.StatusCode/100 != 2 {
		return 0, fmt.Errorf("it answered %s", resp.Status)
	}
	var answer struct {
		PartialSuccess struct {
			RejectedSpans json.Number // OTLP writes a 64-bit number as a string, and takes either
			ErrorMessage  string
		}
	}
	_ = json.Unmarshal(body, &answer) // an empty answer is a full success
	if rejected, _ := answer.PartialSuccess.RejectedSpans.Int64(); rejected > 0 {
		return max(int64(len(spans))-rejected, 0), fmt.Errorf("it rejected %d: %q", rejected, answer.PartialSuccess.ErrorMessage)
	}
	return int64(len(spans)), nil
}
