package memcluster_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// One line's wait behind a rejected message holds up its whole batch. That must not make the other lines send ahead, and wait in their turn.
func TestBugRejectionsOfManyActorsStallAGoClient(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1)
		c.Net.SetConditions(memnet.Conditions{Delay: 2 * time.Millisecond})
		random := rand.New(rand.NewPCG(1, 1))
		var late atomic.Int64
		for i := range 20_000 {
			m := client.Message{Type: "shipment", Key: fmt.Sprint(random.IntN(50)), Name: "payment", Body: []byte(`{"cents":1}`)}
			sound := random.IntN(5) > 0
			if !sound {
				m.Body = []byte(`{"cent":1}`)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
			began := time.Now()
			c.Must(c.Client.Go(ctx, m, func(_ client.Ack, err error) {
				if cancel(); sound && (err != nil || i >= 15_000 && time.Since(began) > time.Second) {
					late.Add(1)
				}
			}))
			time.Sleep(time.Millisecond)
		}
		c.Must(c.Client.Flush(t.Context()))
		if late.Load() > 0 {
			t.Errorf("%d sound messages failed, or were still slow after 15 s", late.Load())
		}
	})
}
