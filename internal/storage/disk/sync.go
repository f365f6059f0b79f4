package disk

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// Sync commits b and returns once it is on the disk, along with everything
// written before it. Any goroutine may call it, and the fsync runs on that or on
// another caller's: concurrent calls share one. The caller still closes b.
func (d *Disk) Sync(b *Batch) error { return d.sync(b, d.Trusted()) }

func (d *Disk) sync(b *Batch, numbered bool) error {
	p, err := d.begin(b, numbered)
	if err != nil {
		return err
	}
	return p.Wait()
}

// Begin is the first half of [Disk.Sync]: it returns as soon as readers see b.
// No fsync is started until somebody waits.
func (d *Disk) Begin(b *Batch) (*Pending, error) { return d.begin(b, d.Trusted()) }

// Pending is a write that is not yet fsynced. A crash may still take it back, but
// then takes back every later write too, since all share one write-ahead log.
type Pending struct {
	disk   *Disk
	at     wal.Position
	number uint64
}

// begin commits b and any unsaved marks, under the next sync number if numbered.
func (d *Disk) begin(b *Batch, numbered bool) (*Pending, error) {
	select {
	case d.order <- struct{}{}:
		defer func() { <-d.order }()
	case <-d.failed:
		return nil, d.err
	}
	if err := d.Err(); err != nil {
		return nil, err
	}
	d.marks.drain(b)
	d.stamps.drain(b)
	d.homes.drain(b)
	d.passed.drain(b)
	if numbered && !d.mayResume() {
		d.numbered = max(d.numbered, d.boots.drain(b, d.numbered)) + 1
		d.lineage.drain(b, d.member.Load())
		b.Set(syncsKey, binary.BigEndian.AppendUint64(nil, d.numbered))
		d.stamps.stamp(b, d.numbered, d.env.Now)
	}
	at := d.DB.commit(b)
	return &Pending{d, at, d.numbered}, nil
}

// Synced reports whether [Pending.Wait] has no fsync to wait for.
func (p *Pending) Synced() bool { return p.at.Before(p.disk.DB.log.Durable()) }

// Wait returns once the write is on the disk, along with everything before it.
func (p *Pending) Wait() error {
	d := p.disk
	d.Fail(d.DB.log.Sync(p.at))
	// The guard hides a failed sync from the log, but only after it called Fail.
	if err := d.Err(); err != nil {
		return err
	}
	if p.number > d.lineage.origin.Claim.Syncs { // or it is a number from before the disk was trusted
		d.lineage.record(p.number) // first, because durable is what leaves the node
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
