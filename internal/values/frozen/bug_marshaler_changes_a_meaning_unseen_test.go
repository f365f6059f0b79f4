//go:build openbugs

package frozen

import (
	"encoding/json"
	"testing"

	"github.com/keelhaul/keelhaul/internal/values/frozen/testdata/money"
)

// optedOut is a vetted[bool] whose default is true, and is left out.
type optedOut zeroless[bool]

func (o optedOut) MarshalJSON() ([]byte, error) {
	if o.V {
		return []byte("{}"), nil
	}
	return []byte(`{"V":false}`), nil
}

func (o *optedOut) UnmarshalJSON(data []byte) error {
	o.V = true
	return json.Unmarshal(data, (*zeroless[bool])(o))
}

// In tradedCaps both fields are renamed, they have changed places, and the fee has the limit's pointer.
type (
	firstCaps struct {
		limit *int
		fee   int
	}
	tradedCaps struct {
		charge  *int
		ceiling int
	}
	capsWire[Limit, Fee any] struct {
		Limit Limit `json:",omitempty"`
		Fee   Fee   `json:",omitempty"`
	}
)

func (c firstCaps) MarshalJSON() ([]byte, error) {
	return json.Marshal(capsWire[*int, int]{c.limit, c.fee})
}

func (c tradedCaps) MarshalJSON() ([]byte, error) {
	return json.Marshal(capsWire[int, *int]{c.ceiling, c.charge})
}

func (c *firstCaps) UnmarshalJSON(data []byte) error {
	var w capsWire[*int, int]
	err := json.Unmarshal(data, &w)
	*c = firstCaps{w.Limit, w.Fee}
	return err
}

func (c *tradedCaps) UnmarshalJSON(data []byte) error {
	var w capsWire[int, *int]
	err := json.Unmarshal(data, &w)
	*c = tradedCaps{w.Fee, w.Limit}
	return err
}

func TestBugMarshalerChangesAMeaningUnseen(t *testing.T) {
	for what, c := range map[string][2]any{
		"a false that becomes the omitted default": {vetted[bool]{}, new(optedOut)},
		"no limit, which becomes a limit of 0":     {firstCaps{}, new(tradedCaps)},
		"an amount that becomes the tax":           {gobbed[of[money.Gross]]{of[money.Gross]{money.NewGross(900, 180)}}, new(gobbed[of[money.Swapped]])},
	} {
		if got, _ := checkedFate(t, c[0], c[1]); got == fits {
			t.Errorf("%s is read with another meaning", what)
		}
	}
}
