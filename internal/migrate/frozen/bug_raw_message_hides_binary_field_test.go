package frozen

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"testing"
)

// gobbed is a binary state.
type gobbed[T any] struct{ V T }

func (g *gobbed[T]) MarshalBinary() ([]byte, error) {
	var form bytes.Buffer
	err := gob.NewEncoder(&form).Encode(&g.V)
	return form.Bytes(), err
}

func (g *gobbed[T]) UnmarshalBinary(form []byte) error {
	return gob.NewDecoder(bytes.NewReader(form)).Decode(&g.V)
}

// coin compares itself.
type coin struct{ Cents int }

func (c coin) Equal(other coin) bool            { return c == other }
func (c coin) MarshalJSON() ([]byte, error)     { return json.Marshal(c.Cents) }
func (c *coin) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &c.Cents) }

func checkNeighbours[T any](t *testing.T, exempt T) {
	type (
		before struct {
			Cents  int
			Exempt T
		}
		after struct {
			Cents, Paid int
			Exempt      T
		}
	)
	data, err := EncodeState(&gobbed[[]after]{[]after{{9, 5, exempt}}})
	wantError(t, exempt, errors.Join(err, DecodeState(data, new(gobbed[[]after]))), "")
	// That error has clients retry, as they must during an upgrade.
	if _, unknown := errors.AsType[*UnknownField](DecodeState(data, new(gobbed[[]before]))); !unknown {
		t.Errorf("beside a %T, a later release's field is not waited for", exempt)
	}
}

func TestBugRawMessageHidesBinaryField(t *testing.T) {
	checkNeighbours(t, 1)
	checkNeighbours(t, json.RawMessage(`{"a":1}`))
	checkNeighbours(t, json.Number("1.5"))
	checkNeighbours(t, coin{7})
	checkNeighbours(t, map[string]*coin{"a": {7}})
}

// gobbedDues works out its days as it reads. W is what gob stores, and so has the number of a type.
type gobbedDues[W ~struct{ Owed, Paid int } | ~struct{ Owed int }] struct {
	Owed, Paid int
	days       int
}

func (g *gobbedDues[W]) MarshalBinary() ([]byte, error) {
	var form gobbed[W]
	text, _ := json.Marshal(g)
	_ = json.Unmarshal(text, &form.V)
	return form.MarshalBinary()
}

func (g *gobbedDues[W]) UnmarshalBinary(data []byte) error {
	var form gobbed[W]
	err := form.UnmarshalBinary(data)
	text, _ := json.Marshal(form.V)
	g.days = booksDays
	return errors.Join(err, json.Unmarshal(text, g))
}

// Another process gives the same type another number, as this one does to a type's twin.
func TestBugGobStateWithDerivedFieldStopsAtFailover(t *testing.T) {
	type (
		here    struct{ Owed, Paid int }
		there   here
		forgets struct{ Owed int }
	)
	data, err := EncodeState(&gobbedDues[here]{900, 7, booksDays})
	booksDays++
	wantError(t, "after a restart", errors.Join(err, DecodeState(data, new(gobbedDues[there]))), "")
	wantError(t, "a field that is no longer in the form", DecodeState(data, new(gobbedDues[forgets])), `"Paid"`)
}
