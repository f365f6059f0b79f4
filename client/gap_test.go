package client_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
)

// lateRefusal has some batches wait in a node's queue, and then refuses them.
type lateRefusal struct {
	http.Transport
	left atomic.Int32
}

const refusedAfter = 250 * time.Millisecond

func (t *lateRefusal) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method != http.MethodPost || t.left.Add(-1) < 0 {
		return t.Transport.RoundTrip(r)
	}
	time.Sleep(refusedAfter)
	body, _ := api.Encode(scripted(api.CodeOverloaded))
	header := http.Header{api.HeaderRetry: {"10"}, api.HeaderQueue: {fmt.Sprint(refusedAfter.Milliseconds())}}
	return &http.Response{StatusCode: http.StatusTooManyRequests, Header: header, Body: io.NopCloser(strings.NewReader(string(body)))}, nil
}

// Later batches wait at the host for what was refused, and fill the window that its retry needs.
func TestRefusedMessagesPassTheSuccessorsThatWaitForThem(t *testing.T) {
	// The answer to a batch that waits for nothing may happen to widen the window just after the refusal.
	t.Run("some batches wait", func(t *testing.T) { refuseAmong(t, 50) })
	// Each tick has a message for each actor, so no such answer comes.
	t.Run("all batches wait", func(t *testing.T) { refuseAmong(t, 20) })
}

func refuseAmong(t *testing.T, actors int) {
	transport := new(lateRefusal)
	inWorld(t, client.Config{Transport: transport}, func(w *world) {
		transport.MaxIdleConnsPerHost = 256
		transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return w.Dial(ctx, address) }
		defer transport.CloseIdleConnections()
		w.warm()
		var all []*sent
		for tick := range 400 {
			if tick == 100 {
				transport.left.Store(3)
			}
			for i := range 20 {
				all = append(all, w.send(w.Context(), keyOn(0, (tick*20+i)%actors), fmt.Sprint(tick), client.InOrderNew))
			}
			time.Sleep(2 * time.Millisecond)
		}
		var longest time.Duration
		for i, s := range all {
			if longest = max(longest, s.want(nil).took); int(s.ack.Position) != i/actors+1 {
				w.Fatalf("message %d took position %d", i, s.ack.Position)
			}
		}
		if w.Log(longest); longest > 2*refusedAfter {
			w.Errorf("a refusal after %v cost a message %v", refusedAfter, longest)
		}
	})
}
