//go:build openbugs

package client_test

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

func TestBugReplyIsJudgedByItsOwnReleasesOutline(t *testing.T) {
	if got, err := askerOf(t, `{"balance":900}`, doubleLedger{}).ask(); err == nil {
		t.Errorf("900 cents are read as %d", got.Cents)
	}
}

// spelt has the same fields for any Name, which only its methods use.
type (
	spelt[Name any] struct {
		cents int `store:"cents"`
	}
	asCents   struct{}
	asBalance struct{}
)

func (s spelt[Name]) MarshalJSON() ([]byte, error) {
	if s.cents == 0 {
		return []byte("{}"), nil
	}
	return json.Marshal(map[string]int{reflect.TypeFor[Name]().Name(): s.cents})
}

func (s *spelt[Name]) UnmarshalJSON(data []byte) error {
	var all map[string]int
	defer func() { s.cents = all[reflect.TypeFor[Name]().Name()] }()
	return json.Unmarshal(data, &all)
}

func TestBugMemberThatAMarshalerRenamesIsMissed(t *testing.T) {
	actor.ByFields[spelt[asCents]]()
	if got, err := readFrom[spelt[asCents]](t, nodeTelling(spelt[asBalance]{900})); err == nil {
		t.Errorf("900 cents are read as %d", got.cents)
	}
}

func TestBugFieldThatLeavesAnOmittedMarshalerIsMissed(t *testing.T) {
	type untagged struct{ Cents int }
	if got, err := readFrom[within[deriving[untagged]]](t, nodeTelling(beside[deriving[noted]]{Duty: 900})); err == nil {
		t.Errorf("900 cents are read as %d", got.In.Is.Cents)
	}
}
