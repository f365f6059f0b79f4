package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A snapshot replaces a log that its sender can no longer compare with its own (see logsum.go). So a replica that truncates
// entries which another may lack keeps their terms and sums, its lineage, and a snapshot begins with that.
//
// Invariant: a replica's lineage and log together reach back to an entry that every replica has had. So a sound
// receiver that has kept what it acknowledged finds its committed entries among the snapshot's ancestors. One that does
// not find them keeps its rows, unless the sender has a majority without it, or an operator has vouched since.
//
// Nothing is kept while no replica lags. While one does it takes 8 bytes an entry, and no sparser record would do:
// a log may fork and end between any two of its sums.

// lineageRowEntries bounds a row to 32 KiB.
const lineageRowEntries = 4096

func lineageSpan(shard ident.Shard) Span {
	return Span{Start: rowKey(shard, rowLineage), End: rowKey(shard, rowLineage+1)}
}

// lineageKey names a row by its last entry. A forced recovery may use indexes again, so it has the epoch too.
func lineageKey(shard ident.Shard, epoch uint32, last uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(rowKey(shard, rowLineage), epoch), last)
}

func lastOf(row *pb.Lineage) uint64 { return row.First + uint64(len(row.Sums)) - 1 }

// lineage returns that of the entries from lo, which may be the last truncated, to before hi.
func (l *raftLog) lineage(lo, hi uint64) (rows []*pb.Lineage) {
	var row *pb.Lineage
	for index := max(lo, l.truncated()); index < hi; index++ {
		if term := l.terms[l.run(index)].term; row == nil || row.Term != term || len(row.Sums) == lineageRowEntries {
			row = &pb.Lineage{First: index, Term: term}
			rows = append(rows, row)
		}
		row.Sums = append(row.Sums, uint64(l.sum(index)))
	}
	return rows
}

// keptLineage bounds the entries whose lineage is on the disk: from lo to before hi.
type keptLineage struct{ lo, hi uint64 }

func openLineage(r disk.Reader, shard ident.Shard, truncated uint64) (k keptLineage, err error) {
	err = scan(r, []Span{lineageSpan(shard)}, nil, func(_, _ []byte) bool {
		k.hi = truncated
		return false
	})
	return k, err
}

// A lineageChange is written together with a truncation.
type lineageChange struct {
	dropBefore uint64
	add        []*pb.Lineage
}

// truncating is called before a log is truncated up to index. Every replica has had it up to floor.
func (k *keptLineage) truncating(l *raftLog, index, floor uint64) (c lineageChange) {
	if k.lo < k.hi && k.lo < floor {
		c.dropBefore = floor
	}
	k.lo = max(k.lo, floor)
	if c.add = l.lineage(floor, index); len(c.add) > 0 {
		k.hi = index
	}
	return c
}

func (c lineageChange) stage(b *disk.Batch, shard ident.Shard, epoch uint32) {
	if c.dropBefore != 0 {
		b.DeleteSpan(Span{Start: lineageSpan(shard).Start, End: lineageKey(shard, epoch, c.dropBefore)})
	}
	for _, row := range c.add {
		put(b, lineageKey(shard, epoch, lastOf(row)), row)
	}
}

// scanLineage visits the rows that this replica would have, had it truncated its log up to an applied entry.
func (g *group) scanLineage(applied uint64, visit func(key, value []byte) bool) error {
	g.mu.Lock()
	logged := g.entries.lineage(g.trail.floor.Load(), applied)
	kept, end := g.lineage, min(g.entries.truncated(), applied)
	g.mu.Unlock()

	more := true
	each := func(row *pb.Lineage) {
		more = more && visit(lineageKey(g.shard, g.epoch, lastOf(row)), codec.Encode(row))
	}
	if kept.lo < kept.hi {
		g.store.writer.flush() // the last truncation may still be queued
		var bad error
		own := Span{Start: lineageKey(g.shard, g.epoch, 0), End: lineageKey(g.shard, g.epoch+1, 0)}
		err := scan(g.store.Disk.DB, []Span{own}, nil, func(key, value []byte) bool {
			row := new(pb.Lineage)
			if err := row.UnmarshalVT(value); err != nil {
				bad = fmt.Errorf("%w: row %x: %v", disk.ErrCorrupt, key, err)
			}
			if bad != nil || row.First >= end {
				return false
			}
			row.Sums = row.Sums[:min(uint64(len(row.Sums)), end-row.First)]
			each(row)
			return more
		})
		if err := errors.Join(err, bad); err != nil {
			return err
		}
	}
	for _, row := range logged {
		each(row)
	}
	return nil
}

// offerOf describes a snapshot, and what stands behind its sender. It needs the lock.
func (g *group) offerOf(rows saved) *pb.Offer {
	return &pb.Offer{
		Desc: rows.desc.proto(), Applied: rows.applied,
		From: g.id, Term: g.hard.term, Overrules: g.role == raft.StateLeader && g.overrules(),
	}
}

var (
	errNoDescendant    = errors.New("the snapshot comes of other entries than this replica has")
	errUnknownAncestry = errors.New("the snapshot's lineage does not reach back to this replica's log, and its sender has no majority")
)

// ancestry is the part of an incoming snapshot's lineage that overlaps the log which it is to replace.
type ancestry struct {
	offer  *pb.Offer
	lo, hi uint64
	rows   []*pb.Lineage
}

// ancestryFor begins that of an offer. g may be nil.
func ancestryFor(offer *pb.Offer, g *group) *ancestry {
	last := offer.Applied
	a := &ancestry{offer: offer, rows: []*pb.Lineage{{First: last.Index, Term: last.Term, Sums: []uint64{last.Sum}}}}
	if g != nil {
		g.mu.Lock()
		defer g.mu.Unlock()
		a.lo, a.hi = g.hard.commit, g.entries.last
	}
	return a
}

func (a *ancestry) note(c *pb.Chunk) error {
	span := lineageSpan(ident.Shard(a.offer.Desc.GetShard()))
	for i := 0; i < len(c.Keys) && span.Contains(c.Keys[i]); i++ {
		row := new(pb.Lineage)
		if err := row.UnmarshalVT(c.Values[i]); err != nil {
			return err
		}
		if row.First <= a.hi && lastOf(row) >= a.lo {
			a.rows = append(a.rows, row)
		}
	}
	return nil
}

// check says why the snapshot must not replace g's rows. It needs g's lock.
func (a *ancestry) check(g *group) error {
	log := g.entries
	committedTerm, _ := log.Term(g.hard.commit) // it is in the log
	if vouchedBetween(committedTerm, a.offer.Term) || g.store.vouchedLogs.covers(g) {
		return nil // an operator has said which history is to go on: see givenup.go
	}
	descends := log.sum(log.last) == 0 // an earlier release wrote all of it, and kept no lineage
	for _, row := range a.rows {
		for i, sum := range row.Sums {
			id := entryID{row.First + uint64(i), row.Term}
			switch term, err := log.Term(id.index); {
			case err != nil:
			case log.contradicts(id, logSum(sum)), term != id.term && id.index <= g.hard.commit:
				return errNoDescendant
			case term == id.term && id.index >= g.hard.commit:
				descends = true
			}
		}
	}
	if !descends && !a.offer.Overrules {
		return errUnknownAncestry
	}
	return nil
}

// vouchedLogs is where each log ended when an operator vouched for the node. That says nothing of what is committed later.
type vouchedLogs struct{ ends sync.Map }

func (v *vouchedLogs) note(replicas []Status) {
	for _, r := range replicas {
		v.ends.Store(r.Shard, r.LastIndex)
	}
}

func (v *vouchedLogs) covers(g *group) bool {
	end, ok := v.ends.Load(g.shard)
	return ok && g.hard.commit <= end.(uint64)
}

// refuseFork treats the sender of a snapshot that is no descendant like that of a forked append.
func (a *ancestry) refuseFork(g *group, from ident.Node) {
	g.do(func() {
		g.meetFork(g.peer(a.offer.From, from), a.offer.Overrules && a.offer.Term >= g.hard.term, g.store.now())
	})
}
