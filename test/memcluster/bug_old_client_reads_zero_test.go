package memcluster_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

func fedBills[V any](name string) actor.Definition {
	return actor.Define(name, actor.OnQuestion[setBill[V]]("set"), actor.Holds(billLines[V]()), actor.Feed[bill[V]]())
}

// Every value here is shown as {}, so only its host's outline can tell a reader anything.
func TestHostsGiveTheirOutlinesWithTheirValues(t *testing.T) {
	type (
		same struct {
			Left int `json:",omitzero"`
		}
		added struct {
			Left, Spent int `json:",omitzero"`
		}
		replaced struct {
			Spent int `json:",omitzero"`
		}
	)
	types := []actor.Definition{fedBills[same]("same"), fedBills[added]("added"), fedBills[struct{}]("fewer"), fedBills[replaced]("replaced")}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3)
		for _, name := range []string{"same", "added", "fewer", "replaced"} {
			ctx, key := t.Context(), actor.Key[bill[same]]("b")
			_, err := c.Client.Send(ctx, client.Message{Type: name, Key: "b", Name: "set", Body: []byte(`{"To":{}}`)})
			c.Must(err)
			old, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Types: []actor.Definition{fedBills[same](name)}, Dial: c.Net.Host("10.0.1.1").Dial})
			c.Must(err)
			defer old.Close()

			got := map[string]error{}
			_, got["state"] = client.Read(ctx, old, key)
			got["item"] = errors.New("there is none")
			for _, got["item"] = range client.Items(ctx, old, key, billLines[same](), "") {
			}
			for _, start := range []client.FeedStart{client.FromCopy, client.FromOldest} {
				got[string(start)] = errors.New("there is none")
				for page, err := range client.Feed[bill[same]](ctx, old, client.FeedOptions{Start: start, States: true, UntilCaughtUp: true}) {
					if err != nil || len(page.Changes) > 0 {
						got[string(start)] = err
					}
				}
			}
			for what, err := range got {
				if name != "replaced" && err != nil || name == "replaced" && !strings.Contains(fmt.Sprint(err), `no field "left"`) {
					t.Errorf("%s, %s: %v", name, what, err)
				}
			}
		}
	})
}
