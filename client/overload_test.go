package client_test

import (
	"context"
	"fmt"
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
	takes    time.Duration // at most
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

// Ten actors get half of the load, at 100 messages a second each. Each would fall behind without end
// if refusals left it only a few messages for a round trip.
func TestBusyActorsKeepUpWithAHostThatRefusesSome(t *testing.T) {
	const busy, ticks, tick = 10, 2000, 10 * time.Millisecond
	for _, c := range []struct {
		takes   time.Duration
		refuses float64
		longest time.Duration
	}{
		{20 * time.Millisecond, 0.02, time.Second},
		{200 * time.Millisecond, 0.02, 2 * time.Second},
		{200 * time.Millisecond, 0.1, 4 * time.Second},
		{400 * time.Millisecond, 0.02, 4 * time.Second},
		{400 * time.Millisecond, 0.1, 4 * time.Second},
		{400 * time.Millisecond, 0.3, 4 * time.Second},
	} {
		t.Run(fmt.Sprint(c.takes, " ", c.refuses), func(t *testing.T) {
			host := &strainedHost{rand: rand.New(rand.NewPCG(1, 1))}
			inWorld(t, client.Config{Transport: host}, func(w *world) {
				host.MaxIdleConnsPerHost = 256
				host.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return w.Dial(ctx, address) }
				defer host.CloseIdleConnections()
				w.warm()
				host.mu.Lock()
				host.takes, host.refuses = c.takes, c.refuses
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
				longest := waits[len(waits)-1]
				w.Logf("p50 %v, p99 %v, longest %v, %d requests", waits[len(waits)/2], waits[len(waits)*99/100], longest, host.requests)
				if longest > c.longest {
					w.Errorf("a message waited for %v", longest)
				}
				for actor := range busy {
					w.wantTurns(keyOn(0, actor), numbered(ticks)...)
				}
			})
		})
	}
}
