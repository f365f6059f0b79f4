// Package wal is a write-ahead log: records in one order, on a ring of recycled segment files.
// It knows nothing of what the records mean.
//
// [Log.Append] adds a record to a buffer. [Log.Sync] writes all that has gathered there as one
// frame, and fsyncs it, on the caller's goroutine. Callers that come meanwhile share the next
// frame, which is group commit.
//
// Invariant: a frame is written only after the one before it has been fsynced, and into sectors
// of its own. So a crash can tear only the last, and a bad frame with any later one behind it is
// damage. See frame.go.
//
// An fsync is cheapest if the file keeps its size and its blocks, for otherwise the file system
// must commit its own journal too. So a segment is made ready in the background, before it is
// needed: an old one is renamed, or a new one filled with zeros. See ring.go.
package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/files"
	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// These follow the size of a segment, but are no less than this.
const (
	minBacklog = 4 << 20 // how much may wait in memory for an fsync before appends wait too
	minKept    = 1 << 20 // the largest buffer that is kept for another frame
)

// What follows from a frame, such as the entry after one that it has committed, comes a moment after its fsync. If the next frame
// began at once, that would just miss it, and each step of a failover would take two fsyncs on a busy disk. So after a slow
// one, the next frame gathers records for a fraction of the time that it took: a commit delay.
const (
	slowSync       = 500 * time.Millisecond
	gatherFraction = 32
	maxGather      = 60 * time.Millisecond
)

// Position is a place in the log. Segments are numbered from 1, and no number is used twice.
type Position struct {
	Segment uint64
	Offset  int64
}

// Before reports whether p comes before q.
func (p Position) Before(q Position) bool {
	return cmp.Or(cmp.Compare(p.Segment, q.Segment), cmp.Compare(p.Offset, q.Offset)) < 0
}

// Add is the position that many bytes further on in the same segment.
func (p Position) Add(bytes int) Position { return Position{p.Segment, p.Offset + int64(bytes)} }

// Folder says where a log's segments are, and holds the secret without which they cannot be read.
type Folder struct {
	FS     files.FS
	Dir    string
	Secret [16]byte
}

// Options are what writing needs beyond a [Folder].
type Options struct {
	// SegmentBytes is the size that segments grow to. One is longer if its last frame
	// is large, or the next segment was late.
	SegmentBytes int64
	// Segments is how many are kept, at most, once they are released. A longer file counts for more.
	Segments int
	// Rolled, which needs a capacity of one, is offered a value whenever a segment ends.
	Rolled chan<- struct{}
	// Waiting, if set, is called as an append begins to wait for the disk. It must not use the log, though end may.
	Waiting func() (end func())
}

// Log is a log that is open for writing. All methods but Close may be called concurrently.
//
// Its first error is also its last: nobody knows what a failed write or fsync has left in the
// file, so nothing more is written, and every Sync from then on fails.
type Log struct {
	Options
	signer signer
	ring   *ring

	everyEnd atomic.Bool // see [Log.RecordEveryEnd]
	recorded Position    // the last such end; belongs to whoever is writing

	mu      sync.Mutex
	synced  sync.Cond // a frame has been written, or has failed
	writing bool
	err     error
	gather  time.Time // no frame begins before this

	frame   []byte   // the next one: room for its header, and the records so far
	start   Position // where that will lie
	segment *segment // and in which file
	last    Position // of the last record
	durable Position // where the frames that are not fsynced begin
	spare   []byte   // the buffer of an earlier frame
	written uint64

	saved   int64    // by references, in the present segment
	cut     Position // the latest that [Log.Cut] gave
	cutting bool
}

// Open begins a new segment, whose number is higher than after and than any in the folder.
//
// It never goes on with an old one, which may end in a torn frame. So the caller must [Replay]
// first, and before its first Append must have saved that replay now begins at a [Log.Cut].
func Open(f Folder, o Options, after uint64) (*Log, error) {
	ring, first, err := openRing(f, o, after)
	if err != nil {
		return nil, err
	}
	start := Position{Segment: first.number}
	l := &Log{
		Options: o, signer: newSigner(f.Secret), ring: ring,
		frame: make([]byte, headerSize), start: start, segment: first, durable: start,
	}
	l.synced.L = &l.mu
	return l, nil
}

// Append adds a record of that size, and returns the position of its first byte. fill writes the
// record, under the log's lock. Append waits for the disk only if that has fallen far behind.
func (l *Log) Append(size int, fill func(record []byte)) Position {
	at, _ := l.append(nil, size, fill)
	return at
}

// append adds nothing if the record has a reference that a replay might be unable to follow.
func (l *Log) append(ref *Reference, size int, fill func(record []byte)) (_ Position, added bool) {
	l.mu.Lock()
	if l.behind() && l.Waiting != nil {
		defer l.Waiting()()
	}
	defer l.mu.Unlock()
	for l.behind() { // others that waited may have filled the next
		if l.sync(l.last) != nil {
			l.frame = l.frame[:headerSize] // it will never be written
		}
	}
	if ref != nil {
		if !l.alwaysReplays(ref.To) {
			return Position{}, false
		}
		l.written, l.saved = l.written+uint64(ref.Saves), l.saved+int64(ref.Saves)
	}
	l.frame = binary.AppendUvarint(l.frame, uint64(size))
	at := len(l.frame)
	l.frame = slices.Grow(l.frame, size)[:at+size]
	fill(l.frame[at:])
	l.last = l.start.Add(at - 1) // inside the frame, even if the record is empty
	return l.start.Add(at), true
}

func (l *Log) behind() bool { return int64(len(l.frame)) > max(l.SegmentBytes, minBacklog) }

// Sync returns once the record at that position is on the disk, with all before it.
func (l *Log) Sync(record Position) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sync(record.Add(-1))
}

// SyncAll returns once all records that were appended before the call are on the disk.
func (l *Log) SyncAll() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.sync(l.last)
}

// sync makes the byte at p durable. It releases the lock while it waits.
func (l *Log) sync(p Position) error {
	for l.err == nil && !p.Before(l.durable) {
		if l.writing {
			l.synced.Wait()
		} else if rest := time.Until(l.gather); rest > 0 {
			l.mu.Unlock()
			time.Sleep(rest)
			l.mu.Lock()
		} else {
			l.writeFrame()
		}
	}
	return l.err
}

// writeFrame writes and fsyncs the records that have gathered. It releases the lock meanwhile,
// so it first settles where the next frame will lie.
func (l *Log) writeFrame() {
	frame, at, seg, saved := l.frame, l.start, l.segment, l.saved
	l.frame, l.spare = append(l.spare[:0], make([]byte, headerSize)...), nil
	frame = append(frame, make([]byte, padding(len(frame)))...)
	l.start = at.Add(len(frame))
	next, err := l.ring.successor(seg, l.start.Offset, saved)
	if next != nil {
		l.segment, l.start, l.saved = next, Position{Segment: next.number}, 0
	}
	l.writing = true
	end, began := l.start, time.Now()
	l.mu.Unlock()

	if next != nil {
		err = seg.lengthen(at.Offset+int64(len(frame)), saved)
	}
	if err == nil {
		l.signer.sign(frame, at, next != nil, seg.size)
		err = seg.write(frame)
	}
	if next != nil {
		err = errors.Join(err, seg.file.Close())
	}
	if err == nil && l.everyEnd.Load() {
		err = l.recordEnd(end)
	}

	l.mu.Lock()
	l.writing, l.err = false, err
	if took := time.Since(began); took >= slowSync {
		l.gather = time.Now().Add(min(took/gatherFraction, maxGather))
	}
	if err == nil {
		l.durable = l.start
		l.written += uint64(len(frame))
	}
	if int64(cap(frame)) <= max(l.SegmentBytes/4, minKept) { // to grow a buffer costs more than to write it
		l.spare = frame
	}
	if next != nil {
		wake.Up(l.Rolled)
	}
	l.synced.Broadcast()
}

// Durable is where the records begin that are not known to be on the disk.
func (l *Log) Durable() Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.durable
}

// Written is how many bytes of frames this log has written, and how many more it would have without references.
// So it measures the work that is put into the log, by which other work keeps pace.
func (l *Log) Written() uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.written
}

// Release says that nothing before that segment will be replayed again, so its files may be reused.
func (l *Log) Release(segment uint64) { l.ring.release(segment) }

// Keep changes how many segments are kept (see [Options.Segments]), and deletes the released ones that are too many.
func (l *Log) Keep(segments int) {
	l.ring.kept.Store(int64(segments))
	l.ring.release(0)
}

// Kept is that number.
func (l *Log) Kept() int { return int(l.ring.kept.Load()) }

// Renew moves the log on to a segment whose file is new. All earlier files are deleted as they
// are released. That is the only way to be rid of a record: recycling may leave any part of one.
func (l *Log) Renew() error {
	l.mu.Lock()
	fresh := l.start.Segment + 2 // the next may be a recycled one already
	l.ring.renew(fresh)
	l.mu.Unlock()
	for l.Durable().Segment < fresh {
		l.ring.awaitNext()
		if err := l.Sync(l.Append(0, func([]byte) {})); err != nil { // only a frame can end a segment
			return err
		}
	}
	return nil
}

// Length is how many ended segments are not released, where a longer one counts for more. The
// latest counts as one, so that the length can always be brought down to that.
func (l *Log) Length() int {
	latest, r := l.Durable().Segment-1, l.ring
	r.mu.Lock()
	defer r.mu.Unlock()
	return int(r.weigh(r.released, latest)/r.SegmentBytes) + 1
}

// Bloat is how much more the latest ended segment will count for in [Log.Length] once another has ended.
func (l *Log) Bloat() int {
	present, r := l.Durable().Segment, l.ring
	r.mu.Lock()
	defer r.mu.Unlock()
	return max(0, int(r.weigh(max(r.released, present-1), present)/r.SegmentBytes)-1)
}

// Size is about how much room the segments take, released ones included.
func (l *Log) Size() int64 { return l.ring.size() }

// Close writes out what has been appended, records where the log ends, and closes the files.
func (l *Log) Close() error {
	if err := errors.Join(l.SyncAll(), l.ring.close(), l.segment.file.Close()); err != nil {
		return err
	}
	return l.ring.recordClose(l.Durable())
}
