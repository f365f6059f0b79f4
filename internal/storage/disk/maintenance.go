package disk

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// maintenance is the work on a store's files that adds no row. No write waits for it.
type maintenance struct {
	merger    merger    // keeps the runs few
	reclaimer reclaimer // compacts what is deleted, when room is short
	rewriter  rewriter  // does so in small steps, when that does not fit
	purger    purger    // takes erased data out of the files
	scrubber  scrubber  // reads all files, to find damage
}

// newMaintenance is for a disk whose store has started.
func newMaintenance(d *Disk) *maintenance {
	store, tree := d.DB, d.DB.tree
	compactor := compactor{tree.db, &d.debt, d.compactions}
	merger := merger{tree, &d.space, d.reshaped, compactor.compact}
	return &maintenance{
		merger:    merger,
		reclaimer: reclaimer{compactor, store, &d.space},
		rewriter:  rewriter{tree, &d.space, d.compactions},
		purger: purger{
			compactor: compactor, store: store, failure: &d.failure, checkpoints: &d.checkpoints, merger: merger,
			manifests: manifestFiles{tree.db, &d.manifest, &d.scratch, d.guard, d.folder.store},
		},
		scrubber: scrubber{
			tree: tree, checkpoints: &d.checkpoints, failure: &d.failure,
			files: d.guard, dir: d.folder.store, wake: make(chan struct{}, 1),
		},
	}
}

// run returns once the disk has been closed or has failed, and all the work has stopped.
func (m *maintenance) run(closed, failed <-chan struct{}) {
	ctx, cancel := context.WithCancel(context.Background())
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){
		m.purger.run, m.reclaimer.run, m.rewriter.run, m.merger.run, m.merger.adopt, m.scrubber.run,
	} {
		loops.Go(func() { loop(ctx) })
	}
	select {
	case <-closed:
	case <-failed:
	}
	cancel()
	loops.Wait()
}

// compactor asks Pebble for compactions that it would not choose by itself.
type compactor struct {
	db          *pebble.DB
	debt        *debt
	compactions *scheduler
}

// compact takes a span through every level of the tree. Only the disk's closing or failure may end ctx.
//
// Pebble remembers a compaction that waits for its turn even if that is cancelled, and panics when
// the turn comes. So the scheduler stops, for good, before Pebble hears of the cancellation.
func (c compactor) compact(ctx context.Context, s Span) error {
	c.debt.awaited.Add(1)
	defer c.debt.awaited.Add(-1)
	compacting, cancel := context.WithCancel(context.Background())
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		c.compactions.Unregister()
		cancel()
	})()
	return c.db.Compact(compacting, s.Start, s.End, false)
}
