package frozen_test

import (
	"errors"
	"slices"
	"testing"
)

// A barredStage can no longer write its zero. It reads the names in barredStages.
type barredStage int

var barredStages []string

func (s barredStage) MarshalText() ([]byte, error) {
	if s == 0 {
		return nil, errors.New("no stage")
	}
	return []byte(barredStages[s]), nil
}

func (s *barredStage) UnmarshalText(name []byte) error {
	*s = barredStage(slices.Index(barredStages, string(name)))
	if *s < 0 && barredStages[0] == "any other" {
		*s = 0
	} else if *s < 0 {
		return errors.New("no such stage")
	}
	return nil
}

func TestBugEnumCannotStopWritingItsZero(t *testing.T) {
	d := &depot{t: t, stamp: true}
	put(d, staged[oldStage]{0})
	barredStages = oldStages
	_, err := get[staged[barredStage]](d)
	wantNoError(t, "booked is still 0", err)

	for _, barredStages = range [][]string{{"", "booked", "shipped"}, {"", "shipped", "reserved"}, {"any other", "shipped"}} {
		_, err = get[staged[barredStage]](d)
		wantNewer(t, "booked would be read as no stage", err)
	}
}
