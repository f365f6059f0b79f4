//go:build openbugs

package actor_test

import "testing"

// The same stamp is left by a type that came after the second and removed its field, if its Convert came late.
func TestBugConvertRefusesValuesFromBeforeItsField(t *testing.T) {
	d := &depot{t: t, stamp: true}
	put(d, bareInvoice{"812"})
	if _, err := get[feeInvoice](d, fromCents); err != nil {
		t.Errorf("a value from before the field is refused: %v", err)
	}
}
