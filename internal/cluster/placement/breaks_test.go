package placement

import (
	"testing"
	"time"
)

func TestBreaksAreAllDatedUnlessOneIsOldOrDropped(t *testing.T) {
	founded := Settings{ClusterVersion: 12, History: 1, CallsReleased: 1}
	restored := func(s Settings, times int) Settings {
		for range times {
			s.CallHoldsMs = s.WithHoldFrom(time.UnixMilli(1000 * int64(s.History)))
			s.History++
		}
		return s
	}
	held := Settings{ClusterVersion: 12, History: 2, CallsReleased: 1}
	released := Settings{ClusterVersion: 12, History: 2, CallsReleased: 2, CallsReleasedMs: 500}
	for name, c := range map[string]struct {
		Settings
		want bool
	}{
		"it has had none":                 {founded, true},
		"it has had as many as are kept":  {restored(founded, keptHolds-1), true},
		"it has had more":                 {restored(founded, keptHolds+1), false},
		"an old one holds calls":          {held, false},
		"an old one is released":          {released, false},
		"a dated one follows an old hold": {restored(held, 1), false},
		"a dated one follows its release": {restored(released, 1), false},
	} {
		if got := c.AllBreaksDated(); got != c.want {
			t.Errorf("%s: got %t with %v", name, got, c.CallHoldsMs)
		}
	}
}
