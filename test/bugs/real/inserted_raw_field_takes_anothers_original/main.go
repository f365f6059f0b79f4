//go:build ignore

package main

import (
	"encoding/json"
	"fmt"

	"github.com/keelhaul/keelhaul"
	"github.com/keelhaul/keelhaul/actor"
)

// The binary form is a JSON list of the fields. A reader takes as many as are stored.
func (s Shipment) MarshalBinary() ([]byte, error) { return json.Marshal(s.fields()) }

func (s *Shipment) UnmarshalBinary(data []byte) error {
	fields := s.fields()
	return json.Unmarshal(data, &fields)
}

type Book struct{ Space string }

func (m Book) Apply(t *actor.Turn[Shipment]) error {
	t.State.Ref, t.State.Invoice = "r1", fmt.Appendf(nil, `{"due":%s120}`, m.Space)
	return nil
}

type Touch struct{}

func (Touch) Apply(t *actor.Turn[Shipment]) error {
	t.State.Ref += "+"
	return nil
}

func main() {
	keelhaul.Main(actor.Define("shipment", actor.On[Book]("book"), actor.On[Touch]("touch")))
}
