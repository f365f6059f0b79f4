package journal

import (
	"bytes"
	"slices"
	"sync"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// History, and the ids of messages that have waived keeping them, expire by
// a shard's age, not by the date. The age is the time for which the shard has been hosted, summed from
// its hosts' monotonic clocks. It can run slow, but no stepped clock can make it forget an id early.
//
// Age is divided into eras, and the rows that expire are partitioned by them. A partition
// is a kind of its own, so in the store it is one span for each shard. New rows never fall
// among those of an older partition, which compaction therefore has no reason to rewrite.
// And a partition expires by one deletion, with no row read and no tombstone for each.
const (
	erasKept = 7 // a day each, by default

	// erasBack is how far before its current era a shard can have rows: one more than it
	// keeps, since the oldest goes a little late.
	erasBack = erasKept + 1
)

// A ring is the kinds that take turns as the partitions of one sort of row.
type ring struct {
	first kind
	eras  uint32 // in one partition
}

// ringEras is how long a ring takes to come round. A partition is then empty again.
const ringEras = 12

// An id must be looked for in every partition, so these are few. It is therefore
// remembered for up to so many eras longer than it need be.
const receiptEras = 4

var (
	historyRing = ring{kindHistory, 1}
	receiptRing = ring{kindRecentReceipt, receiptEras}
	// inheritedRing was receiptRing up to cluster version 2, in which ids expired unless their
	// message asked otherwise. A later host's fence stops it for good, with all that it holds.
	inheritedRing = ring{kindInheritedReceipt, receiptEras}

	// rings are those that still turn.
	rings = []ring{historyRing, receiptRing}
)

// expiringIDs is the ring in which a shard files the ids that expire. Entries from before such a fence
// must be applied as they were by the replicas that had them then, or the replicas' rows would differ.
func expiringIDs(meta *pb.Meta) ring {
	if meta.KeepsIds {
		return receiptRing
	}
	return inheritedRing
}

func (r ring) size() uint32 { return ringEras / r.eras }

func (r ring) has(k kind) bool { return k >= r.first && uint32(k-r.first) < r.size() }

func (r ring) all() (partitions []kind) {
	for i := range r.size() {
		partitions = append(partitions, r.first+kind(i))
	}
	return partitions
}

// at is the partition of an era's rows.
func (r ring) at(era uint32) kind { return r.first + kind(era/r.eras%r.size()) }

// live lists the partitions that may have rows in an era, newest first.
func (r ring) live(era uint32) []kind {
	kinds := make([]kind, 0, r.size())
	for back := range min(erasBack+1, era) {
		if k := r.at(era - back); back == 0 || k != kinds[len(kinds)-1] {
			kinds = append(kinds, k)
		}
	}
	return kinds
}

// age is in whole milliseconds, as the disk has it. Were it finer, this host could
// enter an era that the next, starting from the stored age, has not yet reached.
func (s *tenure) age() time.Duration {
	return s.bornAge + time.Since(s.born).Truncate(time.Millisecond)
}

func (s *tenure) eraLength() time.Duration { return eraLengthOf(s.retention()) }

// slack allows for the time between a turn and its acknowledgement.
func (s *tenure) slack() time.Duration { return s.eraLength() / 8 }

// rest is the time between two rounds of background work. A long retention does not stretch it, since it may be taken back.
func (s *tenure) rest() time.Duration { return min(s.slack(), eraLengthOf(s.Retention)/8) }

// eras are those that a shard may have rows of.
type eras struct{ oldest, current uint32 }

// advance moves on to a later era, and lets those before oldest go. It lets more go if
// the rings need the room, which no host that keeps to one retention brings about.
func (e eras) advance(oldest, current uint32) eras {
	current = max(e.current, current, 1)
	return eras{min(max(e.oldest, oldest, current-min(current-1, erasBack)), current), current}
}

// proposedEras is as of the last entry proposed, so the disk has no later era, and has let no more go.
func (s *tenure) proposedEras() eras { return *s.eras.Load() }

// SaveAge commits an empty entry if the shard has had none for a second. The next host goes on from the saved age,
// so whatever waits for an age must call this, or each failover of an idle shard would begin the wait again.
func (s *Appender) SaveAge() {
	if s.age()-max(s.bornAge, time.Duration(s.proposedAge.Load())) >= time.Second {
		s.commit(s.ctx, func(*pb.Entry) {})
	}
}

// Maintenance takes data out of a shard's rows when it has been erased, or has outlived its retention.
type Maintenance struct {
	access
	forget func()        // drops the turns that are cached in memory
	erased chan struct{} // wakes Maintain
}

// Maintain does a shard's background work until the session ends. It finishes erasures, expires bodies, and
// commits an entry now and then, since it takes one to save the shard's age and let rows expire.
func (s *Maintenance) Maintain() {
	var survey sync.WaitGroup
	survey.Go(s.surveyPadding)
	defer survey.Wait()
	var bodies *bodyExpiry
	for erased := true; ; {
		if erased && s.finishErasures() != nil {
			return
		}
		if bodies == nil {
			bodies = s.dueBodyExpiry()
		}
		for bodies != nil {
			if done, err := bodies.step(); err != nil {
				return
			} else if done {
				bodies = s.dueBodyExpiry()
			}
			if len(s.erased) > 0 { // which must not wait for a whole era's rows
				break
			}
		}
		select {
		case <-s.erased:
			erased = true
		case <-time.After(s.rest()):
			erased = false
			s.commit(s.ctx, func(*pb.Entry) {})
		case <-s.ctx.Done():
			return
		}
	}
}

// expire brings the shard's eras up to an entry's, and deletes the rows of those that go.
func (a *appender) expire(meta *pb.Meta, e *pb.Entry) error {
	was := eras{max(meta.OldestEra, 1), meta.Era}
	now := was.advance(e.OldestEra, e.Era)
	meta.OldestEra, meta.Era = now.oldest, now.current
	if now.oldest == was.oldest {
		return nil
	}
	for era := max(was.oldest, now.oldest-min(now.oldest, ringEras)); era < now.oldest; era++ {
		for _, r := range []ring{historyRing, expiringIDs(meta)} {
			if k := r.at(era); k != r.at(era+1) { // its last era
				a.Write.DeleteSpan(span(k, a.Descriptor.Range))
			}
		}
	}
	meta.FeedEras = slices.DeleteFunc(meta.FeedEras, func(f *pb.FeedEra) bool { return f.Era < now.oldest })
	return a.expireRefusals(now.oldest)
}

// expireRefusals deletes those of the eras before one. They are few, and are listed by slice, so they have no ring.
func (a *appender) expireRefusals(before uint32) error {
	return walk(a.Read, span(kindRefused, a.Descriptor.Range), func(it *disk.Iterator) error {
		for ok := it.First(); ok; {
			slice := sliceSpan(kindRefused, sliceOf(it.Key()))
			if kept := append(bytes.Clone(slice.Start), be32(before)...); bytes.Compare(it.Key(), kept) < 0 {
				a.Write.DeleteSpan(disk.Span{Start: slice.Start, End: kept})
			}
			ok = it.SeekGE(slice.End)
		}
		return nil
	})
}
