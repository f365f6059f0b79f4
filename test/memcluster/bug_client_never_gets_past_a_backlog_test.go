package memcluster_test

import (
	"context"
	"strconv"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type (
	clerk      struct{}
	clerkOrder struct{}
	clerkTask  struct{ For actor.Key[clerk] }
)

func (clerkOrder) Apply(t *actor.Turn[clerk]) error {
	actor.Send(t, actor.Key[clerk]("busy"), clerkTask{t.Key()})
	return nil
}

// A task takes a while, and then has its sender order another.
func (m clerkTask) Apply(t *actor.Turn[clerk]) error {
	time.Sleep(100 * time.Millisecond)
	if m.For != "" {
		actor.Send(t, m.For, clerkOrder{})
	}
	return nil
}

// Thirty senders keep 3 s of work in an actor's mailbox, which is more than one of a client's attempts has time for.
func TestBugClientNeverGetsPastABacklog(t *testing.T) {
	clerks := actor.Define("clerk", actor.On[clerkTask]("task"), actor.On[clerkOrder]("order"))
	memcluster.Run(t, []actor.Definition{clerks}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		for i := range 30 {
			c.Must(client.Send(t.Context(), c.Client, "first", actor.Key[clerk](strconv.Itoa(i)), clerkOrder{}))
		}
		time.Sleep(10 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		if err := client.Send(ctx, c.Client, "urgent", actor.Key[clerk]("busy"), clerkTask{}); err != nil {
			t.Error(err)
		}
	})
}
