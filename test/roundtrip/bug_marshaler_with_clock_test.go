package roundtrip_test

// A marshaler may add a figure for readers from the clock. That it writes another figure
// later is no loss, and the actor goes on answering.

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type berth struct{ Arrived time.Time }

func init() { actor.ByFields[berth]() }

func (b berth) MarshalJSON() ([]byte, error) {
	type plain berth
	return json.Marshal(struct {
		plain
		HoursInPort int
	}{plain(b), int(time.Since(b.Arrived).Hours())})
}

func (b *berth) UnmarshalJSON(data []byte) error {
	type plain berth
	return json.Unmarshal(data, (*plain)(b))
}

type arrive struct{}

func (arrive) Apply(t *actor.Turn[berth]) error { t.State.Arrived = t.Now(); return nil }

func TestBugMarshalerWithClock(t *testing.T) {
	berths := actor.Define("berth", actor.On[arrive]("arrive"))
	if _, err := actor.Registry(berths); err != nil {
		t.Fatalf("the type is refused at start-up: %v", err)
	}
	memcluster.Run(t, []actor.Definition{berths}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		if err := client.Send(t.Context(), c.Client, "1", "b", arrive{}); err != nil {
			t.Fatalf("the turn is not acknowledged: %v", err)
		}
		time.Sleep(61 * time.Minute)
		if status, body := c.Nodes[0].Get("/v1/actors/berth/b"); status != 200 {
			t.Errorf("an hour after it was acknowledged, a read of the state gets %s", body)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := client.Send(ctx, c.Client, "2", "b", arrive{}); err != nil {
			t.Errorf("and a send gets %v", err)
		}
	})
}
