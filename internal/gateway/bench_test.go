package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/gateway"
)

// prompt acknowledges every send at once.
type prompt struct {
	gateway.Actors
	see func(*api.Send)
}

func (p prompt) Send(sends []*api.Send, _ time.Time, done func(int, api.Result)) {
	for i, s := range sends {
		if s != nil {
			p.see(s)
			done(i, api.Result{Ack: ack})
		}
	}
}

const fee = `{"account":"acme-1234","cents":900,"note":"duty assessed at Rotterdam, entry 27NL0012345678, inspection waived"}`

// sink is a response that costs nothing, so that the figures are the gateway's.
type sink struct {
	header http.Header
	status int
}

func (s *sink) Header() http.Header              { return s.header }
func (s *sink) Write(p []byte) (int, error)      { return len(p), nil }
func (s *sink) WriteHeader(status int)           { s.status = status }
func (s *sink) SetReadDeadline(time.Time) error  { return nil }
func (s *sink) SetWriteDeadline(time.Time) error { return nil }

func benchmark(b *testing.B, path, body string) {
	c := config(b, new(fake))
	c.Actors = prompt{see: func(*api.Send) {}}
	h, reader, w := gateway.New(c), strings.NewReader(body), &sink{header: http.Header{}}
	r := httptest.NewRequest("POST", path, reader)
	r.Header.Set(api.HeaderID, "customs/2027/88000001")
	b.ReportAllocs()
	for b.Loop() {
		reader.Seek(0, io.SeekStart)
		if h.ServeHTTP(w, r); w.status != 200 {
			b.Fatal(w.status)
		}
	}
}

func BenchmarkSend(b *testing.B) { benchmark(b, "/v1/actors/shipment/MSKU1000001/customs_fee", fee) }

func BenchmarkBatchOf100(b *testing.B) {
	var entries []string
	for i := range 100 {
		entries = append(entries, fmt.Sprintf(`{"type":"shipment","key":"MSKU%07d","message":"customs_fee","id":"customs/2027/%08d","body":%s}`, i, i, fee))
	}
	benchmark(b, "/v1/batch", batchOf(entries...))
}
