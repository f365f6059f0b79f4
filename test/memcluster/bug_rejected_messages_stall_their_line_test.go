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
)

// What was sent behind a rejected message waits out its time at the host. That may happen once, and not for each.
func TestBugRejectedMessagesStallTheirLine(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		errs := make([]error, 200)
		for i := range errs {
			m := client.Message{Type: "shipment", Key: "box", Name: "payment", Body: []byte(`{"cents":1}`)}
			if i%5 == 4 {
				m.Body = []byte(`{"cent":1}`)
			}
			c.Must(c.Client.Go(ctx, m, func(_ client.Ack, err error) { errs[i] = err }))
		}
		c.Must(c.Client.Flush(ctx))
		for i, err := range errs {
			if bad := i%5 == 4; bad && !api.HasCode(err, api.CodeInvalid) || !bad && err != nil {
				t.Fatalf("message %d got %v", i, err)
			}
		}
	})
}
