package host_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/host"
)

func TestBugParkedMailIsResentForEver(t *testing.T) {
	inWorld(t, func(t *testing.T, w *world) {
		w.moveTo(w.Nodes[1])
		w.Must(w.send("a", note{Line: "1", Tell: "b", Then: &note{Line: "first", Panic: true}}).err)
		w.Must(w.send("a", note{Line: "2", Tell: "b", Then: &note{Line: "second"}}).err)
		time.Sleep(time.Minute)
		var pieces, inquiries atomic.Int64
		w.intercept.Store(new(host.DeliverFunc(func(d *host.Delivery, done func(host.Receipt)) {
			if pieces.Add(int64(len(d.Mail))); d.Inquiry != nil {
				inquiries.Add(1)
			}
			w.host.Load().Receive(d, func(r host.Receipt, _ error) { done(r) })
		})))
		time.Sleep(time.Minute)
		if pieces.Load() > 0 || inquiries.Load() > 60 {
			t.Errorf("in a minute, %d pieces were sent again, and %d inquiries", pieces.Load(), inquiries.Load())
		}
		w.mended = true
		w.moveTo(w.Nodes[2])
		time.Sleep(10 * time.Second)
		w.wantLines("b", "first", "second")
	})
}
