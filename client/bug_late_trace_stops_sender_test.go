package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
)

// mirroring is a caller's transport that also sends each request elsewhere, afterwards, and gets no connection there.
type mirroring struct{ *http.Transport }

func (m mirroring) RoundTrip(request *http.Request) (*http.Response, error) {
	if httptrace.ContextClientTrace(request.Context()) != nil {
		time.AfterFunc(time.Second, func() {
			mirror, _ := http.NewRequestWithContext(context.WithoutCancel(request.Context()), http.MethodGet, "http://10.0.0.1:1", nil)
			_, _ = m.Transport.RoundTrip(mirror)
		})
	}
	return m.Transport.RoundTrip(request)
}

// A batch that is over must not count as one that waits for a connection, or no other would ever start.
func TestBugLateTraceStopsASender(t *testing.T) {
	transport := new(http.Transport)
	inWorld(t, client.Config{Transport: mirroring{transport}}, func(w *world) {
		transport.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) { return w.Dial(ctx, address) }
		defer transport.CloseIdleConnections()
		for _, id := range []string{"a", "b", "c", "d"} {
			ctx, cancel := context.WithTimeout(w.Context(), 15*time.Second)
			w.send(ctx, "box", id, client.InOrder).want(nil)
			cancel()
			time.Sleep(2 * time.Second)
		}
	})
}
