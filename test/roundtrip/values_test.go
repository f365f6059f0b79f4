package roundtrip_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// cargo can hold each kind of value that JSON would not give back.
type cargo struct {
	Next  *cargo `json:",omitempty"`
	Text  string `json:",omitempty"`
	Any   any    `json:",omitempty"`
	Money *money `json:",omitempty"`
}

// money forgets its currency.
type money struct {
	cents    int
	currency string
}

func init() { actor.ByMethods[money]("cents") }

func (m money) MarshalJSON() ([]byte, error)     { return json.Marshal(m.cents) }
func (m *money) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &m.cents) }

func nested(levels int) cargo {
	var c cargo
	for range levels - 1 {
		c = cargo{Next: new(c)}
	}
	return c
}

var cargoes = map[string]func() cargo{
	"":                       func() cargo { return nested(api.MaxBodyDepth) },
	"more than 100 levels":   func() cargo { return nested(10_001) },
	"not UTF-8":              func() cargo { return cargo{Text: "é"[:1]} },
	"holds a int":            func() cargo { return cargo{Any: 7} },
	"money.currency would n": func() cargo { return cargo{Money: &money{900, "EUR"}} },
	"has a cycle": func() cargo {
		c := new(cargo)
		c.Next = c
		return *c
	},
}

// Each of these is a cargo and no more, so that it has the same depth.
type (
	hold     cargo
	carried  cargo
	returned cargo
)

func (carried) Apply(*actor.Turn[hold]) error                 { return nil }
func (returned) Resume(*actor.Turn[hold], cargo, error) error { return nil }

const (
	crates  actor.Collection[hold, string, cargo] = "crates"
	carrier actor.Service[cargo, cargo]           = "carrier"
)

type fetch struct{ Cargo string }

func (m fetch) Answer(*actor.Turn[hold]) (cargo, error) { return cargoes[m.Cargo](), nil }

type stow struct{ Cargo, Place string }

func (m stow) Apply(t *actor.Turn[hold]) error {
	switch c := cargoes[m.Cargo](); m.Place {
	case "state":
		t.State = hold(c)
	case "item":
		crates.Put(t, "crate", c)
	case "mail":
		actor.Send(t, t.Key(), carried(c))
	case "timer":
		t.SetTimer("later", time.Second, carried(c))
	case "sequel":
		actor.Ask(t, t.Key(), fetch{}, time.Hour, returned(c))
	case "request":
		actor.Call(t, carrier, c, returned{})
	case "reply":
		actor.Ask(t, t.Key(), fetch{m.Cargo}, time.Hour, returned{})
	case "result":
		actor.Call(t, carrier, cargo{Text: m.Cargo}, returned{})
	}
	return nil
}

var holds = actor.Define("hold",
	actor.On[stow]("stow"), actor.On[carried]("carried"), actor.OnQuestion[fetch]("fetch"), actor.OnAnswer[returned]("returned"), actor.Holds(crates))

func TestWhatWouldNotComeBackIsNotAcknowledged(t *testing.T) {
	memcluster.Run(t, []actor.Definition{holds}, func(t *testing.T, c *memcluster.Cluster) {
		services, err := actor.Services(carrier.Provide(func(_ context.Context, _ string, request cargo) (cargo, error) {
			return cargoes[request.Text](), nil
		}, actor.Limits{}))
		c.Must(err)
		for range 3 {
			c.Add().Config.Services = services
		}
		c.Found(3, `"shards": 2`)

		for want := range cargoes {
			for _, place := range []string{"state", "item", "mail", "timer", "sequel", "request", "reply", "result"} {
				key := actor.Key[hold](place + want)
				err := client.Send(t.Context(), c.Client, "1", key, stow{want, place})
				madeLater := place == "reply" || place == "result" // by a turn or an attempt that must then fail
				if refused := want != "" && !madeLater; refused != (err != nil) || refused && !strings.Contains(err.Error(), want) {
					t.Errorf("%s: got %v, want %q", place, err, want)
				}
				time.Sleep(2 * time.Second)

				// The actor still works, and all that it has saved can be read.
				c.Must(client.Send(t.Context(), c.Client, "2", key, carried{}))
				_, err = client.Read(t.Context(), c.Client, key)
				c.Must(err)
				for _, err := range client.Items(t.Context(), c.Client, key, crates, "") {
					c.Must(err)
				}
				resumed := false
				for turn, err := range client.History(t.Context(), c.Client, key, 1) {
					c.Must(err)
					resumed = resumed || turn.Message == "returned"
				}
				if madeLater && resumed != (want == "") {
					t.Errorf("%s with %q: the sequel had a turn: %v", place, want, resumed)
				}
			}
		}

		_, err = c.Client.Send(t.Context(), client.Message{Type: "hold", Key: "k", Name: "carried", Body: []byte(`{"Any": 9007199254740993}`)})
		if problem, ok := errors.AsType[*api.Error](err); !ok || problem.Code != api.CodeInvalid {
			t.Errorf("an integer that would be rounded gave %v", err)
		}
		if err := client.Send(t.Context(), c.Client, "3", "k", carried{Text: "\xff"}); !strings.Contains(fmt.Sprint(err), "not UTF-8") {
			t.Errorf("the client took invalid UTF-8: %v", err)
		}
	})
}

type writeOnly struct{ cents int }

func (w writeOnly) MarshalJSON() ([]byte, error) { return json.Marshal(w.cents) }

func TestTypeThatCannotBeReadBackStopsTheProgram(t *testing.T) {
	type purse struct{ Owed writeOnly }
	_, stateErr := actor.Registry(actor.Define[purse]("purse"))
	_, itemErr := actor.Registry(actor.Define("hold", actor.Holds(actor.Collection[hold, string, purse]("purses"))))
	_, oldErr := actor.Registry(actor.Define("hold", actor.Migrate(1, func(purse) (hold, error) { return hold{}, nil })))
	_, resultErr := actor.Services(actor.Service[int, purse]("mint").Provide(nil, actor.Limits{}))
	for i, err := range []error{stateErr, itemErr, oldErr, resultErr} {
		if !strings.Contains(fmt.Sprint(err), "give it UnmarshalJSON too") {
			t.Errorf("%d: got %v", i, err)
		}
	}
}
