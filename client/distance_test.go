package client_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memnet"
	"github.com/keelhaul/keelhaul/test/must"
	"github.com/keelhaul/keelhaul/test/standin"
)

// trickle sends a hundred messages a second, over all shards, and waits for them.
func (w *world) trickle(name string, d time.Duration) (all []*sent) {
	for i := range int(d / (10 * time.Millisecond)) {
		all = append(all, w.send(w.Context(), keyOn(i%standin.Shards, i), name, client.InOrder))
		time.Sleep(10 * time.Millisecond)
	}
	for _, s := range all {
		s.want(nil)
	}
	return all
}

func (w *world) slowTo(roundTrip time.Duration) {
	w.Net.SetConditions(memnet.Conditions{Delay: roundTrip / 2})
}

func sayBusy(_ int, rw http.ResponseWriter, _ *http.Request) bool {
	rw.Header().Set(api.HeaderQueue, "500")
	return false
}

func TestCongestionMakesFewerRequestsOnFewerConnections(t *testing.T) {
	t.Run("later", func(t *testing.T) { congest(t, (*world).warm) })
	t.Run("before most nodes have answered", func(t *testing.T) {
		congest(t, func(w *world) { w.send(w.Context(), "box", "first", client.InOrder).want(nil) })
	})
}

func congest(t *testing.T, begin func(*world)) {
	inWorld(t, client.Config{}, func(w *world) {
		begin(w)
		w.slowTo(500 * time.Millisecond)
		w.Play(standin.Script{Request: sayBusy})
		w.trickle("a", 5*time.Second)
		time.Sleep(40 * time.Second) // for the connections to expire
		w.send(w.Context(), "box", "a", client.InOrder).want(nil)

		requests, connections := 0, map[string]bool{}
		w.Play(standin.Script{Request: func(node int, rw http.ResponseWriter, r *http.Request) bool {
			requests++
			connections[strconv.Itoa(node)+r.RemoteAddr] = true
			return sayBusy(node, rw, r)
		}})
		all := w.trickle("b", 10*time.Second)
		if requests > len(all)/8 || len(connections) > 4*standin.Nodes {
			w.Errorf("%d messages took %d requests on %d connections", len(all), requests, len(connections))
		}

		w.slowTo(0)
		w.Play(standin.Script{})
		w.trickle("c", 2*time.Second)
		for _, s := range w.trickle("d", time.Second) {
			s.within(prompt)
		}
	})
}

func TestDistanceIsNotCongestion(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		const roundTrip = 500 * time.Millisecond
		w.slowTo(roundTrip)
		w.trickle("a", 10*time.Second)
		for _, s := range w.trickle("b", 5*time.Second)[100:] {
			s.within(roundTrip + roundTrip/2)
		}
	})
}

func TestOneNearNodeDoesNotMakeTheOthersCongested(t *testing.T) {
	const roundTrip = 800 * time.Millisecond
	behindSlowNodes(t, func(w *world, slow *slowNodes) {
		slow.mu.Lock()
		slow.away = map[string]time.Duration{standin.IP(1): roundTrip, standin.IP(2): roundTrip}
		slow.mu.Unlock()
		time.Sleep(11 * time.Minute) // for the client to forget how near they were
		w.trickle("a", 10*time.Second)
		for _, s := range w.trickle("b", 5*time.Second)[100:] {
			s.within(roundTrip + roundTrip/10)
		}
	})
}

func TestAnswerThatCongestionMakesLateIsStillAwaited(t *testing.T) {
	inWorld(t, client.Config{}, func(w *world) {
		w.warm()
		w.Net.Freeze(standin.IP(0))
		late := w.send(w.Context(), keyOn(0, 0), "a", client.InOrder)
		w.slowTo(600 * time.Millisecond)
		w.Play(standin.Script{Request: sayBusy})
		for i := range 60 {
			w.send(w.Context(), keyOn(1+i%2, i), "a", client.InOrder)
			time.Sleep(time.Millisecond)
		}
		time.Sleep(1500 * time.Millisecond)
		w.Net.Thaw(standin.IP(0))
		if late.want(nil).ack.Duplicate || late.took > 2*time.Second {
			w.Errorf("it was answered after %v, with %+v", late.took, late.ack)
		}
	})
}

// A proxy that takes connections and passes nothing on cuts off every attempt, as a narrow link does.
// That must not make attempts so long that a large message still waits for one long after the heal.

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

// Requests share the client's uplink, so on a narrow one each takes far longer than it would alone.
// The messages must still get through, and not be cut off shortly before their end for ever.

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
