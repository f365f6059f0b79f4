package disk

import (
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// The tree is a checkpoint, and a start replays the log on top of it (see recover.go). Two rules make this right.
//
// A flush holds only what the log has fsynced: see [flusher.flushWindow]. So the tree is never
// ahead of the log, though a leader applies entries before its own fsync of them.
//
// A row says where replay begins. It is written only when the memtable has all rows from before that position,
// and the live entries from there go with its window: see [spill]. Windows reach the tree whole and in their
// order, so the row is there no sooner than those are. Only then are the segments before it recycled.
//
// The tables may well have later writes too. Replay does no harm there: each record sets or
// deletes rows outright, so each row ends as the last record that touched it left it.

const (
	// segmentsPerBuffer gives a segment's size, as a part of a write buffer.
	segmentsPerBuffer = 4
	// maxSegments bounds the log, and with it the time that a start takes.
	maxSegments = 4 * segmentsPerBuffer
	// longSegments is the length at which a flush begins, if the memtable is not full before.
	// Those between the two are what it is spread over.
	longSegments = 3 * segmentsPerBuffer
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
	waits       *waitMeter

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

func isLong(log *wal.Log) bool { return log.Length()+log.Bloat() >= min(log.Kept(), longSegments) }

func nearBrake(log *wal.Log) bool { return log.Length()+log.Bloat() >= (maxSegments+brakeSegments)/2 }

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
	c.advance(wal.Position{Segment: goal})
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
	c.advance(cut) // and no later, where a record may quote an entry before it
	if err := c.store.flusher.flush(); err != nil {
		return wal.Position{}, err
	}
	err = c.release()
	return c.start.from, err
}

// advance has replay begin at a position, from the next flush on.
func (c *checkpointer) advance(to wal.Position) {
	if !c.start.from.Before(to) {
		return
	}
	s := c.store
	s.commits.await()
	s.entries.pass(to)
	c.start.from = to
	b := s.NewBatch()
	b.Set(replayKey, c.start.encode())
	b.commitUnlogged()
	_ = b.Close() // always nil
}

// release frees the segments that no start can need any more.
func (c *checkpointer) release() error {
	s := c.store
	var flushed replayStart
	if err := get(s.tree, replayKey, flushed.decode); err != nil {
		return err
	}
	s.log.Release(min(flushed.from.Segment, s.entries.firstRead.Load()))
	close(*c.released.Swap(new(make(chan struct{}))))
	return nil
}
