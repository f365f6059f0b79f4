package frozen

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"math/big"
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// A release has retyped raw JSON as bytes, saved an empty one, and been rolled back. Raw JSON would read it as two quotes.
func TestBugEmptyBytesAreReadAsRawJSON(t *testing.T) {
	data, err := EncodeStamped(of[[]byte]{[]byte{}})
	wantError(t, "saving", err, "")
	wantError(t, "as raw JSON", Decode(data, new(of[json.RawMessage])), "would misread")
	wantError(t, "as text", Decode(data, new(of[string])), "")
}

func TestBugGoRenameChangesRawJSON(t *testing.T) {
	type list = []json.RawMessage
	raws := list{[]byte(`{"from": "Smith & Sons"}`), nil, []byte(`{"from": "Smith & Sons"}`), []byte("7")}
	var moved own[list] // whose Go field the writer did not have
	if wantFate(t, fits, raws, &moved); !reflect.DeepEqual(moved, own[list]{raws}) {
		t.Errorf("got %q", moved)
	}

	twins := list{[]byte("[1]"), []byte("[ 1]"), nil, []byte("null")}
	var same list
	if wantFate(t, fits, twins, &same); !reflect.DeepEqual(same, twins) {
		t.Errorf("got %q", same)
	}
	wantFate(t, added, twins, new(own[list]))

	var grown struct{ V, New json.RawMessage }
	if wantFate(t, fits, of[json.RawMessage]{[]byte(" null")}, &grown); string(grown.V) != " null" || grown.New != nil {
		t.Errorf("got %q", grown)
	}
}

func TestBugRawJSONCountsAgainstTheLimit(t *testing.T) {
	rows := make([]fee, 20_000)
	for i := range rows {
		rows[i] = fee{i * i, "paid"}
	}
	indented, _ := json.MarshalIndent(rows, "", "    ")
	for _, value := range [][]json.RawMessage{{indented}, make([]json.RawMessage, 50_000)} {
		var back []json.RawMessage
		data, err := EncodeStamped(value)
		if err != nil || Decode(data, &back) != nil || !reflect.DeepEqual(back, value) {
			t.Errorf("%d values did not come back: %v", len(value), err)
		} else if counted, bare := app.Counted(data), len(app.Unstamped(data)); counted != bare {
			t.Errorf("%d bytes of JSON count as %d", bare, counted)
		}
	}
}

// jsonForm is a binary state whose form is JSON.
type jsonForm[T any] struct{ V T }

func (j *jsonForm[T]) MarshalBinary() ([]byte, error)    { return json.Marshal(j) }
func (j *jsonForm[T]) UnmarshalBinary(data []byte) error { return json.Unmarshal(data, j) }

func wantExactly[T any](t *testing.T, value T) {
	t.Helper()
	var back T
	data, err := EncodeStateStamped(&value)
	if err = errors.Join(err, DecodeState(data, &back)); err != nil || !reflect.DeepEqual(value, back) {
		t.Errorf("%+v comes back as %+v, %v", value, back, err)
	}
	if again, _ := EncodeStateStamped(&back); !bytes.Equal(again, data) {
		t.Errorf("%q is saved again as %q", data, again)
	}
}

func TestBugRawMessageChanges(t *testing.T) {
	type raw = json.RawMessage
	for _, doc := range []raw{nil, raw("null"), raw(`{"name":"Smith & Sons"}`), raw(`{"name": "HELD"}`), raw("\n[\t1 , \"<\u2028\\u0026>\" ]\r\n")} {
		wantExactly(t, doc)
		wantExactly(t, omitting[raw]{doc})
		wantExactly(t, map[int][]raw{1: {doc, raw("null")}, 2: {nil, doc}})
		wantExactly(t, own[map[string]of[raw]]{map[string]of[raw]{"k": {doc}}})
		wantExactly(t, jsonForm[raw]{doc})
		wantExactly(t, gobbed[of[raw]]{of[raw]{doc}})
	}
	wantExactly(t, []json.Number{"", "0", "1.50"})
	wantExactly(t, of[big.Float]{})

	data, err := EncodeStamped(of[raw]{raw(`[ 1 ]`)})
	var grown struct {
		Note string
		V    *raw
	}
	if err = errors.Join(err, Decode(data, &grown)); err != nil || string(*grown.V) != `[ 1 ]` {
		t.Errorf("a later release reads %+v, %v", grown, err)
	}
}

func TestEditsGiveTheTextBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		some := rapid.SliceOf(rapid.SampledFrom([]byte(" \n\"\\u0&<1\xe2\x80\xa8")))
		written, text := some.Draw(t, "written"), some.Draw(t, "text")
		if got, ok := edited(written, editsFor(written, text)); !ok || !bytes.Equal(got, text) {
			t.Fatalf("got %q", got)
		}
	})
}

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
