package disk

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The disk's reserve is 256 MiB, and it is near that below 320.
func TestAHolderIsEndedBeforeItHoldsTurnsBack(t *testing.T) {
	for name, c := range map[string]struct{ foundMiB, lastMiB uint64 }{
		"on a roomy disk":                    {700, 320},
		"near the reserve":                   {316, 286},
		"on a disk that was full without it": {200, 100},
	} {
		t.Run(name, func(t *testing.T) {
			var hs Holders
			review := func(mib uint64) { hs.review(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: mib << 20}, 4<<20) }
			review(c.foundMiB)
			ends := 0
			hs.Add(func() { ends++ })
			hs.Add(func() { t.Error("one that was removed is ended") })()
			if review(c.lastMiB); ends != 0 {
				t.Errorf("it is ended with %d MiB free", c.lastMiB)
			}
			review(c.lastMiB - 1)
			if review(0); ends != 1 {
				t.Errorf("it is ended %d times", ends)
			}
		})
	}
}
