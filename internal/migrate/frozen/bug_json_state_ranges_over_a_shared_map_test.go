package frozen

import (
	"encoding/json"
	"testing"
)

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
