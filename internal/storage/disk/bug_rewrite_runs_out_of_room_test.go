package disk

import (
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// freeLayeredRows writes rows in no order until so much is used, and then deletes a quarter with no more room than turns leave.
func freeLayeredRows(t *testing.T, used int64) { freePiledRows(t, used, math.MaxInt64) }

// freePiledRows also puts compactions off, as one that does not fit would, from when so much is used.
func freePiledRows(t *testing.T, used, putOffFrom int64) {
	synctest.Test(t, func(t *testing.T) {
		files := onSmallDisk(vfs.NewMem())
		d := openWatched(t, files, 1<<30)
		order, rows := rand.New(rand.NewPCG(1, 2)).Perm(4000), 0
		for ; files.Used() < used; rows += 25 {
			if files.Used() >= putOffFrom {
				d.compactions.rest(abandonedRest)
			}
			writeOut(t, d, func(b *Batch) {
				for _, i := range order[rows : rows+25] {
					b.Set(rowOf(kindInPebble, i), freshNoise(32<<10))
				}
			})
			time.Sleep(time.Second)
		}
		time.Sleep(time.Minute)
		for range 2 { // the first time, the log gives some back
			files.Resize(files.Used() + int64(buffersInFloor*d.buffer))
			time.Sleep(time.Second)
		}
		writeOut(t, d, func(b *Batch) {
			for _, i := range order[:rows/4] {
				b.Delete(rowOf(kindInPebble, i))
			}
		})
		awaitUsed(t, files, 15*time.Second, used*7/8)
	})
}

func TestBugRewriteRunsOutOfRoom(t *testing.T) {
	for _, ofReserve := range []int64{4 << 20, 6 << 20} {
		freeLayeredRows(t, tightDisk-tightReserve+ofReserve)
	}
}

func TestBugRowsPileUpWhileCompactionsArePutOff(t *testing.T) {
	freePiledRows(t, tightDisk-tightReserve+2<<20, tightDisk/2)
}
