package roundtrip_test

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

// The forms of a card, in the order of their releases.
type (
	named     struct{ Name string }
	withPhone struct {
		Name  string
		Phone string `json:",omitzero"`
	}
	withoutPhone struct {
		Name  string
		Phone actor.Dropped `json:",omitzero"`
	}
	renamed struct{ Title string }
	padded  struct{ Padding string }
)

// write puts its card in the state, and many times in a collection.
type write[C any] struct{ Card C }

const copies = 100

func cards[C any]() actor.Collection[C, string, C] { return "cards" }

func (m write[C]) Apply(t *actor.Turn[C]) error {
	t.State = m.Card
	for i := range copies {
		cards[C]().Put(t, fmt.Sprint(i), m.Card)
	}
	return nil
}

func cardsOf[C any](earlier ...actor.Conversion) []actor.Definition {
	return []actor.Definition{actor.Define("card", actor.On[write[C]]("write"), actor.Holds(cards[C](), earlier...))}
}

func deploy(c *memcluster.Cluster, types []actor.Definition) {
	registry, err := actor.Registry(types...)
	c.Must(err)
	for _, n := range c.Nodes {
		c.Must(n.Stop())
		n.Config.Types = registry
		n.Start()
		time.Sleep(20 * time.Second)
	}
}

func TestOldCodeLeavesAnAddedFieldAlone(t *testing.T) {
	memcluster.Run(t, cardsOf[named](), func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		deploy(c, cardsOf[withPhone]())
		newer := clientOf[withPhone](c)
		defer newer.Close()
		c.Must(client.Send(t.Context(), newer, "1", "ada", write[withPhone]{withPhone{"Ada", "555"}}))
		c.Must(client.Send(t.Context(), newer, "1", "bob", write[withPhone]{withPhone{Name: "Bob"}}))
		expect := func(path string, status int, words string) {
			t.Helper()
			for _, path := range []string{path, path + "/collections/cards"} {
				if got, body := c.Nodes[0].Get("/v1/actors/card/" + path); got != status || !strings.Contains(body, words) {
					t.Errorf("%s: got %d %.400s, want %d %s", path, got, body, status, words)
				}
			}
		}

		deploy(c, cardsOf[named]())
		expect("bob", http.StatusOK, `{"Name":"Bob"}`)
		expect("ada", http.StatusServiceUnavailable, "finish upgrading the nodes")
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		waiting := client.Message{Type: "card", Key: "ada", Name: "write", ID: "2", Body: []byte(`{"Card": {"Name": "Ada", "Phone": "777"}}`)}
		if _, err := c.Client.Send(ctx, waiting); err == nil {
			t.Error("old code wrote over a field that it does not know")
		}

		deploy(c, cardsOf[withPhone]())
		_, err := c.Client.Send(t.Context(), waiting)
		c.Must(err)
		expect("ada", http.StatusOK, `{"Name":"Ada","Phone":"777"}`)

		deploy(c, cardsOf[withoutPhone]())
		expect("ada", http.StatusOK, `{"Name":"Ada"}`)
	})
}

type remind[C any] struct {
	Card  C
	Later bool
}

type reminded struct{ Cards []string }

func (m remind[C]) Apply(t *actor.Turn[reminded]) error {
	if m.Later {
		t.SetTimer("remind", time.Hour, remind[C]{Card: m.Card})
	} else {
		t.State.Cards = append(t.State.Cards, fmt.Sprint(m.Card))
	}
	return nil
}

func remindersOf[C any](options ...actor.Option) []actor.Definition {
	return []actor.Definition{actor.Define("reminded", actor.On[remind[C]]("remind", options...))}
}

// A release that forgets its Convert is refused, so it takes a rollback for a timer to meet a type that cannot read it.
func TestRenamedFieldParksAPendingTimer(t *testing.T) {
	memcluster.Run(t, remindersOf[renamed](), func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 2`)
		deploy(c, remindersOf[named](actor.Convert(func(old remind[renamed]) (remind[named], error) {
			return remind[named]{named{old.Card.Title}, old.Later}, nil
		})))
		_, err := c.Client.Send(t.Context(), client.Message{Type: "reminded", Key: "r", Name: "remind", ID: "1", Body: []byte(`{"Card":{"Name":"Ada"},"Later":true}`)})
		c.Must(err)
		deploy(c, remindersOf[renamed]())
		time.Sleep(time.Hour + time.Minute)
		if _, parked := c.Nodes[0].Get("/v1/parked"); !strings.Contains(parked, "actor.Convert") {
			t.Errorf("parked: %s", parked)
		}
		deploy(c, remindersOf[renamed](actor.Convert(func(old remind[named]) (remind[renamed], error) {
			return remind[renamed]{renamed{old.Card.Name}, old.Later}, nil
		})))
		if got, err := client.Read(t.Context(), c.Client, actor.Key[reminded]("r")); fmt.Sprint(got.Cards) != "[{Ada}]" {
			t.Errorf("got %v, %v", got, err)
		}
	})
}

func clientOf[C any](c *memcluster.Cluster) *client.Client {
	made, err := client.New(client.Config{URLs: []string{c.Nodes[0].URL}, Types: cardsOf[C](), Transport: c.HTTP.Transport})
	c.Must(err)
	return made
}

func TestClientShowsNoZeroForARenamedField(t *testing.T) {
	memcluster.Run(t, cardsOf[withPhone](), func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 2`)
		c.Must(client.Send(t.Context(), c.Client, "1", "ada", write[withPhone]{withPhone{"Ada", "555"}}))
		older, wrong := clientOf[named](c), clientOf[renamed](c)
		defer older.Close()
		defer wrong.Close()
		if card, err := client.Read(t.Context(), older, actor.Key[named]("ada")); err != nil || card.Name != "Ada" {
			t.Errorf("a client from before a field was added read %+v, %v", card, err)
		}
		if card, err := client.Read(t.Context(), wrong, actor.Key[renamed]("ada")); err == nil {
			t.Errorf("a client with another name for a field read %+v", card)
		}
	})
}

func TestPageOfItemsIsBoundedOnceConverted(t *testing.T) {
	memcluster.Run(t, cardsOf[named](), func(t *testing.T, c *memcluster.Cluster) {
		c.Found(1, `"shards": 2`)
		c.Must(client.Send(t.Context(), c.Client, "1", "ada", write[named]{named{"Ada"}}))
		pad := func(named) (padded, error) { return padded{strings.Repeat("x", 50<<10)}, nil }
		deploy(c, []actor.Definition{actor.Define("card", actor.Migrate(1, pad), actor.Holds(cards[padded](), actor.Convert(pad)))})
		if _, page := c.Nodes[0].Get("/v1/actors/card/ada/collections/cards"); len(page) > 2<<20 {
			t.Errorf("a page has %d bytes", len(page))
		}
		reader, count := clientOf[padded](c), 0
		defer reader.Close()
		for _, err := range client.Items(t.Context(), reader, "ada", cards[padded](), "") {
			c.Must(err)
			count++
		}
		if count != copies {
			t.Errorf("the pages have %d items", count)
		}
	})
}
