package disk

import (
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/admission"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// The tree is a checkpoint, and a start replays the log on top of it (see recover.go). Two rules make this right.
//
// A flush holds only what the log has fsynced: see [flusher.flushWindow]. So the tree is never
// ahead of the log, though a leader applies entries before its own fsync of them.
//
// A row says where replay begins. It is written only when the store has all from before that
// position, live entries included. Windows reach the tree whole and in their order, so the row
// is there no sooner than they are. Only then are the segments before it recycled.
//
// The tables may well have later writes too. Replay does no harm there: each record sets or
// deletes rows outright, so each row ends as the last record that touched it left it.

const (
	// segmentsPerBuffer gives a segment's size, as a part of a write buffer.
	segmentsPerBuffer = 4
	// maxSegments bounds the log, and with it the time that a start takes. Mostly the write
	// buffer is full and flushed well before.
	maxSegments = 4 * segmentsPerBuffer
	// fewSegments takes its place on a disk whose room is all but gone.
	fewSegments = segmentsPerBuffer
	// brakeSegments is the length from which new entries wait for the checkpoint. Those between the
	// two are for what comes while it hurries.
	brakeSegments = maxSegments + 2*segmentsPerBuffer
)

// replayStart is the row at [replayKey]. It also holds the log's secret, so that the log is
// never replayed on the wrong tables, and damage to the secret is found by their checksums.
type replayStart struct {
	secret [16]byte
	from   wal.Position
}

func (r replayStart) encode() []byte { return append(r.secret[:], encodePosition(r.from)...) }

func (r *replayStart) decode(row []byte) (err error) {
	r.from, err = decodePosition(row[copy(r.secret[:], row):])
	return err
}

// encodePosition gives bytes that sort as positions do.
func encodePosition(p wal.Position) []byte { return encodePair(p.Segment, uint64(p.Offset)) }

func decodePosition(row []byte) (wal.Position, error) {
	segment, offset, err := decodePair(row)
	return wal.Position{Segment: segment, Offset: int64(offset)}, err
}

// checkpointer moves the start of replay forward, and releases the segments behind it.
type checkpointer struct {
	store       *Store
	compactions *scheduler
	debt        *debt
	failure     *failure
	queue       *atomic.Pointer[admission.Queue] // see [Disk.PaceBy]
	waits       *waitMeter
	lastSpill   atomic.Int64 // in milliseconds

	stop <-chan struct{}
	wake chan struct{} // a segment or a flush has ended

	busy    chan struct{} // held while start is used, which may mean waiting for the disk
	start   replayStart   // as last written, and perhaps not yet flushed
	hurried wal.Position  // the last start for which it has asked for a flush

	released atomic.Pointer[chan struct{}] // closed at the next release
}

func (c *checkpointer) length() int { return c.store.log.Length() }

// clearWay keeps compactions back while the brake is on, or about to be. Each would make the flush wait for
// two fsyncs of the manifest. But reads must not grow dear by that, and near [stallDepth] a flush may need a compaction.
func (c *checkpointer) clearWay() {
	braking := c.length()+c.store.log.Bloat() >= brakeSegments
	c.compactions.pause(braking && c.debt.Debt() < 2*maxGathered &&
		c.store.tree.db.Metrics().Levels[0].Sublevels < stallDepth/2)
}

func isLong(log *wal.Log) bool { return log.Length()+log.Bloat() >= log.Kept() }

func nearBrake(log *wal.Log) bool { return log.Length()+log.Bloat() >= (maxSegments+brakeSegments)/2 }

// late reports whether the log is long, or the memtable nearly full. Work that shortens them then stands back for nobody.
func (c *checkpointer) late() bool { return c.length() >= maxSegments || c.store.flusher.pressed() }

// brake waits while the log is too long. Entries that are kept for an absent replica must be spilled before
// their segment is released, and a follower has no other way to slow those that outrun that.
func (c *checkpointer) brake() {
	if c.length() >= brakeSegments {
		defer c.waits.begin()()
	}
	for {
		released := *c.released.Load()
		if c.length() < brakeSegments {
			return
		}
		select {
		case <-released:
		case <-c.failure.failed:
			return
		case <-c.stop:
			return
		}
	}
}

func (c *checkpointer) run() {
	for {
		select {
		case <-c.wake:
		case <-c.stop:
			return
		}
		if c.failure.Err() == nil {
			c.failure.failStore(c.step())
		}
	}
}

// step follows the log at a distance of one to two segments. By then a healthy group has
// truncated its entries, and there is next to nothing to spill. But a segment that a large
// batch has bloated would put on the brake as soon as the next ended, so that one goes at once.
func (c *checkpointer) step() error {
	c.busy <- struct{}{}
	defer func() { <-c.busy }()
	goal := c.store.log.Durable().Segment
	if c.store.log.Bloat() == 0 || !isLong(c.store.log) {
		goal--
	}
	to := min(goal, c.start.from.Segment+segmentsPerBuffer)
	if to < goal {
		wake.Up(c.wake) // segments are released on the way, so that the brake never holds for long
	}
	slicer := admission.Slicer{Queue: c.queue.Load(), Late: c.late}
	if err := c.advance(wal.Position{Segment: to}, slicer.Step); err != nil {
		return err
	}
	err := c.release()
	c.clearWay()
	// It must not wait for the flush: one that is under way may free segments much sooner, and mostly enough.
	if isLong(c.store.log) && c.hurried != c.start.from && (!c.store.flusher.draining.Load() || nearBrake(c.store.log)) {
		c.hurried = c.start.from
		c.store.flusher.begin()
	}
	return err
}

// checkpoint returns once the tables have all that was committed before the call, so that none
// of it will be replayed. It gives the position at which replay then begins.
func (c *checkpointer) checkpoint() (wal.Position, error) {
	c.busy <- struct{}{}
	defer func() { <-c.busy }()
	cut, err := c.store.log.Cut()
	if err != nil {
		return wal.Position{}, err
	}
	if err := c.advance(cut, func() {}); err != nil {
		return wal.Position{}, err
	}
	if err := c.store.flusher.flush(); err != nil {
		return wal.Position{}, err
	}
	err = c.release()
	return c.start.from, err
}

// advance has replay begin at a position, from the next flush on.
func (c *checkpointer) advance(to wal.Position, pace func()) error {
	if !c.start.from.Before(to) {
		return nil
	}
	s := c.store
	s.commits.await()
	defer timeInto(&c.lastSpill, time.Now())
	if err := s.spill(to, pace); err != nil {
		return err
	}
	c.start.from = to
	b := s.NewBatch()
	b.Set(replayKey, c.start.encode())
	b.commitUnlogged()
	return b.Close()
}

// release frees the segments that no start can need any more.
func (c *checkpointer) release() error {
	s := c.store
	var flushed replayStart
	if err := get(s.tree, replayKey, flushed.decode); err != nil {
		return err
	}
	s.log.Release(flushed.from.Segment)
	close(*c.released.Swap(new(make(chan struct{}))))
	return nil
}
