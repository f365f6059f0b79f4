package env

import (
	"testing"
	"time"
)

func TestSleepIsCountedAndAStepOfTheWallClockIsNot(t *testing.T) {
	var gap, slept time.Duration
	asked := 0
	m := sleepMeter{gap: func() time.Duration { return gap }, kernel: func() time.Duration { asked++; return slept }}
	for _, step := range []struct {
		what       string
		jump, nap  time.Duration
		wantAsking int
	}{
		{"nothing", time.Millisecond, 0, 0},
		{"a step forward", 24 * time.Hour, 0, 1},
		{"a step back", -48 * time.Hour, 0, 2},
		{"sleep", time.Minute, time.Minute, 3},
		{"nothing", 0, 0, 3},
	} {
		gap, slept = gap+step.jump, slept+step.nap
		if got := m.read(); got != slept || asked != step.wantAsking {
			t.Errorf("after %s it counts %v and not %v, and has asked the kernel %d times", step.what, got, slept, asked)
		}
	}
}
