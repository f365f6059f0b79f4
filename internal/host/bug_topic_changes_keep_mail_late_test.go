package host_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/host"
)

// A pair sends two kinds by turns while nothing gets through. Each change of topic in that backlog would cost a wait.
func TestBugTopicChangesKeepMailLate(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
		var open atomic.Bool
		var changes atomic.Int32
		w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
			if !open.Load() {
				done(host.Receipt{})
				return
			}
			if d.To.Key == "b" && len(d.Mail) > 0 && d.Mail[0].AfterTopic != 0 {
				changes.Add(1)
			}
			w.receive(d, done)
		})))
		const pieces = 40
		for i := range pieces {
			if i/4%2 == 0 {
				w.tell("a", "b", note{Line: fmt.Sprint(i)})
			} else {
				w.begin("a", fmt.Sprint(i), "", note{Errand: &errand{Ask: "b", Within: time.Hour}})
			}
			time.Sleep(600 * time.Millisecond)
		}
		open.Store(true)
		time.Sleep(15 * time.Second)
		state, err := w.read("b")
		if w.Must(err); state.Position != pieces || changes.Load() > 1 {
			t.Errorf("%d pieces of %d have come, with %d changes of topic", state.Position, pieces, changes.Load())
		}
	})
}
