//go:build openbugs

package actor_test

import (
	"cmp"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
)

// Not even the declaration frees it, though that says how it is to be read.
func TestBugValueFromBeforeAFoldCanBeRead(t *testing.T) {
	type (
		first struct{ Weight int }
		tared struct{ Weight, Tare int }
		third first
	)
	actor.SameMeaning[tared, third]()
	reader := refundsOf[third](t, actor.Convert(func(old tared) (third, error) { return third{old.Weight + cmp.Or(old.Tare, 2200)}, nil }))
	if err := reader.readRequest(refundsOf[first](t).request); err != nil {
		t.Errorf("a value from before the fold is refused: %v", err)
	}
}
