package admission

import (
	"testing"
	"testing/synctest"
)

func TestAClaimThatWaitsForItsOwnHolderHoldsUpNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		small, large, holder := NewBudget(100), NewBudget(1000), &Holder{Share: 1}
		elsewhere, own, other := large.Claim(holder), small.Claim(holder), small.Claim(nil)
		elsewhere.Set(500)
		served := make(chan bool, 1)
		go func() { served <- own.Wait(t.Context(), Promised, 10) }()
		if synctest.Wait(); !other.Grow(50) {
			t.Error("another holder was refused by an empty budget")
		}
		elsewhere.Set(60) // which would fit an empty budget, so it joins the line
		if synctest.Wait(); len(served) > 0 {
			t.Error("it was served without room")
		}
		elsewhere.Release()
		if synctest.Wait(); len(served) == 0 {
			t.Error("its holder's release in another budget did not wake it")
		}
	})
}
