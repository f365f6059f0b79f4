package frozen

import (
	"encoding/json"
	"net/netip"
	"sync"
	"testing"
	"time"
)

type (
	Limits struct {
		Limit int64
		Grace int64 `json:",omitempty"`
	}
	quotes struct {
		Cents  int64   `json:",string"`
		Frozen bool    `json:",string"`
		Name   string  `json:",string"`
		Max    *int64  `json:",string"`
		Min    float64 `json:",string,omitempty"`
		Price  fee     `json:",omitzero"`
		Size   [2]int  `json:",omitzero"`
		*Limits
	}
	// defaulted is quotes with an unmarshaler of the usual kind.
	defaulted quotes
)

func (d *defaulted) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*quotes)(d)) }

func TestBugNullIsNotTakenForZero(t *testing.T) {
	for body, want := range map[string]string{
		`{"Cents":"null"}`:         "null",
		`{"cents" : "nul\u006c"}`:  "null",
		`{"Frozen":"null"}`:        "null",
		`{"Name":"null"}`:          "null",
		`{"Name":"\"null\""}`:      "",
		`{"Max":"null"}`:           "",
		`{"Min":"null"}`:           "",
		`{"Limit":null}`:           "null",
		`{"Grace":null}`:           "",
		`{"Price":null}`:           "",
		`{"Price":{"note":null}}`:  "",
		`{"Price":{"Cents":null}}`: "null",
		`{"Size":[0,0]}`:           "",
		`{"Size":[0,null]}`:        "null",
		`{"Size":[0,0,30]}`:        "room for 2",
	} {
		wantError(t, body, DecodeRequest([]byte(body), new(quotes)), want)
		wantError(t, body+" behind an unmarshaler", DecodeRequest([]byte(body), new(defaulted)), want)
	}
	wantError(t, "stored", Decode([]byte(`{"Cents":"null"}`), new(quotes)), "null")
}

type lockedPrices[P any] struct {
	Deposit P
	Ledger  *priceLedger[P]
}

type priceLedger[P any] struct {
	Mu     sync.Mutex `json:"-"`
	Prices []P
}

// That one price had the new default says nothing of another, whose zero was left out.
func TestBugHeldSumVouchesForAStoredZero(t *testing.T) {
	stored := lockedPrices[blankPrice]{blankPrice{900, "EUR"}, &priceLedger[blankPrice]{Prices: []blankPrice{{5, ""}}}}
	wantFate(t, added, stored, new(lockedPrices[anyPrice]))
}

// wired copies its fields to a struct that has the tags. One of its members is named like the field, and one is not.
type wired[A, B any] struct {
	maxItems A
	limit    B
}

type wire[A, B any] struct {
	A    A      `json:"max_items,omitzero"`
	B    B      `json:"cap,omitzero"`
	Kind string `json:"kind"`
}

func (w wired[A, B]) MarshalJSON() ([]byte, error) {
	return json.Marshal(wire[A, B]{w.maxItems, w.limit, "plan"})
}

func (w *wired[A, B]) UnmarshalJSON(data []byte) error {
	var read wire[A, B]
	err := json.Unmarshal(data, &read)
	w.maxItems, w.limit = read.A, read.B
	return err
}

func TestBugMarshalerErasesExplicitZero(t *testing.T) {
	type ints = wired[int, int]
	for _, value := range []any{
		wired[*int, int]{new(0), 1}, wired[int, *int]{1, new(0)}, wired[int, maybe]{1, maybe{true, new(0)}}, // would be erased
		wired[*int, int]{nil, 1}, wired[int, *int]{1, nil}, wired[int, maybe]{1, maybe{}}, wired[int, any]{1, nil}, // would be read as 0
	} {
		wantFate(t, added, value, new(ints))
	}
	wantFate(t, added, []wired[*int, int]{{new(1), 1}, {nil, 1}}, new([]ints))
	wantFate(t, fits, wired[*int, *int]{new(1), new(2)}, new(ints))
	wantFate(t, fits, ints{}, new(wired[*int, maybe]))
	wantFate(t, fits, wired[*int, *int]{}, new(wired[maybe, *int64]))
}

func TestEmbeddedNilIsNotReadAsZero(t *testing.T) {
	type Fee fee
	everywhere[struct{ Fee }](t, added, struct{ *Fee }{})
	everywhere[struct{ Fee }](t, fits, struct{ *Fee }{&Fee{}})
	everywhere[struct {
		*Fee
		Paid int
	}](t, fits, struct{ *Fee }{})
}

func TestMarshalerHidesNoRetypedString(t *testing.T) {
	wantFate(t, lost, wired[json.RawMessage, int]{maxItems: []byte(`"HELD"`)}, new(wired[[]byte, int]))
	everywhere[of[json.RawMessage]](t, lost, of[string]{"a text"})
	everywhere[of[string]](t, lost, struct {
		V string `json:",string"`
	}{"a"})
}

func TestStructMayGainOmitzeroBehindAMarshaler(t *testing.T) {
	everywhere[zeroless[fee]](t, fits, of[fee]{})
	everywhere[zeroless[time.Time]](t, fits, of[time.Time]{})
	everywhere[zeroless[fee]](t, added, of[*fee]{&fee{}})
}

// limited has a field that is not named like its member, and writes that always.
type limited[T any] struct{ limit T }

func (l limited[T]) MarshalJSON() ([]byte, error) { return json.Marshal(of[T]{l.limit}) }

func (l *limited[T]) UnmarshalJSON(data []byte) error {
	var read of[T]
	err := json.Unmarshal(data, &read)
	l.limit = read.V
	return err
}

func TestMarshalerFillsInNoUnsetField(t *testing.T) {
	wantFate(t, added, zeroless[maybe]{}, new(limited[int]))
	wantFate(t, added, omitting[*int]{}, new(limited[int]))
	wantFate(t, fits, omitting[*int]{}, new(limited[*int]))
	wantFate(t, fits, omitting[int]{}, new(limited[int]))
	wantFate(t, lost, wired[int, zeroless[*bool]]{}, new(wired[int, struct {
		Allowed bool `json:",omitzero"`
	}]))
}

// Behind one more marshaler, the pointer within an address lies too deep to have a shape.
func TestLibrarysNilIsNoUnsetField(t *testing.T) {
	everywhere[zeroless[netip.Addr]](t, fits, zeroless[netip.Addr]{})
	everywhere[of[[]netip.Addr]](t, fits, of[[]netip.Addr]{make([]netip.Addr, 1)})
}

func TestBugOmittedStructErasesExplicitZero(t *testing.T) {
	no, yes := of[*bool]{new(false)}, of[*bool]{new(true)}
	everywhere[zeroless[of[bool]]](t, added, zeroless[of[*bool]]{no})
	everywhere[zeroless[of[of[bool]]]](t, added, zeroless[of[of[*bool]]]{of[of[*bool]]{no}})
	everywhere[zeroless[of[bool]]](t, fits, zeroless[of[*bool]]{yes})
	wantFate(t, added, wired[of[*bool], int]{maxItems: no}, new(wired[of[bool], int]))
}

// The struct is read with null in it, and is zero only once its raw JSON is nil again.
func TestOmittedStructOfRawJSONErasesNoPointer(t *testing.T) {
	type doc = of[json.RawMessage]
	everywhere[zeroless[doc]](t, added, zeroless[*doc]{&doc{}})
	wantFate(t, added, wired[int, *doc]{1, &doc{}}, new(wired[int, doc]))
	everywhere[of[doc]](t, fits, of[*doc]{&doc{}})
	everywhere[zeroless[doc]](t, fits, zeroless[*doc]{&doc{[]byte(" 1")}})
}

func TestBugZeroStructIsRefused(t *testing.T) {
	type bill struct {
		Lines []int `json:",omitempty"`
		Cents int
	}
	empty := bill{Lines: []int{}}
	for _, value := range []any{own[zeroless[bill]]{zeroless[bill]{empty}}, wired[int, bill]{1, empty}} {
		_, err := Encode(value)
		wantError(t, "saving an empty slice", err, "")
	}
	wantFate(t, fits, limited[time.Time]{}, new(unlimited[time.Time]))
	wantFate(t, added, limited[*time.Time]{new(time.Time)}, new(unlimited[time.Time]))
}

// unlimited is a limited whose second struct has gained omitzero.
type unlimited[T any] limited[T]

func (u unlimited[T]) MarshalJSON() ([]byte, error) { return json.Marshal(zeroless[T]{u.limit}) }

func (u *unlimited[T]) UnmarshalJSON(data []byte) error { return (*limited[T])(u).UnmarshalJSON(data) }

func TestStructWhoseOnlyPointerIsDroppedIsRead(t *testing.T) {
	everywhere[zeroless[zeroless[Dropped]]](t, fits, zeroless[of[*bool]]{of[*bool]{new(true)}})
}

func TestZeroStructHidesNoExplicitNull(t *testing.T) {
	type cleared struct {
		Limit maybe `json:",omitzero"`
		Cents int
	}
	wantFate(t, added, own[zeroless[cleared]]{zeroless[cleared]{cleared{Limit: maybe{given: true}}}}, new(own[zeroless[struct{ Cents int }]]))
}
