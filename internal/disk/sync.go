package disk

import (
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Sync commits b and returns once it is on the disk, along with everything
// written before it. Concurrent calls share a sync. The caller still closes b.
func (d *Disk) Sync(b *Batch) error { return d.sync(b, d.Trusted()) }

func (d *Disk) sync(b *Batch, numbered bool) error {
	p, err := d.begin(b, numbered)
	if err != nil {
		return err
	}
	return p.Wait()
}

// Begin is the first half of [Disk.Sync]: it returns as soon as readers see b.
// Unless it fails, the caller must wait for the rest before it closes b.
func (d *Disk) Begin(b *Batch) (*Pending, error) { return d.begin(b, d.Trusted()) }

// Pending is a write whose sync is under way. A crash may still take it back, but
// then takes back every later write too, since all share one write-ahead log.
type Pending struct {
	disk   *Disk
	batch  *Batch
	number uint64
	serial uint64 // of its sync marker
}

// begin commits b and any unsaved marks, under the next sync number if numbered.
func (d *Disk) begin(b *Batch, numbered bool) (*Pending, error) {
	select {
	case d.order <- struct{}{}:
		defer func() { <-d.order }()
	case <-d.failed:
		return nil, d.err
	}
	err := errors.Join(d.Err(), d.marks.drain(b))
	if err == nil && numbered {
		d.numbered++
		err = errors.Join(d.lineage.drain(b), b.raw().Merge(tallyKey, tally{count: 1, highest: d.numbered}.encode(), nil))
	}
	marker, serial := d.markers.next()
	if err == nil {
		err = b.raw().LogData(marker, nil)
	}
	if err == nil {
		err = d.db.ApplyNoSyncWait(b.raw(), pebble.Sync)
	}
	if err != nil {
		d.Fail(err)
		return nil, d.Err()
	}
	return &Pending{d, b, d.numbered, serial}, nil
}

// Wait returns once the write is on the disk, along with everything before it.
func (p *Pending) Wait() error {
	d := p.disk
	d.Fail(p.batch.raw().SyncWait())
	// The guard hides a failed sync from Pebble, but only after it called Fail.
	if err := d.Err(); err != nil {
		return err
	}
	d.markers.synced(p.serial)
	if p.number > d.lineage.origin.Claim.Syncs { // or it is a number from before the disk was trusted
		raise(&d.lineage.page.syncs, p.number) // first, because durable is what leaves the node
		raise(&d.durable, p.number)
	}
	return nil
}

// raise sets n to at least that value.
func raise(n *atomic.Uint64, to uint64) {
	for old := n.Load(); old < to && !n.CompareAndSwap(old, to); {
		old = n.Load()
	}
}
