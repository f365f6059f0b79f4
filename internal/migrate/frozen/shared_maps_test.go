package frozen

import (
	"bytes"
	"encoding/json"
	"maps"
	"testing"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen/testdata/money"
)

// tariffs is a table that other goroutines write, under a lock that no field shows.
var tariffs map[int]any

// ratedFee gets the table from its unmarshaler.
type ratedFee struct {
	Cents byte
	table map[int]any
}

func (f *ratedFee) MarshalBinary() ([]byte, error) { return []byte{f.Cents}, nil }

func (f *ratedFee) UnmarshalBinary(form []byte) error {
	*f = ratedFee{form[0], tariffs}
	return nil
}

// quotedFee gets it from a handler.
type quotedFee ratedFee

func (f quotedFee) Equal(other quotedFee) bool         { return f.Cents == other.Cents }
func (f *quotedFee) MarshalBinary() ([]byte, error)    { return []byte{f.Cents}, nil }
func (f *quotedFee) UnmarshalBinary(form []byte) error { f.Cents = form[0]; return nil }

// feeNote has raw JSON whose spelling must be restored, wherever that lies.
type feeNote[Fee any] struct {
	Fees []*Fee
	Note json.RawMessage
}

// To range over the table while another goroutine writes it would end the process. To do so takes an allocation for each entry.
func TestBugFirstDigestsRangeOverASharedMap(t *testing.T) {
	tariffs = map[int]any{}
	for i := range 20_000 {
		tariffs[i] = i
	}
	leavesTableAlone(t, &ratedFee{9, tariffs}, len(tariffs))
	leavesTableAlone(t, &gobbed[feeNote[ratedFee]]{feeNote[ratedFee]{[]*ratedFee{{9, tariffs}}, []byte("[1, 2]")}}, len(tariffs))
	leavesTableAlone(t, &gobbed[feeNote[quotedFee]]{feeNote[quotedFee]{[]*quotedFee{{9, tariffs}}, []byte("[1, 2]")}}, len(tariffs))
}

func leavesTableAlone[S any](t *testing.T, state *S, entries int) {
	var data []byte
	save := func() (err error) {
		if data, err = EncodeStateStamped(state); err == nil {
			data = WithHiddenFields(data, state, 10, func() {})
		}
		return err
	}
	for i, step := range []func() error{save, func() error { return DecodeState(data, new(S)) }} {
		if testing.AllocsPerRun(1, func() {
			if err := step(); err != nil {
				t.Fatal(err)
			}
		}) >= float64(entries) {
			t.Errorf("a %s of a %T has looked into the table", []string{"save", "load"}[i], state)
		}
	}
}

// priceList is a table that other goroutines write, under a lock that no field shows.
var priceList = map[int]euroPrice{}

type pricedAccount struct {
	Owner string
	rates map[int]euroPrice
}

func (a pricedAccount) MarshalJSON() ([]byte, error) { return json.Marshal(of[string]{a.Owner}) }

func (a *pricedAccount) UnmarshalJSON(data []byte) error {
	var w of[string]
	err := json.Unmarshal(data, &w)
	*a = pricedAccount{w.V, priceList}
	return err
}

// To range over the table while another goroutine writes it would end the process. To do so takes an allocation for each entry.
func TestBugJSONStateRangesOverASharedMap(t *testing.T) {
	for i := range 20_000 {
		priceList[i] = euroPrice{i, "EUR"}
	}
	leavesTableAlone(t, &pricedAccount{"paid", priceList}, len(priceList))
}

// rateCards is another such table. Its entries have something for each part of a stamp.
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

// A cardedAccount leads to it in each way that JSON allows. Its marshaler writes only its own card.
type cardedAccount struct {
	Own      rateCard
	Exported map[int]rateCard
	Cached   map[int]rateCard `json:"-"`
	hidden   map[int]rateCard
	within   *of[map[int]rateCard]
	current  *rateCard `json:"-"`
}

func (a cardedAccount) MarshalJSON() ([]byte, error) { return json.Marshal(of[rateCard]{a.Own}) }

func (a *cardedAccount) UnmarshalJSON(data []byte) error {
	var w of[rateCard]
	err := json.Unmarshal(data, &w)
	*a = cardedAccountOf(w.V)
	return err
}

func cardedAccountOf(own rateCard) cardedAccount {
	return cardedAccount{own, rateCards, rateCards, rateCards, &of[map[int]rateCard]{rateCards}, nil}
}

// A shownAccount is binary, and keeps an exported field from its readers.
type shownAccount struct{ Cards map[int]rateCard }

func (*shownAccount) MarshalJSON() ([]byte, error)   { return []byte("{}"), nil }
func (*shownAccount) MarshalBinary() ([]byte, error) { return []byte{1}, nil }
func (a *shownAccount) UnmarshalBinary([]byte) error { a.Cards = rateCards; return nil }

func TestNoWalkEntersASharedMap(t *testing.T) {
	for i := range 20_000 {
		rateCards[i] = rateCard{Name: "card", Terms: []byte("[1, 2]")}
	}
	account := cardedAccountOf(rateCard{Name: `"paid"`, Terms: []byte(`[ "paid" ]`)})
	leavesTableAlone(t, &account, len(rateCards))
	leavesTableAlone(t, &shownAccount{rateCards}, len(rateCards))

	data, _ := EncodeStamped(&account)
	for name, step := range map[string]func(){
		"naming its zeros": func() { WithZeroNames(data, &account) },
		"reading a body":   func() { _ = DecodeRequest([]byte(`{"V":{"Name":"12e456"}}`), new(cardedAccount)) },
	} {
		if testing.AllocsPerRun(1, step) >= float64(len(rateCards)) {
			t.Errorf("%s has looked into the table", name)
		}
	}
}

// An indexedAccount's handler leaves a cache that points at a stored map.
type indexedAccount struct {
	Terms map[string]json.RawMessage
	Index map[string]json.RawMessage `json:"-"`
}

func (a *indexedAccount) UnmarshalJSON(data []byte) error {
	type plain indexedAccount
	return json.Unmarshal(data, (*plain)(a))
}

func TestStoredMapIsNotTakenForSharedBecauseOfACache(t *testing.T) {
	terms := map[string]json.RawMessage{"fees": []byte("[1, 2]")}
	var back indexedAccount
	if data, err := EncodeStamped(indexedAccount{terms, terms}); err != nil || Decode(data, &back) != nil || string(back.Terms["fees"]) != "[1, 2]" {
		t.Errorf("got %q, %v", back.Terms, err)
	}
}

// To range over the table while another goroutine writes it would end the process. A stamp that shows nothing of it has not entered it.
func TestBugSecondDigestsRangeOverASharedMap(t *testing.T) {
	digests := func(table map[int]int) []byte {
		state := &gobbed[of[money.Quote]]{of[money.Quote]{money.NewQuote(900, nil)}}
		data, err := EncodeStateStamped(state)
		if err != nil {
			t.Fatal(err)
		}
		state = &gobbed[of[money.Quote]]{of[money.Quote]{money.NewQuote(900, table)}}
		_, st := cutStamp(WithHiddenFields(data, state, 10, func() {}))
		return st.program
	}
	if !bytes.Equal(digests(nil), digests(map[int]int{1: 1})) {
		t.Error("a save has looked into a table that the form does not keep")
	}
}

var listPrices = map[string]int{"customs": 900}

// A listedAccount pays the list prices. In the next release an account may have its own.
type (
	listedAccount     struct{ rates map[string]int }
	negotiatedAccount listedAccount
)

func (a *listedAccount) MarshalBinary() ([]byte, error) { return []byte{1}, nil }
func (a *listedAccount) UnmarshalBinary([]byte) error   { a.rates = listPrices; return nil }

func (a *negotiatedAccount) MarshalBinary() ([]byte, error) {
	return []byte{1, byte(a.rates["customs"])}, nil
}

func (a *negotiatedAccount) UnmarshalBinary(form []byte) error {
	a.rates = map[string]int{"customs": int(form[1])}
	return nil
}

func TestBugSharedDefaultHidesAStoredMap(t *testing.T) {
	wantFate(t, added, negotiatedAccount{map[string]int{"customs": 250}}, new(listedAccount))
	wantFate(t, fits, listedAccount{map[string]int{"customs": 900}}, new(listedAccount)) // a handler's copy has a digest too
}

type tariffRate struct{ Cents int }

var (
	listTariff   = map[string]tariffRate{"customs": {900}, "storage": {300}}
	tariffWrites int
)

// A listedTariff records the list prices in a gob, and does not read them back. In the next release it may have its own.
type (
	listedTariff struct{ rates map[string]tariffRate }
	ownTariff    listedTariff
	tariffForm   struct {
		Rates map[string]tariffRate
		Nonce [1]byte
	}
)

func (a *listedTariff) UnmarshalBinary([]byte) error { a.rates = listTariff; return nil }
func (a *listedTariff) MarshalBinary() ([]byte, error) {
	tariffWrites++
	return (&gobbed[tariffForm]{tariffForm{a.rates, [1]byte{byte(tariffWrites % 128)}}}).MarshalBinary()
}

func (a *ownTariff) MarshalBinary() ([]byte, error) { return (*listedTariff)(a).MarshalBinary() }
func (a *ownTariff) UnmarshalBinary(form []byte) error {
	var read gobbed[tariffForm]
	err := read.UnmarshalBinary(form)
	a.rates = read.V.Rates
	return err
}

func TestBugSharedDefaultPassesForAMapOfItsSize(t *testing.T) {
	for _, rates := range []map[string]tariffRate{
		{"customs": {250}, "storage": {300}},
		{"customs": {300}, "storage": {900}},
		{"customs": {900}, "storage": {0}},
		{"customs": {900}},
	} {
		wantFate(t, added, ownTariff{rates}, new(listedTariff))
	}
	wantFate(t, fits, ownTariff{maps.Clone(listTariff)}, new(listedTariff))
	wantFate(t, fits, listedTariff{maps.Clone(listTariff)}, new(listedTariff))
}
