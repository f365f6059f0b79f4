package journal

import (
	"bytes"
	"errors"
	"time"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"

	"github.com/keelhaul/keelhaul/internal/disk"
)

// Ids and history expire by a shard's age, not by the date. The age is the time
// for which the shard has been hosted, summed from its hosts' monotonic clocks.
// It can run slow, but no stepped clock can make it forget an id early.
//
// Age is divided into eras, and a row is filed under the era of its turn. A
// sweep deletes whole eras: history by one range deletion a slice, and ids, which
// must be found without knowing their era, by a slow scan.
const (
	erasKept = 7 // a day each, by default

	// One entry examines only so many ids, or bytes of their replies, since the
	// shard's turns wait meanwhile.
	sweepRows, sweepBytes = 1000, 4 << 20
)

// age is in whole milliseconds, as the disk has it. Were it finer, this host could
// enter an era that the next, starting from the stored age, has not yet reached.
func (s *Session) age() time.Duration {
	return s.bornAge + time.Since(s.born).Truncate(time.Millisecond)
}

func (s *Session) eraLength() time.Duration { return max(s.Retention/erasKept, time.Millisecond) }

// eraAt counts from 1.
func (s *Session) eraAt(age time.Duration) uint32 { return uint32(max(age, 0)/s.eraLength()) + 1 }

// Expire keeps the shard's age on disk and sweeps what has outlived the
// retention, until the session ends.
func (s *Session) Expire() {
	slack := s.eraLength() / 8 // for the time between a turn and its acknowledgement
	rest := slack
	for {
		select {
		case <-time.After(rest):
		case <-s.ctx.Done():
			return
		}
		oldest := s.eraAt(time.Duration(leastAge(uint64(s.AgeMs()), s.restored))*time.Millisecond - s.Retention - slack)
		switch meta := s.commit(s.ctx, func(e *pb.Entry) { e.SweepBefore = oldest }); {
		case meta == nil:
			return
		case meta.Swept >= oldest:
			rest = slack
		default:
			rest = 0
			s.Queue.Yield() // each step is background work
		}
	}
}

// sweep takes one bounded step. Its progress is kept in meta, so all replicas
// take the same step.
func (a *appender) sweep(meta *pb.Meta, before uint32) error {
	if meta.Sweeping <= meta.Swept {
		meta.Sweeping, meta.SweepFrom = before, nil
	}
	var next []byte
	err := walk(a.Read, span(kindReceipt, a.Descriptor.Range), func(it *disk.Iterator) error {
		rows, size := 0, 0
		for ok := it.SeekGE(meta.SweepFrom); ok; ok = it.Next() {
			if rows++; rows > sweepRows || size >= sweepBytes {
				next = bytes.Clone(it.Key())
				break
			}
			var r pb.Receipt
			if err := current(it, &r); err != nil {
				return err
			}
			size += len(r.Reply)
			if r.Era != 0 && r.Era < meta.Sweeping {
				a.Write.Delete(it.Key())
			}
		}
		return nil
	})
	if meta.SweepFrom = next; err != nil || next != nil {
		return err
	}
	meta.Swept = meta.Sweeping
	return errors.Join(a.dropEras(kindHistory, meta.Swept), a.dropEras(kindRefused, meta.Swept))
}

// dropEras deletes the rows that are filed under the eras before one.
func (a *appender) dropEras(k kind, before uint32) error {
	return walk(a.Read, span(k, a.Descriptor.Range), func(it *disk.Iterator) error {
		for ok := it.First(); ok; {
			slice := sliceSpan(k, sliceOf(it.Key()))
			if kept := append(bytes.Clone(slice.Start), be32(before)...); bytes.Compare(it.Key(), kept) < 0 {
				a.Write.DeleteSpan(disk.Span{Start: slice.Start, End: kept})
			}
			ok = it.SeekGE(slice.End)
		}
		return nil
	})
}
