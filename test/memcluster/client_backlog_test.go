package memcluster_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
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

// Round trips grow while every batch has sends that name a predecessor. A line's stop-and-wait must be timed by what
// they take now.
func TestBugOneRejectionSlowsABurst(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 1`)
		pay := func(key, body string) client.Message {
			return client.Message{Type: "shipment", Key: key, Name: "payment", Body: []byte(body)}
		}
		c.Net.SetConditions(memnet.Conditions{Delay: 2 * time.Millisecond})
		var busy, burst sync.WaitGroup
		stop := make(chan struct{})
		defer busy.Wait()
		defer close(stop)
		busy.Go(func() {
			for {
				select {
				case <-stop:
					return
				case <-time.After(time.Millisecond):
					_ = c.Client.Go(t.Context(), pay("busy", `{"cents":1}`), nil)
				}
			}
		})
		time.Sleep(time.Second)
		c.Net.SetConditions(memnet.Conditions{Delay: 50 * time.Millisecond})
		time.Sleep(time.Second)

		if _, err := c.Client.Send(t.Context(), pay("box", `{"cent":1}`)); err == nil {
			t.Fatal("the story failed: it was not rejected")
		}
		began := time.Now()
		for range 200 {
			burst.Add(1)
			c.Must(c.Client.Go(t.Context(), pay("box", `{"cents":1}`), func(client.Ack, error) { burst.Done() }))
		}
		if burst.Wait(); time.Since(began) > 5*time.Second {
			t.Errorf("after one rejection, 200 messages took %v", time.Since(began))
		}
	})
}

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
