package memcluster_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"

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
