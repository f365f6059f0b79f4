//go:build ignore

package main

import (
	"encoding/json"
	"os"
	"sync"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

// A Contract stores its terms in full. Equal terms are kept in memory only once, and are never changed.
type Contract struct{ *Terms }

type Terms struct {
	Rates map[string]int
	Lines []Line
}

var interned sync.Map

func (c Contract) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"terms": c.Terms})
}

func (c *Contract) UnmarshalJSON(data []byte) error {
	var wire struct{ Terms *Terms }
	if err := json.Unmarshal(data, &wire); err != nil {
		return err
	}
	if c.Terms = wire.Terms; os.Getenv("CONTROL") == "" {
		one, _ := interned.LoadOrStore(string(data), wire.Terms)
		c.Terms = one.(*Terms)
	}
	return nil
}

type Shipment struct {
	Contract *Contract
	Saw      string // the limit, as the last turn saw it
}

type Move struct{}

func (Move) Apply(t *actor.Turn[Shipment]) error {
	if t.State.Contract == nil {
		t.State.Contract = &Contract{&Terms{Rates: map[string]int{"day": 5}, Lines: []Line{{}}}}
	}
	t.State.Saw = t.State.Contract.Lines[0].limit()
	return nil
}

func main() { keelhaul.Main(actor.Define("shipment", actor.On[Move]("move"))) }
