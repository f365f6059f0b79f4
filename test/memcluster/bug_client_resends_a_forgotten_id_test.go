package memcluster_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type (
	gasMeter struct{ Units int }
	gasUse   struct{ Units int }
	gasKept  gasUse
)

func (m gasUse) Apply(t *actor.Turn[gasMeter]) error  { t.State.Units += m.Units; return nil }
func (m gasKept) Apply(t *actor.Turn[gasMeter]) error { return gasUse(m).Apply(t) }

// A client is cut off for longer than the retention, with a message in doubt that is applied by another way.
func TestBugClientResendsAForgottenID(t *testing.T) {
	meters := actor.Define("meter", actor.On[gasUse]("use", actor.ForgetID), actor.On[gasKept]("kept"))
	memcluster.Run(t, []actor.Definition{meters}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`, `"retention_ms": 60000`)
		other, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Dial: c.Net.Host("10.0.1.2").Dial})
		c.Must(err)
		defer other.Close()
		for _, message := range []string{"use", "kept"} {
			send := func(by *client.Client, id string, within time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), within)
				defer cancel()
				_, err := by.Send(ctx, client.Message{Type: "meter", Key: message, Name: message, ID: id, Body: []byte(`{"Units":1}`)})
				return err
			}
			c.Must(send(c.Client, "first", time.Minute))
			c.Net.Cut([]string{c.Nodes[0].IP}, []string{"10.0.1.1"})
			if err := send(c.Client, "doubted", time.Second); !errors.Is(err, client.ErrUnknown) {
				t.Fatalf("the story failed: %v", err)
			}
			c.Must(send(other, "doubted", time.Minute))
			time.Sleep(10 * time.Minute)
			c.Net.Heal()
			c.Must(send(c.Client, "last", time.Minute))
			got, err := c.Client.Read(t.Context(), "meter", message)
			if c.Must(err); string(got.State) != `{"Units":3}` {
				t.Errorf("after three of %q the meter is at %s", message, got.State)
			}
		}
	})
}
