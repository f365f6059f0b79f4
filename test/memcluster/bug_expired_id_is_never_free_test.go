package memcluster_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A call ends in doubt, and long after the retention its id is used for a new message.
func TestBugExpiredIDIsNeverFree(t *testing.T) {
	meters := actor.Define("meter", actor.On[gasUse]("use", actor.ForgetID))
	memcluster.Run(t, []actor.Definition{meters}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`, `"retention_ms": 60000`)
		send := func(id string, within time.Duration) error {
			ctx, cancel := context.WithTimeout(t.Context(), within)
			defer cancel()
			_, err := c.Client.Send(ctx, client.Message{Type: "meter", Key: "a", Name: "use", ID: id, Body: []byte(`{"Units":1}`)})
			return err
		}
		c.Must(send("first", time.Minute))
		c.Net.Cut([]string{c.Nodes[0].IP}, []string{"10.0.1.1"})
		if err := send("nightly", time.Second); !errors.Is(err, client.ErrUnknown) {
			t.Fatalf("the story failed: %v", err)
		}
		c.Client.Forget("meter", "a", "nightly") // which does not yet say that a repeat is a new message
		c.Net.Heal()
		time.Sleep(10 * time.Minute)
		if err := send("nightly", time.Minute); !api.HasCode(err, api.CodeExpired) {
			t.Errorf("what may be a repeat got %v", err)
		}
		c.Client.Forget("meter", "a", "nightly")
		if err := send("nightly", time.Minute); err != nil {
			t.Errorf("the id that was freed got %v", err)
		}
	})
}
