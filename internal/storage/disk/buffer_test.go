package disk

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/test/smalldisk"
)

// A few rows are replaced again and again, so all but they is the log's and the flushes'.
func TestReserveOfATinyDiskHoldsItsLog(t *testing.T) {
	for _, size := range []int64{8 << 20, 16 << 20, 32 << 20} {
		t.Run(fmt.Sprint(size>>20, " MiB"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				files := smalldisk.New(testDir, size).Wrap(vfs.NewMem())
				d := openWatched(t, files, 64<<20)
				for i := range 2000 {
					must(t, put(d, string(rowOf(KindHead, i%4)), freshNoise(8<<10)))
					if time.Sleep(10 * time.Millisecond); files.Used() > size/reservesInDisk {
						t.Fatalf("after %d writes, 32 KiB of rows take %d KiB", i, files.Used()>>10)
					}
				}
			})
		})
	}
}
