package memcluster_test

import (
	"context"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// A stream that is faster than one message a round trip must not be slowed to that by a bad one now and then.
func TestBugRareRejectionsStarveAFarLine(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1)
		c.Net.SetConditions(memnet.Conditions{Delay: 25 * time.Millisecond})
		errs := make([]error, 4000)
		bad := func(i int) bool { return i%400 == 100 }
		for i := range errs {
			m := client.Message{Type: "shipment", Key: "box", Name: "payment", Body: []byte(`{"cents":1}`)}
			if bad(i) {
				m.Body = []byte(`{"cent":1}`)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			c.Must(c.Client.Go(ctx, m, func(_ client.Ack, err error) { errs[i] = err; cancel() }))
			time.Sleep(10 * time.Millisecond)
		}
		c.Must(c.Client.Flush(t.Context()))
		for i, err := range errs {
			if bad(i) && !api.HasCode(err, api.CodeInvalid) || !bad(i) && err != nil {
				t.Fatalf("message %d got %v", i, err)
			}
		}
	})
}
