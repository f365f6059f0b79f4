package frozen

import (
	"encoding/json"
	"testing"
)

type plainTerms struct {
	AutoPay  bool   `json:",omitempty"`
	Currency string `json:",omitzero"`
	Limit    *int   `json:",omitempty"`
}

// checkedTerms and defaultTerms have one shape.
type (
	checkedTerms plainTerms
	defaultTerms plainTerms
	// mendedTerms has the other usual way to give a default.
	mendedTerms plainTerms
	// lateTerms works a field out from the clock.
	lateTerms plainTerms
)

func (c *checkedTerms) UnmarshalJSON(data []byte) error {
	return json.Unmarshal(data, (*plainTerms)(c))
}

func (d *defaultTerms) UnmarshalJSON(data []byte) error {
	*d = defaultTerms{true, "EUR", new(0)}
	return json.Unmarshal(data, (*plainTerms)(d))
}

func (m *mendedTerms) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*plainTerms)(m))
	if m.Currency == "" {
		m.Currency = "EUR"
	}
	return err
}

func (l *lateTerms) UnmarshalJSON(data []byte) error {
	err := json.Unmarshal(data, (*plainTerms)(l))
	l.AutoPay = l.AutoPay || booksDays > *l.Limit
	return err
}

func TestBugNewDefaultReplacesAStoredZero(t *testing.T) {
	for _, stored := range []plainTerms{{false, "NOK", new(5)}, {true, "", new(5)}, {true, "NOK", nil}} {
		everywhere[defaultTerms](t, added, stored)
		everywhere[defaultTerms](t, added, checkedTerms(stored))
	}
	everywhere[mendedTerms](t, added, plainTerms{})
	everywhere[defaultTerms](t, fits, plainTerms{true, "NOK", new(5)})
	everywhere[defaultTerms](t, fits, struct{ AutoPay bool }{}) // the other fields are new
	wantFate(t, fits, lateTerms{Limit: new(booksDays)}, new(lateTerms))
}
