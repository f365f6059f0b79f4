package client_test

import (
	"context"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// strainedHost has time for all that it is offered. But it is slow in a way that it does not report,
// as when its turns wait for the store, and it refuses a share of the batches.
type strainedHost struct {
	http.Transport

	mu       sync.Mutex
	rand     *rand.Rand
	takes    time.Duration // for half of the batches. A quarter take no time, and the rest are between.
	refuses  float64
	requests int
}

func (h *strainedHost) RoundTrip(r *http.Request) (*http.Response, error) {
	h.mu.Lock()
	takes, refused := time.Duration(float64(h.takes)*min(max(4*h.rand.Float64()-1, 0), 1)), h.rand.Float64() < h.refuses
	h.requests++
	h.mu.Unlock()
	if r.Method != http.MethodPost {
		return h.Transport.RoundTrip(r)
	}
	time.Sleep(takes)
	if !refused {
		return h.Transport.RoundTrip(r)
	}
	body, _ := api.Encode(scripted(api.CodeOverloaded))
	return &http.Response{
		StatusCode: http.StatusTooManyRequests,
		Header:     http.Header{api.HeaderRetry: {strconv.Itoa(int(1000 * h.refuses))}},
		Body:       io.NopCloser(strings.NewReader(string(body))),
	}, nil
}

// Ten actors get half of the load, at 100 messages a second each. They would fall far behind
// if refusals left them only a few messages for a round trip.
func TestBusyActorsKeepUpWithAStrainedHost(t *testing.T) {
	const busy, ticks, tick, takes = 10, 2000, 10 * time.Millisecond, 200 * time.Millisecond
	host := &strainedHost{rand: rand.New(rand.NewPCG(1, 1))}
	inWorld(t, client.Config{Transport: host}, func(w *world) {
		host.MaxIdleConnsPerHost = 256
		host.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return w.Dial(ctx, address) }
		defer host.CloseIdleConnections()
		w.warm()
		host.mu.Lock()
		host.takes, host.refuses = takes, 0.02
		host.mu.Unlock()
		var all []*sent
		for i := range ticks {
			for actor := range busy {
				all = append(all, w.send(w.Context(), keyOn(0, actor), strconv.Itoa(i), client.InOrder))
				all = append(all, w.send(w.Context(), keyOn(0, 1000+i*busy+actor), "a", client.InOrder))
				time.Sleep(tick / busy)
			}
		}
		var waits []time.Duration
		for _, s := range all {
			waits = append(waits, s.want(nil).took)
		}
		slices.Sort(waits)
		if p99 := waits[len(waits)*99/100]; p99 > 5*takes {
			w.Errorf("the p99 was %v", p99)
		}
		if host.requests > len(all)/10 {
			w.Errorf("%d messages took %d requests", len(all), host.requests)
		}
		for actor := range busy {
			w.wantTurns(keyOn(0, actor), numbered(ticks)...)
		}
	})
}
