//go:build openbugs

package frozen

import (
	"encoding/json"
	"testing"
	"time"
)

// An undatedPrice has always had its date, and a datedPrice begins to store it.
type (
	undatedPrice struct {
		cents int64
		since time.Time
	}
	datedPrice     undatedPrice
	datedPriceWire struct {
		Cents int64
		Since time.Time
	}
)

var firstTariff = time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)

func (p undatedPrice) MarshalJSON() ([]byte, error) {
	return json.Marshal(struct{ Cents int64 }{p.cents})
}

func (p datedPrice) MarshalJSON() ([]byte, error) {
	return json.Marshal(datedPriceWire{p.cents, p.since})
}

func (p *undatedPrice) UnmarshalJSON(data []byte) error { return (*datedPrice)(p).UnmarshalJSON(data) }

func (p *datedPrice) UnmarshalJSON(data []byte) error {
	w := datedPriceWire{Since: firstTariff}
	err := json.Unmarshal(data, &w)
	*p = datedPrice{w.Cents, w.Since}
	return err
}

func TestBugDefaultOfATimeIsRefused(t *testing.T) {
	_, from9, _ := saved(t, undatedPrice{900, firstTariff})
	if got, err := fateOf(from9, new(datedPrice)); got != fits {
		t.Errorf("a sound change is refused: %v", err)
	}
}

func TestBugSoundChangesAreNewlyRefused(t *testing.T) {
	if _, err := fate(t, euroPrice{900, "EUR"}, new(anyPrice)); err != nil {
		t.Errorf("a sound change is refused: %v", err)
	}
}
