package clientjson

import (
	"encoding/json"
	"errors"
	"testing"
)

// A routedOrder attaches the table once it has checked its reference.
type routedOrder struct {
	Reference string
	cards     map[int]rateCard `store:"-"`
}

func (o *routedOrder) UnmarshalJSON(data []byte) error {
	var w struct{ Reference string }
	if json.Unmarshal(data, &w) != nil || w.Reference != "12e456" {
		return errors.New("no such reference")
	}
	*o = routedOrder{w.Reference, rateCards}
	return nil
}

func TestBodyIsCheckedWithoutEnteringATable(t *testing.T) {
	for i := range 20_000 {
		rateCards[i] = rateCard{Name: "card", Terms: []byte("[1, 2]")}
	}
	if testing.AllocsPerRun(1, func() {
		wantError(t, "the body", DecodeRequest([]byte(`{"Reference":"12e456"}`), new(routedOrder)), "")
	}) >= float64(len(rateCards)) {
		t.Error("reading a body has looked into the table")
	}
}

// rateCards is a table that other goroutines might write.
var rateCards = map[int]rateCard{}

type rateCard struct {
	Name   string
	Limit  *int
	Terms  json.RawMessage
	Status namedStatus `json:",omitempty"`
}

type namedStatus int

func (namedStatus) MarshalText() ([]byte, error) { return []byte("open"), nil }
func (*namedStatus) UnmarshalText([]byte) error  { return nil }
