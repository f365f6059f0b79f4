package host_test

import (
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// No note gets through, as behind an endless backlog of them. A question must wait only if a note of its own pair does.
func TestBugMailWaitsBehindAnotherKind(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.tell("a", "b", note{Line: "long ago"})
		time.Sleep(time.Second)
		w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
			if d.Topic == journal.TopicOf("diary", "note", false) {
				done(host.Receipt{})
			} else {
				w.receive(d, done)
			}
		})))
		ask := errand{Ask: "b", Query: note{Line: "q"}, Within: time.Hour}
		w.run("a", "ask", ask)
		w.tell("saved", "b", note{Line: "1"})
		w.run("saved", "ask", ask)
		unsaved := w.begin("unsaved", "tell", "", note{Tell: "c", Then: &note{Line: "2"}})
		w.run("unsaved", "ask", errand{Ask: "c", Query: note{Line: "r"}, Within: time.Hour})
		w.Must((<-unsaved).err)
		time.Sleep(5 * time.Second)
		w.wantLines("b", "long ago", "q")

		// A receiver that has been recovered would take a question that came first for the oldest mail.
		w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
			if len(d.Mail) > 0 && d.Mail[0].Message == "query" {
				t.Errorf("the question of %s has set out before its note", d.From)
			}
			w.receive(d, done)
		})))
		time.Sleep(5 * time.Second)
		w.wantLines("b", "long ago", "q", "1", "q")
		w.wantLines("c", "2", "r")
	})
}
