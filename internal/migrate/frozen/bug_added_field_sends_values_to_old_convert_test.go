package frozen_test

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// Two types with methods, which have one shape and do not read each other's text.
type (
	euros int64
	marks int64
)

func (e euros) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "EUR %d", int64(e)), nil }
func (m marks) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "DEM %d", int64(m)), nil }

func (e *euros) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "EUR %d", (*int64)(e))
	return err
}

func (m *marks) UnmarshalText(text []byte) error {
	_, err := fmt.Sscanf(string(text), "DEM %d", (*int64)(m))
	return err
}

type (
	roadFee[Amount, Axles any] struct {
		Amount Amount
		Axles  Axles
	}
	notedFee struct {
		Amount euros
		Axles  int
		Note   string `json:",omitzero"`
	}
)

func TestBugAddedFieldSendsValuesToOldConvert(t *testing.T) {
	t.Run("from a number", afterRetypeFrom[int64])
	t.Run("from a type with methods", afterRetypeFrom[marks])
}

// afterRetypeFrom has a first release with some Amount, a second with euros, and two third ones with changes that are free.
func afterRetypeFrom[Amount ~int64](t *testing.T) {
	type first = roadFee[Amount, int]
	d := &depot{t: t, stamp: true}
	for _, save := range []func(){
		func() { put(d, first{10, 2}) },
		func() {
			put(d, roadFee[euros, int]{5, 2}, actor.Convert(func(first) (roadFee[euros, int], error) { return roadFee[euros, int]{}, nil }))
		},
	} {
		save()
		noted, err := get[notedFee](d, actor.Convert(func(old first) (notedFee, error) {
			return notedFee{Amount: euros(old.Amount / 2), Axles: old.Axles}, nil
		}))
		if err != nil || noted != (notedFee{Amount: 5, Axles: 2}) {
			t.Errorf("with a new field it is read as %+v, %v", noted, err)
		}
		pointed, err := get[roadFee[euros, *int]](d, actor.Convert(func(old first) (roadFee[euros, *int], error) {
			return roadFee[euros, *int]{euros(old.Amount / 2), &old.Axles}, nil
		}))
		if err != nil || pointed.Amount != 5 {
			t.Errorf("with a pointer it is read as %+v, %v", pointed, err)
		}
	}
}

func TestStampStillChoosesAFormBesideMethods(t *testing.T) {
	d := &depot{t: t, stamp: true}
	put(d, roadFee[euros, *int]{5, new(2)})
	read, err := get[roadFee[euros, int]](d, actor.Convert(func(old roadFee[euros, *int]) (roadFee[euros, int], error) {
		return roadFee[euros, int]{old.Amount, *old.Axles + 1}, nil
	}))
	if err != nil || read.Axles != 3 {
		t.Errorf("it is read as %+v, %v", read, err)
	}
}
