package frozen

import (
	"cmp"
	"encoding/json"
	"math/big"
	"testing"
	"time"
)

// bid sorts by its price, and forgets its bidder.
type bid struct {
	Price  int
	Bidder string
}

func (b bid) Cmp(other bid) int                { return cmp.Compare(b.Price, other.Price) }
func (b bid) MarshalJSON() ([]byte, error)     { return json.Marshal(b.Price) }
func (b *bid) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &b.Price) }

func TestBugCmpPassesForEquality(t *testing.T) {
	for _, c := range []struct {
		value any
		want  string
	}{
		{bid{9, "ada"}, "bid.Bidder would not be read back"},
		{bid{Price: 9}, ""},
		{new(big.Float).SetPrec(256).SetInt64(1e18), "precision"},
		{new(big.Float).SetInt64(5).SetMode(big.ToZero), "rounding mode"},
		{new(big.Float).SetInt64(1e18), ""},
		{new(big.Float), ""},
		{big.NewRat(4, 2), ""},
	} {
		_, err := Encode(c.value)
		wantError(t, c.value, err, c.want)
	}
}

func TestBugTimeLosesItsOffset(t *testing.T) {
	at := time.Date(2027, 3, 1, 8, 30, 0, 0, time.FixedZone("", 9*3600+60)) // which is no machine's own
	_, err := Encode(millis(at))
	wantError(t, "as a number", err, "convert it to UTC")
	for _, sound := range []any{millis(at.UTC()), millis(at.Local()), own[time.Time]{at}} {
		_, err := Encode(sound)
		wantError(t, sound, err, "")
	}
}

func TestBugHiddenFieldPassesForItsEqual(t *testing.T) {
	type (
		before struct{ Paid bool }
		after  struct {
			Paid    bool
			Suspect bool `json:"-"`
		}
	)
	wantFate(t, added, gobbed[after]{after{true, true}}, new(gobbed[before]))
	wantFate(t, added, gobbed[[]after]{[]after{{}, {true, true}}}, new(gobbed[[]before]))
	wantFate(t, fits, gobbed[after]{after{Paid: true}}, new(gobbed[before]))
}
