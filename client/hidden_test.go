package client_test

import (
	"encoding/json"
	"reflect"
	"testing"
	"time"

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
	wantRead[sealedCents](t, sealedAmount{}, `no field "cents"`)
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

func TestMemberThatAMarshalerRenamesFailsTheRead(t *testing.T) {
	const doubt = "may have been renamed"
	actor.ByFields[spelt[asCents]]()
	wantRead[spelt[asCents]](t, spelt[asBalance]{900}, doubt)
	wantRead[within[[]spelt[asCents]]](t, within[[]spelt[asBalance]]{[]spelt[asBalance]{{}, {900}}}, doubt)
	wantRead[within[map[string]*spelt[asCents]]](t, within[map[string]*spelt[asBalance]]{map[string]*spelt[asBalance]{"a": {900}}}, doubt)
	wantRead[firstLedger](t, renaming{Cents: 900}, doubt)

	wantRead[spelt[asCents]](t, spelt[asCents]{900}, "")
	wantRead[spelt[asCents]](t, spelt[asBalance]{}, "")
	wantRead[within[spelt[asCents]]](t, beside[spelt[asCents]]{Duty: 900}, "")
}

// renaming has gained a marshaler, which gives its cents another name.
type renaming firstLedger

func (r renaming) MarshalJSON() ([]byte, error) { return showBalance(r.Cents) }

// signed has a member that only a node can make.
type (
	signed[Where any] firstLedger
	onNode            struct{}
)

func (s signed[Where]) MarshalJSON() ([]byte, error) {
	if reflect.TypeFor[Where]() == reflect.TypeFor[onNode]() {
		return json.Marshal(map[string]any{"cents": s.Cents, "note": s.Note, "signature": "abc"})
	}
	return json.Marshal(firstLedger(s))
}

func (s *signed[Where]) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, (*firstLedger)(s))
}

func TestMemberThatIsPassedOverFailsTheReadOnlyBesideAZero(t *testing.T) {
	actor.ByFields[signed[int]]()
	wantRead[signed[int]](t, signed[onNode]{Cents: 900, Note: "n"}, "")
	wantRead[beside[signed[int]]](t, beside[signed[onNode]]{In: signed[onNode]{Cents: 900, Note: "n"}}, "")
	wantRead[signed[int]](t, signed[onNode]{Note: "n"}, "may have been renamed")
	wantRead[signed[int]](t, spellingOut{Note: "n"}, "")
}

// card tells readers that it has a number, and not the number.
type (
	card struct {
		Last    string    `json:"last"`
		Note    string    `json:"note,omitempty"`
		Number  string    `json:"-" store:"number"`
		revoked time.Time `store:"revoked"`
	}
	plainCard card
)

func (c card) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct {
		plainCard
		OnFile  bool `json:"on_file,omitempty"`
		Revoked bool `json:"is_revoked,omitempty"`
	}{plainCard(c), c.Number != "" && c.revoked.IsZero(), !c.revoked.IsZero()})
}

func (c *card) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*plainCard)(c)) }

// renamingCard has the same fields, and its method gives the note another name.
type renamingCard card

func (c renamingCard) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"last": c.Last, "remark": c.Note, "on_file": true})
}

func TestMemberThatIsDerivedFromAPrivateFieldIsNoRename(t *testing.T) {
	actor.ByFields[card]()
	onFile, revoked := card{Last: "4242", Number: "4242424242424242"}, card{Last: "1881", revoked: time.Now()}
	for _, shown := range []card{onFile, revoked} {
		if got, err := readFrom[card](t, nodeShowing(shown)); err != nil || got != (card{Last: shown.Last}) {
			t.Errorf("an unchanged program cannot read its own type: %+v, %v", got, err)
		}
	}
	wantRead[within[[]card]](t, within[[]card]{[]card{onFile, revoked, {}}}, "")
	wantRead[within[map[string]*card]](t, beside[map[string]*card]{In: map[string]*card{"a": &onFile}}, "")
	wantRead[card](t, renamingCard{Last: "4242", Note: "stolen"}, "may have been renamed")

	got, err := readFrom[within[[]*card]](t, nodeShowing(within[[]*card]{[]*card{&onFile}}))
	if err != nil || *got.In[0] != (card{Last: "4242"}) {
		t.Errorf("the check has changed the answer: %+v, %v", got.In, err)
	}
}

// spellingOut writes its empty fields too.
type spellingOut firstLedger

func (a spellingOut) MarshalJSON() ([]byte, error) {
	return json.Marshal(map[string]any{"cents": a.Cents, "note": a.Note})
}

func TestFieldThatLeavesAnOmittedMarshalerFailsTheRead(t *testing.T) {
	type untagged struct{ Cents int }
	wantRead[within[deriving[untagged]]](t, beside[deriving[noted]]{Duty: 900}, `no field "cents"`)
}

// These have marshalers that leave out a zero, which no tag says.
type (
	quiet[T any] struct{ Is T }
	leftCents    struct{ Cents int }
	spentCents   struct{ Spent int }
)

func (quiet[T]) MarshalJSON() ([]byte, error) { return []byte("{}"), nil }
func (*quiet[T]) UnmarshalJSON([]byte) error  { return nil }

func TestMarshalerThatOmitsByItselfHidesNothing(t *testing.T) {
	actor.ByFields[quiet[int]]()
	wantRead[quiet[leftCents]](t, quiet[spentCents]{}, `no field "cents"`)
	wantRead[quiet[mode[bookedFirst]]](t, quiet[mode[draftFirst]]{}, "another name for 0")
	wantRead[quiet[mode[bookedFirst]]](t, quiet[mode[draftLast]]{}, "")
}
