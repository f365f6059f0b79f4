//go:build openbugs

package client_test

import (
	"encoding/json"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// card tells readers that it has a number, and not the number.
type card struct {
	Last   string `json:"last"`
	Number string `json:"-" store:"number"`
}

type plainCard card

func (c card) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		plainCard
		OnFile bool `json:"on_file,omitempty"`
	}{plainCard(c), c.Number != ""})
}

func (c *card) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*plainCard)(c)) }

// The client has the node's very type and methods, so nothing can have been renamed.
func TestBugDerivedMemberFailsATypedRead(t *testing.T) {
	actor.ByFields[card]()
	got, err := readFrom[card](t, nodeShowing(card{Last: "4242", Number: "4242424242424242"}))
	if err != nil || got != (card{Last: "4242"}) {
		t.Errorf("an unchanged program cannot read its own type: %+v, %v", got, err)
	}
}
