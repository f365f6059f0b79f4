package disk

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A few hundred erasures ask for more spans than one round takes.
func TestPurgeGoesOnUntilEveryRequestIsMet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		files := vfs.NewMem()
		d := mustOpen(t, files)
		defer d.Close()
		bury(t, d)
		writeOut(t, d, func(b *Batch) {
			for i := range purgeSpans {
				b.Purge(Span{Start: fmt.Appendf(nil, "a%05d", i), End: fmt.Appendf(nil, "a%05d.", i)})
			}
			erase(b)
		})
		time.Sleep(2 * firstPurge)
		must(t, d.maintenance.purger.requests(func(key []byte, _ Span) bool {
			t.Errorf("request %q is left for the next hour", key)
			return false
		}))
	})
}
