//go:build openbugs

package client_test

import (
	"encoding/json"
	"net/http"
	"reflect"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
)

func TestBugAnswerIsJudgedByItsOwnReleasesOutline(t *testing.T) {
	balancer := http.NewServeMux()
	balancer.Handle("/", nodeShowing(movedLedger{Balance: 900}))
	balancer.Handle(members.Path, nodeShowing(doubleLedger{}))
	if got, err := readFrom[firstLedger](t, balancer); err == nil {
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
	if got, err := readFrom[spelt[asCents]](t, nodeShowing(spelt[asBalance]{900})); err == nil {
		t.Errorf("900 cents are read as %d", got.cents)
	}
}

func TestBugOmittedFieldHidesNoMovedOneThatIsOmittedToo(t *testing.T) {
	if got, err := readFrom[firstLedger](t, nodeShowing(spentLedger{})); err == nil {
		t.Errorf("with none spent, 900 cents are read as %d", got.Cents)
	}
}
