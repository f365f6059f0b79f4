package frozen_test

import (
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

func TestBugAddedFieldStopsValuesBesideAConvert(t *testing.T) {
	d := &depot{t: t, stamp: true}
	put(d, bareInvoice{"812"}, actor.Convert(func(old centsInvoice) (bareInvoice, error) { return bareInvoice{old.Number}, nil }))
	if got, err := get[feeInvoice](d, fromCents); err != nil || got != (feeInvoice{Number: "812"}) {
		t.Errorf("after a field was added: %v, %v", got, err)
	}
}
