package frozen

import (
	"math/big"
	"strconv"
	"testing"

	"github.com/keelhaul/keelhaul/internal/migrate/frozen/testdata/money"
)

// cachingForm has a cache that is no part of its form.
type cachingForm[Cache any] struct {
	Owed  byte
	cache Cache
}

func (c *cachingForm[_]) MarshalBinary() ([]byte, error)    { return []byte{c.Owed}, nil }
func (c *cachingForm[_]) UnmarshalBinary(form []byte) error { c.Owed = form[0]; return nil }

func TestChangedLayoutStopsNoSoundState(t *testing.T) {
	wantFate(t, fits, cachingForm[*int]{Owed: 9, cache: nil}, new(cachingForm[int]))
	wantFate(t, fits, cachingForm[*of[string]]{Owed: 9}, new(cachingForm[of[string]]))

	type (
		before struct{ Owed *big.Int }
		after  struct{ Owed, Paid *big.Int }
	)
	wantFate(t, fits, gobbed[before]{before{big.NewInt(9)}}, new(gobbed[after]))
	wantFate(t, fits, gobbed[after]{after{Owed: big.NewInt(9)}}, new(gobbed[before]))

	money.Rates[1] = 1
	state := &gobbed[money.Live[int]]{money.NewLive[int](900)}
	data, err := EncodeStateStamped(state)
	if err != nil {
		t.Fatal(err)
	}
	data = WithHiddenFields(data, state, 10, func() {})
	money.Today, money.Rates[1] = money.Today+1, 2
	if err := DecodeState(data, new(gobbed[money.Live[string]])); err != nil {
		t.Errorf("fields from the clock and from a shared table stop a state: %v", err)
	}
}

func TestLibrariesAreNotTheProgram(t *testing.T) {
	for pkg, want := range map[string]bool{"main": true, "github.com/keelhaul/keelhaul/actor": true, "math/big": false, "time": false} {
		if inProgram(pkg) != want {
			t.Errorf("inProgram(%q) is not %v", pkg, want)
		}
	}
}

// equalled has no digest, since it compares itself.
type equalled int

func (e equalled) Equal(other equalled) bool    { return e == other }
func (e equalled) MarshalText() ([]byte, error) { return []byte(strconv.Itoa(int(e))), nil }

func TestFieldWithoutADigestIsNotTakenForARenamedOne(t *testing.T) {
	wantFate(t, fits, laterLedger{Owed: 9}, new(firstLedger))
}

type (
	firstLedger struct{ Owed equalled }
	laterLedger struct {
		Owed equalled
		Paid int
	}
)

func (l firstLedger) MarshalBinary() ([]byte, error) { return []byte{byte(l.Owed)}, nil }
func (l laterLedger) MarshalBinary() ([]byte, error) { return []byte{byte(l.Owed)}, nil }

func (l *firstLedger) UnmarshalBinary(form []byte) error { l.Owed = equalled(form[0]); return nil }
func (l *laterLedger) UnmarshalBinary(form []byte) error { l.Owed = equalled(form[0]); return nil }

// countedForm has a hidden field, and counts its readings.
type countedForm struct{ Owed *big.Int }

var countedReadings int

func (c *countedForm) MarshalBinary() ([]byte, error) { return c.Owed.Bytes(), nil }

func (c *countedForm) UnmarshalBinary(form []byte) error {
	c.Owed, countedReadings = new(big.Int).SetBytes(form), countedReadings+1
	return nil
}

func TestLoadDecodesAnUnchangedStateOnce(t *testing.T) {
	readings := func(data []byte) int {
		countedReadings = 0
		if err := DecodeState(data, new(countedForm)); err != nil {
			t.Fatal(err)
		}
		return countedReadings
	}
	state := &countedForm{big.NewInt(9)}
	data, err := EncodeStateStamped(state)
	if err != nil {
		t.Fatal(err)
	}
	if before, after := readings(data), readings(WithHiddenFields(data, state, 10, func() {})); after != before {
		t.Errorf("its hidden fields make a load decode a state %d times, and not %d", after, before)
	}
}
