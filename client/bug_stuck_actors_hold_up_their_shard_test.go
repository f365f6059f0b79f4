package client_test

// A 503 that concerns one actor, such as "its state is newer than this host's program", may open
// the breaker of its whole shard. A message to a healthy actor there must not then wait behind
// all the stuck ones: docs/stored-values.md promises that other actors carry on.

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Two releases of one program. The second has one more field.
type (
	crateV1 struct{ Scans int }
	crateV2 struct {
		Scans int
		Port  string `json:",omitzero"`
	}
	scanV1 struct{}
	scanV2 struct{}
)

func (scanV1) Apply(t *actor.Turn[crateV1]) error { t.State.Scans++; return nil }
func (scanV2) Apply(t *actor.Turn[crateV2]) error { t.State.Scans++; t.State.Port = "RTM"; return nil }

func TestBugStuckActorsHoldUpTheirShard(t *testing.T) {
	const upgraded = 500 // actors that the new release has written, in the one shard
	memcluster.Run(t, []actor.Definition{actor.Define("crate", actor.On[scanV1]("scan"))}, func(t *testing.T, c *memcluster.Cluster) {
		scan := func(key, id string) client.Message {
			return client.Message{Type: "crate", Key: key, Name: "scan", ID: id, Body: []byte(`{}`)}
		}
		c.Found(3, `"shards": 1`)
		stuckCrates{Cluster: c}.deploy(actor.Define("crate", actor.On[scanV2]("scan")))
		for i := range upgraded {
			c.Must(c.Client.Go(t.Context(), scan(fmt.Sprint("new-", i), "1"), nil))
		}
		c.Must(c.Client.Flush(t.Context()))

		// The shard comes to be hosted by the old release, as in a rolling upgrade or a rollback.
		old, err := actor.Registry(actor.Define("crate", actor.On[scanV1]("scan")))
		c.Must(err)
		for _, n := range c.Nodes {
			c.Must(n.Stop())
			n.Config.Types = old
			n.Start()
			time.Sleep(10 * time.Second)
		}
		_, err = c.Client.Send(t.Context(), scan("bystander", "before"))
		c.Must(err)

		// One message for each of those actors. They "get 503 and retry".
		for i := range upgraded {
			c.Must(c.Client.Go(t.Context(), scan(fmt.Sprint("new-", i), "2"), nil))
		}
		time.Sleep(10 * time.Second)

		for i := range 3 {
			began := time.Now()
			request, _ := http.NewRequest(http.MethodPost, c.Nodes[0].URL+"/v1/actors/crate/bystander/scan", strings.NewReader(`{}`))
			request.Header.Set("Idempotency-Key", fmt.Sprint("plain-", i))
			response, err := c.HTTP.Do(request)
			c.Must(err)
			if response.Body.Close(); response.StatusCode != http.StatusOK {
				t.Fatalf("the rig is broken: %s", response.Status)
			}
			plain := time.Since(began)

			began = time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
			_, err = c.Client.Send(ctx, scan("bystander", fmt.Sprint("client-", i)))
			if cancel(); err != nil || time.Since(began) > 15*time.Second {
				t.Errorf("a healthy actor answered plain HTTP in %v, and the Go client in %v (error: %v)", plain.Round(time.Millisecond), time.Since(began).Round(time.Millisecond), err)
			}
			time.Sleep(2 * time.Second)
		}
	})
}
