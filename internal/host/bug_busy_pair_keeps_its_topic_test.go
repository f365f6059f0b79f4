package host_test

import (
	"fmt"
	"sync/atomic"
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

// A pair changes its topic to and fro while its first note cannot be delivered, and its host changes. Nothing may leave ahead of that note.
func TestMailUnderANewTopicWaitsForTheOld(t *testing.T) {
	inRoomyWorld(t, func(t *testing.T, w *world) {
		var open atomic.Bool
		var last atomic.Uint64
		w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
			if d.To.Key == "b" && len(d.Mail) > 0 {
				if first := d.Mail[0].Number; first > last.Load()+1 {
					t.Errorf("piece %d has left after piece %d", first, last.Load())
				} else if !open.Load() {
					done(host.Receipt{})
					return
				}
				last.Store(max(last.Load(), d.Mail[len(d.Mail)-1].Number))
			}
			w.receive(d, done)
		})))
		const rounds, each = 5, 4
		for i := range rounds * each {
			if i/each%2 == 0 {
				w.tell("a", "b", note{Line: fmt.Sprint(i)})
			} else {
				w.begin("a", fmt.Sprint(i), "", note{Errand: &errand{Ask: "b", Within: time.Hour}})
			}
			time.Sleep(600 * time.Millisecond)
		}
		w.moveTo(w.Nodes[1])
		time.Sleep(5 * time.Second)
		open.Store(true)
		time.Sleep(30 * time.Second)
		state, err := w.read("b")
		if w.Must(err); state.Position != rounds*each {
			t.Errorf("%d pieces of %d have come", state.Position, rounds*each)
		}
	})
}
