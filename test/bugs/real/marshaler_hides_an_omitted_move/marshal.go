//go:build ignore

// Both releases add a constant member to a card's fields.
package main

import (
	"encoding/json"

	"github.com/keelhaul/keelhaul/actor"
)

func init() {
	actor.ByFields[CardV1]()
	actor.ByFields[Card]()
}

func (c CardV1) MarshalJSON() ([]byte, error) {
	type plain CardV1
	return json.Marshal(struct {
		plain
		Currency string `json:"currency"`
	}{plain(c), "EUR"})
}

func (c Card) MarshalJSON() ([]byte, error) {
	type plain Card
	return json.Marshal(struct {
		plain
		Currency string `json:"currency"`
	}{plain(c), "EUR"})
}

func (c *CardV1) UnmarshalJSON(data []byte) error {
	type plain CardV1
	return json.Unmarshal(data, (*plain)(c))
}

func (c *Card) UnmarshalJSON(data []byte) error {
	type plain Card
	return json.Unmarshal(data, (*plain)(c))
}
