package witness

import (
	"testing"

	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// An empty disk that is never admitted leaves the page as it was: proof for the true disk, and against its copies.
func TestPageOutlastsADiskThatNeverEnrols(t *testing.T) {
	runThree(t, func(a, b, c *node) {
		old := b.copyDisk()
		b.write()
		stop(a, b)
		current := b.files
		b.wipe()
		b.write()
		stop(b)

		b.files = old
		b.restart("none yet from n0")
		if b.disk.Origin().Verdict != disk.PageAhead {
			t.Error("the page does not convict the old copy")
		}
		stop(b)
		b.files = current
		b.restart("trusted")
	})
}
