package host_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/host"
	"github.com/keelhaul/keelhaul/internal/journal"
)

// A host of an earlier release knows no inquiries, and must get the mail itself.
func TestBugParkedMailIsResentForEver(t *testing.T) {
	for _, version := range []uint32{journal.InquiriesVersion, journal.InquiriesVersion - 1} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			inWorld(t, func(t *testing.T, w *world) {
				w.version = version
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
				if known := version >= journal.InquiriesVersion; known && pieces.Load() > 0 || !known && inquiries.Load() > 0 || inquiries.Load() > 60 {
					t.Errorf("in a minute, %d pieces were sent again, and %d inquiries", pieces.Load(), inquiries.Load())
				}
				w.mended = true
				w.moveTo(w.Nodes[2])
				time.Sleep(10 * time.Second)
				w.wantLines("b", "first", "second")
			})
		})
	}
}
