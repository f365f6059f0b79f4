package actor

import (
	"fmt"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

func TestBugATimerIsFoundWithoutASearch(t *testing.T) {
	var e effects
	for round := range 2 {
		for i := range 1000 {
			e.putTimer(app.Timer{Name: fmt.Sprint(i), Message: fmt.Sprint(round)})
		}
	}
	for i, timer := range e.timers {
		if timer.Name != fmt.Sprint(i) || timer.Message != "1" || i >= 1000 {
			t.Fatalf("timer %d is %+v", i, timer)
		}
	}
	if len(e.timerAt) != len(e.timers) {
		t.Errorf("%d of %d timers are in the index", len(e.timerAt), len(e.timers))
	}
}
