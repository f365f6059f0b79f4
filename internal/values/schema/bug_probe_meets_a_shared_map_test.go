//go:build openbugs

package schema

import (
	"encoding/json"
	"testing"
)

// A watchedRate notes when an entry of the table is compared.
type watchedRate struct {
	Cents   int
	inTable bool
}

var (
	standardRates = map[string]watchedRate{"sea": {900, true}}
	tableWasRead  bool
)

// MarshalJSON is here since only a type with a marshaler is compared by its Equal.
func (r watchedRate) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct{ Cents int }{r.Cents})
}

func (r watchedRate) Equal(other watchedRate) bool {
	tableWasRead = tableWasRead || r.inTable || other.inTable
	return r == other
}

// A ratedAccount has the table, unless its JSON says that it has rates of its own.
type (
	ratedAccount struct{ rates map[string]watchedRate }
	ratedWire    struct {
		Plan  string
		Rates map[string]watchedRate
	}
)

func (a ratedAccount) MarshalJSON() ([]byte, error) { return json.Marshal(ratedWire{"own", a.rates}) }

func (a *ratedAccount) UnmarshalJSON(data []byte) error {
	var w ratedWire
	err := json.Unmarshal(data, &w)
	if a.rates = w.Rates; w.Plan != "own" {
		a.rates = standardRates
	}
	return err
}

func TestBugProbeMeetsASharedMap(t *testing.T) {
	_, err := EncodeStamped(ratedAccount{map[string]watchedRate{"sea": {Cents: 700}}})
	if wantError(t, "saving", err, ""); tableWasRead {
		t.Error("a probe has looked into the table")
	}
}
