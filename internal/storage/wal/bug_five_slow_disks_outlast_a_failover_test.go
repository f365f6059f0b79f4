package wal

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// A failover is five syncs, each of which follows from the one before. On a slow disk that others keep busy, each must not take two.
func TestChainOfSyncsDoesNotJustMissEachFrame(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fsync, steps = 1700 * time.Millisecond, 5
		l := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData {
				time.Sleep(fsync)
			}
			return nil
		})))
		var others sync.WaitGroup
		others.Go(func() {
			for range 100 {
				others.Go(func() { _ = l.Sync(add(l, []byte("other"))) })
				time.Sleep(200 * time.Millisecond)
			}
		})
		began := time.Now()
		for range steps {
			time.Sleep(5 * time.Millisecond) // a round trip
			must(t, l.Sync(add(l, []byte("step"))))
		}
		if took := time.Since(began); took > (steps+2)*fsync {
			t.Errorf("%d steps took %v", steps, took)
		}
		others.Wait()
		must(t, l.Close())
	})
}
