package memcluster_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// bill is an actor whose state, reply and items are all a V.
type bill[V any] struct{ Is V }

type setBill[V any] struct{ To V }

func billLines[V any]() actor.Collection[bill[V], string, V] { return "lines" }

func (m setBill[V]) Answer(t *actor.Turn[bill[V]]) (V, error) {
	t.State.Is = m.To
	billLines[V]().Put(t, "a", m.To)
	return m.To, nil
}

// getBill has no fields, so that any release can send it.
type getBill[V any] struct{}

func (getBill[V]) Answer(t *actor.Turn[bill[V]]) (V, error) { return t.State.Is, nil }

func bills[V any](name string) actor.Definition {
	return actor.Define(name, actor.OnQuestion[setBill[V]]("set"), actor.OnQuestion[getBill[V]]("get"), actor.Holds(billLines[V]()))
}

func TestTypedReadFailsForAMovedFieldAndOutlivesAnAddedOne(t *testing.T) {
	type (
		clients struct {
			Cents int `json:",omitzero"`
		}
		added struct {
			Cents int `json:",omitzero"`
			Note  string
		}
		renamed struct{ Amount int }
		moved   struct{ Total struct{ Cents int } }
	)
	memcluster.Run(t, []actor.Definition{bills[added]("added"), bills[renamed]("renamed"), bills[moved]("moved")}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1)
		for name, value := range map[string]string{"added": `{"Note":"paid"}`, "renamed": `{"Amount":900}`, "moved": `{"Total":{"Cents":900}}`} {
			ctx, key := t.Context(), actor.Key[bill[clients]]("b")
			_, err := c.Client.Send(ctx, client.Message{Type: name, Key: "b", Name: "set", Body: []byte(`{"To":` + value + `}`)})
			c.Must(err)
			old, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Types: []actor.Definition{bills[clients](name)}, Dial: c.Net.Host("10.0.1.1").Dial})
			c.Must(err)
			defer old.Close()

			_, stateErr := client.Read(ctx, old, key)
			_, replyErr := client.Ask(ctx, old, "", key, getBill[clients]{})
			itemErr := errors.New("there is no item")
			for _, itemErr = range client.Items(ctx, old, key, billLines[clients](), "") {
			}
			for what, err := range map[string]error{"state": stateErr, "reply": replyErr, "item": itemErr} {
				if name == "added" && err != nil || name != "added" && (err == nil || !strings.Contains(err.Error(), `no field "cents"`)) {
					t.Errorf("with a field %s, the %s gets %v", name, what, err)
				}
			}
		}
	})
}
