//go:build openbugs

package membership

import (
	"testing"
	"testing/synctest"
	"time"
)

// Two other machines have the right time, and a round trip to either takes 3.2 s. In one world our clock is right too,
// and our questions are slow. In the other ours is 3 s behind, and their answers are slow. The node sees the same in both.
func TestBugSlowAnswersMoveNow(t *testing.T) {
	const at, own = instant(1 << 60), int64(1 << 50)
	synctest.Test(t, func(t *testing.T) {
		m := &Membership{clock: clock{started: time.Now(), origin: at, slept: func() time.Duration { return 0 }}}
		m.cfg.Env.Now = func() time.Time { return time.Unix(0, own) }
		told := time.Unix(0, own).Add(-100 * time.Millisecond)
		for _, machine := range []string{"second", "third"} {
			m.wallClocks.note(machine, told.UnixNano(), 0, at.add(-3200*time.Millisecond), at)
		}
		now, _ := m.Time()
		for _, answerTook := range []time.Duration{100 * time.Millisecond, 3100 * time.Millisecond} {
			if off := now.Sub(told.Add(answerTook)); off.Abs() > time.Second {
				t.Errorf("where the answers took %v, a turn's time is off by %v", answerTook, off)
			}
		}
	})
}
