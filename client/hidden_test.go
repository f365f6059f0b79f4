package client_test

import (
	"encoding/json"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// Each of these has one unexported number. Cents are omitted if they are 0.
type (
	sealedCents   struct{ cents int }
	sealedBalance struct{ balance int }
	innerCents    struct {
		cents int `store:"cents"`
	}
	innerBalance struct {
		balance int `store:"balance"`
	}
	outerCents   struct{ innerCents }
	outerBalance struct{ innerBalance }
	// sealedAmount has the JSON of sealedCents.
	sealedAmount struct{ amount int }
)

func showCents(n int) ([]byte, error)   { return json.Marshal(firstLedger{Cents: n}) }
func showBalance(n int) ([]byte, error) { return json.Marshal(movedLedger{Balance: n}) }

func takeCents(data []byte, n *int) error { return json.Unmarshal(data, &struct{ Cents *int }{n}) }

func (m sealedCents) MarshalJSON() ([]byte, error)   { return showCents(m.cents) }
func (m *sealedCents) UnmarshalJSON(b []byte) error  { return takeCents(b, &m.cents) }
func (m outerCents) MarshalJSON() ([]byte, error)    { return showCents(m.cents) }
func (m *outerCents) UnmarshalJSON(b []byte) error   { return takeCents(b, &m.cents) }
func (m sealedAmount) MarshalJSON() ([]byte, error)  { return showCents(m.amount) }
func (m sealedBalance) MarshalJSON() ([]byte, error) { return showBalance(m.balance) }
func (m outerBalance) MarshalJSON() ([]byte, error)  { return showBalance(m.balance) }

func TestMethodsHideNoMovedField(t *testing.T) {
	actor.ByMethods[sealedCents]("money-1")
	actor.ByMethods[sealedAmount]("money-2")
	actor.ByMethods[sealedBalance]("money-3")
	followReleases[sealedCents](t, sealedCents{900}, sealedAmount{900}, sealedBalance{900})
	if got, err := readFrom[sealedCents](t, nodeTelling(sealedAmount{900})); err != nil || got.cents != 900 {
		t.Errorf("a rename beneath the same JSON gives %+v, %v", got, err)
	}
}

func TestEmbeddingHidesNoMovedField(t *testing.T) {
	actor.ByFields[outerCents]()
	followReleases[outerCents](t, outerCents{innerCents{900}}, outerBalance{innerBalance{900}})
}

// These keep their number in a struct that has no marshaler of its own.
type (
	nestedCents   struct{ Sum innerCents }
	nestedBalance struct{ Sum innerBalance }
)

func (m nestedCents) MarshalJSON() ([]byte, error)   { return showCents(m.Sum.cents) }
func (m *nestedCents) UnmarshalJSON(b []byte) error  { return takeCents(b, &m.Sum.cents) }
func (m nestedBalance) MarshalJSON() ([]byte, error) { return showBalance(m.Sum.balance) }

func TestInnerStructHidesNoMovedField(t *testing.T) {
	actor.ByFields[nestedCents]()
	if got, err := readFrom[nestedCents](t, nodeTelling(nestedBalance{innerBalance{900}})); err == nil {
		t.Errorf("900 cents are read as %d", got.Sum.cents)
	}
}

// These are stored by their methods, so no field has a tag.
type (
	sealedSum[T any] struct{ sum T }
	bareCents        struct{ cents int }
	bareBalance      struct{ balance int }
)

func (m sealedSum[T]) MarshalJSON() ([]byte, error) {
	if sum, ok := any(m.sum).(bareCents); ok {
		return showCents(sum.cents)
	}
	return showBalance(any(m.sum).(bareBalance).balance)
}

func (m *sealedSum[T]) UnmarshalJSON(b []byte) error {
	return takeCents(b, &any(&m.sum).(*bareCents).cents)
}

func TestInnerStructOfMethodsHidesNoMovedField(t *testing.T) {
	actor.ByMethods[sealedSum[bareCents]]("sum-1")
	followReleases[sealedSum[bareCents]](t, sealedSum[bareCents]{bareCents{900}}, sealedSum[bareBalance]{bareBalance{900}})
}

func TestMarshalerHidesNoMoveBetweenOmittedFields(t *testing.T) {
	if got, err := readFrom[deriving[firstLedger]](t, nodeTelling(deriving[spentLedger]{})); err == nil {
		t.Errorf("with none spent, 900 cents are read as %d", got.Is.Cents)
	}
	for _, node := range []any{deriving[firstLedger]{}, deriving[doubleLedger]{}, deriving[struct{}]{}} {
		if _, err := readFrom[deriving[firstLedger]](t, nodeTelling(node)); err != nil {
			t.Errorf("the true 0 of a %T gives %v", node, err)
		}
	}
}
