//go:build openbugs

package host_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// A pair's one note is long delivered, and it has asked questions ever since. Then no note gets through, as behind an endless backlog of them.
func TestBugBusyPairKeepsItsTopic(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
		for _, n := range w.Nodes {
			n.DelaySyncs(20 * time.Millisecond)
		}
		w.tell("a", "b", note{Line: "long ago"})
		const questions = 300
		for i := range questions {
			if i == questions-50 {
				w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
					if d.Topic == journal.TopicOf("diary", "note", false) {
						done(host.Receipt{})
					} else {
						w.receive(d, done)
					}
				})))
			}
			w.begin("a", fmt.Sprint(i), "", note{Errand: &errand{Ask: "b", Within: time.Hour}})
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(20 * time.Second)
		state, err := w.read("b")
		if w.Must(err); state.Position != 1+questions {
			t.Errorf("%d questions wait behind the notes of others", 1+questions-state.Position)
		}
	})
}
