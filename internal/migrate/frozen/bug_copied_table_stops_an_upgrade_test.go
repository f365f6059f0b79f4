package frozen

import (
	"maps"
	"reflect"
	"testing"
)

// checksums stands for that of an inner gob, which differs from one process to the next.
var checksums = 1

// A summedAccount's form does not hold its rates. That of a bargainedAccount does.
type (
	summedAccount struct {
		Cents int
		rates map[int]euroPrice
	}
	bargainedAccount summedAccount
	summedForm       struct{ Sum, Cents int }
	bargainedForm    struct{ Sum, Cents, Customs int }
)

var summedRates map[int]euroPrice

func (a *summedAccount) MarshalBinary() ([]byte, error) {
	return (&gobbed[summedForm]{summedForm{checksums, a.Cents}}).MarshalBinary()
}

func (a *summedAccount) UnmarshalBinary(form []byte) error {
	var read gobbed[summedForm]
	err := read.UnmarshalBinary(form)
	*a = summedAccount{read.V.Cents, summedRates}
	return err
}

func (a *bargainedAccount) MarshalBinary() ([]byte, error) {
	return (&gobbed[bargainedForm]{bargainedForm{checksums, a.Cents, a.rates[0].cents}}).MarshalBinary()
}

func (a *bargainedAccount) UnmarshalBinary(form []byte) error {
	var read gobbed[bargainedForm]
	err := read.UnmarshalBinary(form)
	*a = bargainedAccount{read.V.Cents, map[int]euroPrice{0: {read.V.Customs, "EUR"}}}
	return err
}

// savedWithEveryDigest returns what the releases up to version 8 stored at cluster versions 6 and 8. They gave a digest to a handler's copy of a table.
func savedWithEveryDigest(state Binary) [][]byte {
	form, _ := state.MarshalBinary()
	v := reflect.ValueOf(state).Elem()
	back := reflect.New(v.Type())
	_ = back.Interface().(Binary).UnmarshalBinary(form)
	data := withDigests(form, v, back.Elem(), sightOf(v.Type()))
	return [][]byte{data, WithHiddenFields(data, state, 8, func() {})}
}

func TestBugCopiedTableStopsAnUpgrade(t *testing.T) {
	checksums, summedRates = 1, map[int]euroPrice{0: {900, "EUR"}}
	saved := savedWithEveryDigest(&summedAccount{5, maps.Clone(summedRates)})
	checksums++
	for _, data := range saved {
		if err := DecodeState(data, new(summedAccount)); err != nil {
			t.Errorf("the unchanged program cannot read it: %v", err)
		}
	}
	summedRates[0] = euroPrice{950, "EUR"}
	if err := DecodeState(saved[0], new(summedAccount)); err != nil {
		t.Errorf("the unchanged program cannot read it once the table has changed: %v", err)
	}
}

// A quotingAccount writes the table's rate where a bargainedAccount has its own.
type quotingAccount summedAccount

func (a *quotingAccount) MarshalBinary() ([]byte, error) {
	return (&bargainedAccount{a.Cents, summedRates}).MarshalBinary()
}

func (a *quotingAccount) UnmarshalBinary(form []byte) error {
	return (*summedAccount)(a).UnmarshalBinary(form)
}

func TestOwnMapDoesNotPassForATableThatHasChanged(t *testing.T) {
	summedRates = map[int]euroPrice{0: {900, "EUR"}}
	wantFate(t, added, bargainedAccount{5, map[int]euroPrice{0: {250, "EUR"}}}, new(quotingAccount))
}

func TestOwnMapDoesNotPassForACopiedTable(t *testing.T) {
	summedRates = map[int]euroPrice{}
	for i := range 20_000 {
		summedRates[i] = euroPrice{900, "EUR"}
	}
	for _, data := range savedWithEveryDigest(&bargainedAccount{5, map[int]euroPrice{0: {250, "EUR"}}}) {
		if testing.AllocsPerRun(1, func() {
			if got, err := fateOf(data, new(summedAccount)); got != added {
				t.Errorf("it fares as %d: %v", got, err)
			}
		}) >= float64(len(summedRates)) {
			t.Error("the load has looked into the table")
		}
	}
}
