package client_test

// Requests share the client's uplink, so on a narrow one each takes far longer than it would alone.
// The messages must still get through, and not be cut off shortly before their end for ever.

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/standin"
)

// uplink is one wire, which all connections share evenly.
type uplink struct {
	wire chan struct{}
	sent atomic.Int64
}

const uplinkBytesPerSecond = 5_000_000 / 8

type onUplink struct {
	net.Conn
	*uplink
}

func (u onUplink) Write(b []byte) (written int, err error) {
	for len(b) > 0 && err == nil {
		n := min(len(b), 16<<10)
		u.wire <- struct{}{}
		time.Sleep(time.Duration(n) * time.Second / uplinkBytesPerSecond)
		<-u.wire
		n, err = u.Conn.Write(b[:n])
		u.sent.Add(int64(n))
		written, b = written+n, b[n:]
	}
	return written, err
}

func TestBugSlowUplinkSendsForEver(t *testing.T) {
	const messages, size = 300, 100 << 10 // 50 s of the link
	synctest.Test(t, func(t *testing.T) {
		nodes, link := standin.Start(t, types...), &uplink{wire: make(chan struct{}, 1)}
		c, err := client.New(client.Config{URLs: nodes.URLs, Dial: func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := nodes.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return onUplink{conn, link}, nil
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		for i := range 50 { // it learns the routes
			if _, err := c.Send(t.Context(), payment(fmt.Sprint("warm-", i), "a", client.InOrder)); err != nil {
				t.Fatal(err)
			}
			time.Sleep(20 * time.Millisecond)
		}

		var acked atomic.Int64
		body := fmt.Appendf(nil, `{"code": "scanned", "note": %q}`, strings.Repeat("n", size))
		for i := range messages {
			m := client.Message{Type: "shipment", Key: fmt.Sprint("box-", i), Name: "carrier_event", Body: body}
			if err := c.Go(t.Context(), m, func(_ client.Ack, err error) {
				if err == nil {
					acked.Add(1)
				}
			}); err != nil {
				t.Fatal(err)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		if c.Flush(ctx) != nil {
			t.Errorf("after 5 minutes on a link of 5 Mbit/s, %d of %d messages are acknowledged; they are %d MiB, and the client has sent %d MiB",
				acked.Load(), messages, messages*size>>20, link.sent.Load()>>20)
		}
	})
}
