package app

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// However late it fires, a timer is next due in the millisecond of its next exact beat.
func TestRepeatKeepsTheExactBeat(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		beat := time.Unix(1e9, rapid.Int64Range(0, 1e9).Draw(t, "first"))
		every := time.Duration(rapid.Int64Range(1e6, 1e10).Draw(t, "every"))
		timer := Timer{Name: "beat", Message: "m", Every: every}.At(beat)
		for _, lateMs := range rapid.SliceOfN(rapid.Int64Range(0, 2000), 1, 200).Draw(t, "lateMs") {
			nowMs := timer.DueMs + lateMs
			for !beat.After(time.UnixMilli(nowMs)) {
				beat = beat.Add(every)
			}
			var out Output
			out.Repeat(timer, nowMs)
			timer = out.Timers[0]
			if late := time.UnixMilli(timer.DueMs).Sub(beat); late < 0 || late >= time.Millisecond {
				t.Fatalf("due %v after its beat", late)
			}
		}
	})
}
