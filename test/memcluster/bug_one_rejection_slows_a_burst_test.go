package memcluster_test

import (
	"sync"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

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
