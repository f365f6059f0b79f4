package host_test

import (
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// A job that waits for the small workspace is woken when its actor gives back a claim on the large one.
//
// Here a failed send holds that claim until a majority has confirmed its answer, and a timer waits behind
// it, with no deadline. While one claim waits no other may grow, so the whole host depends on that wake-up.
func TestBugWorkspaceStall(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		twoKiB := strings.Repeat("x", 2<<10)
		w.Must((<-w.begin("bystander", "first", "", note{Line: twoKiB})).err)
		w.Net.SetConditions(memnet.Conditions{Delay: time.Millisecond})

		// The timer falls due while a handler runs whose turn turns out too large.
		w.Must((<-w.begin("victim", "set", "", note{Line: twoKiB, In: 50 * time.Millisecond, Then: &note{Line: "fired"}})).err)
		w.wantCode(<-w.begin("victim", "too large", "", note{Line: "x", Repeat: limits.Output, Hang: 100 * time.Millisecond}), api.CodeHandlerFailed)

		time.Sleep(10 * time.Minute)
		if used := w.node.Metric("keelhaul_host_working_bytes"); used != 0 {
			t.Logf("the workspace has %v bytes in use", used)
		}
		if _, err := w.read("bystander"); err != nil {
			t.Errorf("ten idle minutes later, a read of another actor got: %v", err)
		}
		select {
		case a := <-w.begin("bystander", "second", "", note{Line: "second"}):
			if a.err != nil {
				t.Errorf("ten idle minutes later, a send to another actor got: %v", a.err)
			}
		case <-time.After(time.Minute):
			t.Error("ten idle minutes later, a send to another actor got no answer")
		}
		if state, _ := w.read("victim"); state.Position != 2 {
			t.Errorf("the timer has not fired, or its actor cannot be read: position %d", state.Position)
		}
	})
}
