package memcluster_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// deafConn drops the first answers that say what has become of a send.
type deafConn struct {
	net.Conn
	toLose *atomic.Int32
}

func (c deafConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	answers := bytes.Contains(p[:n], []byte(`"duplicate"`)) || bytes.Contains(p[:n], []byte("Content-Type: "+api.FrameType))
	if answers && c.toLose.Add(-1) >= 0 {
		c.Close()
		return 0, net.ErrClosed
	}
	return n, err
}

func TestDuplicateCountsOtherCallsAndNotRetries(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		var toLose atomic.Int32
		deaf, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Dial: func(ctx context.Context, addr string) (net.Conn, error) {
			conn, err := c.Net.Host("10.0.1.2").Dial(ctx, addr)
			return deafConn{conn, &toLose}, err
		}})
		c.Must(err)
		defer deaf.Close()
		// Each round has ten new events, and those of the rounds before.
		for round, sender := range []*client.Client{deaf, deaf, c.Client, deaf} {
			toLose.Store(3)
			var all sync.WaitGroup
			for i := range 10 * (round + 1) {
				all.Go(func() {
					ack, err := sender.Send(t.Context(), client.Message{Type: "shipment", Key: fmt.Sprint(i), Name: "payment", ID: "id", Body: []byte(`{"cents": 1}`)})
					if err != nil || ack.Position != 1 || ack.Duplicate != (i < 10*round) {
						t.Errorf("round %d, event %d: %+v, %v", round, i, ack, err)
					}
				})
			}
			if all.Wait(); sender == deaf && toLose.Load() >= 0 {
				t.Fatal("too few answers were lost")
			}
		}
	})
}

// One sender pipelines "loaded", a fee and "delivered", each after the one before. The fee is a
// redelivery of one that was applied earlier. "delivered" names the fee's id, which the actor
// knows already, and yet must not overtake "loaded" if that is delayed.
// The fee and "delivered" are in one batch here, so the node has all that it needs to keep the order.
func TestBugAfterRepeatedID(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		batch := func(via int, sends ...string) {
			response, err := c.HTTP.Post(c.Nodes[via].URL+"/v1/batch", "application/json", strings.NewReader(`{"sends": [`+strings.Join(sends, ",")+`]}`))
			if err != nil || response.StatusCode != http.StatusOK {
				t.Errorf("batch: %v %v", response, err)
				return
			}
			response.Body.Close()
		}
		const to = `{"type": "shipment", "key": "box", `
		const fee = to + `"message": "customs_fee", "id": "fee", "body": {"account": "acme", "cents": 900}`
		batch(0, fee+`}`)

		answered := make(chan struct{})
		go func() {
			defer close(answered)
			batch(1, fee+`, "after": "z"}`, to+`"message": "carrier_event", "id": "b", "after": "fee", "body": {"code": "delivered"}}`)
		}()
		time.Sleep(100 * time.Millisecond) // the first of the three is on a slower way
		batch(0, to+`"message": "carrier_event", "id": "z", "body": {"code": "loaded"}}`)
		<-answered

		var history struct{ Turns []struct{ ID string } }
		_, body := c.Nodes[0].Get("/v1/actors/shipment/box/history")
		c.Must(json.Unmarshal([]byte(body), &history))
		var order []string
		for _, turn := range history.Turns {
			order = append(order, turn.ID)
		}
		if got := strings.Join(order, " "); got != "fee z b" {
			_, state := c.Nodes[0].Get("/v1/actors/shipment/box")
			t.Errorf("sent as z, fee (a repeat), b; applied as %q, which leaves %s", got, state)
		}
	})
}
