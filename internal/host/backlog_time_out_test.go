package host_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/host"
)

// The answers wait behind a note that is under way, and has not failed. Only mail that is parked may put a time-out off.
func TestBacklogPutsNoTimeOutOff(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
		over := make(chan struct{})
		defer close(over)
		w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
			if d.To.Key == "a" && d.Inquiry == nil {
				go func() {
					<-over
					done(host.Receipt{})
				}()
			} else {
				w.receive(d, done)
			}
		})))
		w.tell("b", "a", note{Line: "first"})
		const questions = 4
		for i := range questions {
			w.begin("a", fmt.Sprint(i), "", note{Errand: &errand{Ask: "b", Within: 2 * time.Second}})
			time.Sleep(time.Second)
		}
		time.Sleep(15 * time.Second)
		state, err := w.read("a")
		if w.Must(err); state.Position != 2*questions {
			t.Errorf("%d questions have not timed out", 2*questions-state.Position)
		}
	})
}
