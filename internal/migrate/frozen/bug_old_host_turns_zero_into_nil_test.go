package frozen_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

type allowance[T any] struct {
	Limit T `json:",omitempty"`
}

func TestBugOldHostTurnsZeroIntoNil(t *testing.T) {
	type (
		ints     = []allowance[int]
		pointers = []allowance[*int]
	)
	d := &depot{t: t, stamp: true}
	put(d, ints{{0}, {7}})
	for range 2 {
		change(d, func(*pointers) {})
	}
	if got, err := get[ints](d); err != nil || got[0].Limit != 0 || got[1].Limit != 7 {
		t.Errorf("the release that wrote the zero gets %v, %v", got, err)
	}

	for what, edit := range map[string]func(*pointers){
		"a nil in place of a number": func(p *pointers) { (*p)[1].Limit = nil },
		"a new nil":                  func(p *pointers) { *p = append(*p, allowance[*int]{}) },
	} {
		put(d, ints{{0}, {7}})
		change(d, edit)
		change(d, func(*pointers) {})
		_, err := get[ints](d)
		wantNewer(t, what, err)
	}
}

func TestConvertMaySayWhatANilBecomes(t *testing.T) {
	d := &depot{t: t, stamp: true}
	put(d, allowance[*int]{})
	got, err := get[allowance[int]](d, actor.Convert(func(allowance[*int]) (allowance[int], error) { return allowance[int]{-1}, nil }))
	if err != nil || got.Limit != -1 {
		t.Errorf("got %v, %v", got, err)
	}
}
