//go:build openbugs

package actor_test

import "testing"

// No number has changed, and 0 still stands for what it did. But the reader is just like one that has given "booked" another number and name.
func TestBugEnumCannotRetireItsZero(t *testing.T) {
	d := &depot{t: t, stamp: true}
	put(d, staged[oldStage]{0})
	barredStages = append([]string{""}, oldStages[1:]...)
	if _, err := get[staged[barredStage]](d); err != nil {
		t.Errorf("a sound change is refused: %v", err)
	}
}
