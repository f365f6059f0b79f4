package memcluster_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// A caller repeats its message as soon as it gets ErrUnknown, and the repeat waits out a cut that outlasts the retention.
func TestBugWaitingRepeatOutlivesItsID(t *testing.T) {
	meters := actor.Define("meter", actor.On[gasUse]("use", actor.ForgetID))
	memcluster.Run(t, []actor.Definition{meters}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`, `"retention_ms": 60000`)
		other, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Dial: c.Net.Host("10.0.1.2").Dial})
		c.Must(err)
		defer other.Close()
		for _, ordering := range []client.Ordering{client.InOrder, client.AnyOrder} {
			key := fmt.Sprint(ordering)
			send := func(by *client.Client, id string, within time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), within)
				defer cancel()
				_, err := by.Send(ctx, client.Message{Type: "meter", Key: key, Name: "use", ID: id, Body: []byte(`{"Units":1}`), Ordering: ordering})
				return err
			}
			c.Must(send(c.Client, "first", time.Minute))
			c.Net.Cut([]string{c.Nodes[0].IP}, []string{"10.0.1.1"})
			if err := send(c.Client, "doubted", time.Second); !errors.Is(err, client.ErrUnknown) {
				t.Fatalf("the story failed: %v", err)
			}
			c.Must(send(other, "doubted", time.Minute))
			time.AfterFunc(10*time.Minute, c.Net.Heal)
			for i := range 3 { // the later ones are those of a loop that takes no notice of the code
				if err := send(c.Client, "doubted", time.Hour); !errors.Is(err, client.ErrUnknown) || !api.HasCode(err, api.CodeExpired) {
					t.Errorf("with ordering %d, repeat %d got %v", ordering, i, err)
				}
			}
			c.Must(send(c.Client, "last", time.Minute))
			got, err := c.Client.Read(t.Context(), "meter", key)
			if c.Must(err); string(got.State) != `{"Units":3}` {
				t.Errorf("with ordering %d, three messages left the meter at %s", ordering, got.State)
			}
		}
	})
}
