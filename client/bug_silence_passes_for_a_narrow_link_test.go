package client_test

// A proxy that takes connections and passes nothing on cuts off every attempt, as a narrow link does.
// That must not make attempts so long that a large message still waits for one long after the heal.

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
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/standin"
)

// swallowing loses what is written during an outage, and all that follows it.
type swallowing struct {
	net.Conn
	outage *atomic.Bool
	lost   bool
}

func (s *swallowing) Write(b []byte) (int, error) {
	if s.lost = s.lost || s.outage.Load(); s.lost {
		return len(b), nil
	}
	return s.Conn.Write(b)
}

func TestBugSilencePassesForANarrowLink(t *testing.T) {
	for lasts := 20 * time.Second; lasts < 6*time.Minute; lasts *= 2 {
		synctest.Test(t, func(t *testing.T) {
			var outage atomic.Bool
			nodes := standin.Start(t, types...)
			c, err := client.New(client.Config{URLs: nodes.URLs[:1], Dial: func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := nodes.Dial(ctx, address)
				if err != nil {
					return nil, err
				}
				return &swallowing{Conn: conn, outage: &outage}, nil
			}})
			must.Do(t, err)
			defer c.Close()
			_, err = c.Send(t.Context(), payment("box", "before", client.InOrder))
			must.Do(t, err)

			outage.Store(true)
			healed := time.Now().Add(lasts)
			time.AfterFunc(lasts, func() { outage.Store(false) })
			body := fmt.Appendf(nil, `{"code": "scanned", "note": %q}`, strings.Repeat("n", 256<<10))
			_, err = c.Send(t.Context(), client.Message{Type: "shipment", Key: "box", Name: "carrier_event", Body: body})
			if late := time.Since(healed); err != nil || late > 15*time.Second {
				t.Errorf("after an outage of %v, the message waited for %v more (error: %v)", lasts, late.Round(time.Second), err)
			}
		})
	}
}
