package replication

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A replica's own rows, in key order. Its log lies apart: see [disk.Batch.SetEntry].
const (
	rowApplied    = 'a'
	rowDescriptor = 'd'
	rowFootprint  = 'f' // followed by an index; see [trail]
	rowTrail      = 'g'
	rowHardState  = 'h'
	rowTruncated  = 't'
	rowTombstone  = 'x' // outlives the others
	rowLineage    = 'y' // followed by an epoch and an index; see lineage.go
)

func rowKey(shard ident.Shard, row byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{disk.KindReplica}, uint32(shard)), row)
}

// put adds a row to a batch.
func put(b *disk.Batch, key []byte, m codec.Message) { b.Set(key, codec.Encode(m)) }

func putEntry(b *disk.Batch, shard ident.Shard, e *pb.Entry) {
	b.SetEntry(shard, e.Index, codec.Encode(e))
}

func clearLog(b *disk.Batch, shard ident.Shard) { b.DeleteEntries(shard, 0, math.MaxUint64) }

func clearSpans(b *disk.Batch, spans ...Span) {
	for _, s := range spans {
		b.DeleteSpan(s)
	}
}

// purgeSpans must follow whenever a replica is dropped or replaced. Otherwise its bytes could
// stay in the store's files, out of the reach of whatever the machine purges later.
func purgeSpans(b *disk.Batch, spans ...Span) {
	for _, s := range spans {
		b.Purge(s)
	}
}

// get reads a row into m. A missing row gives disk.ErrNotFound.
func get(r disk.Reader, key []byte, m codec.Message) error {
	value, closer, err := r.Get(key)
	if err != nil {
		return err
	}
	defer closer.Close()
	if err := m.UnmarshalVT(value); err != nil {
		return fmt.Errorf("%w: row %x: %v", disk.ErrCorrupt, key, err)
	}
	return nil
}

// saved is all that the disk holds of a replica, apart from log and machine.
type saved struct {
	desc      Descriptor
	hard      *pb.HardState
	applied   *pb.Mark
	truncated *pb.Mark
}

// at is a replica whose state is as of a mark, and whose log is empty.
func at(d Descriptor, applied *pb.Mark) saved {
	return saved{
		desc:      d,
		hard:      &pb.HardState{Term: applied.Term, Commit: applied.Index},
		applied:   applied,
		truncated: &pb.Mark{Index: applied.Index, Term: applied.Term, Sum: applied.Sum},
	}
}

// birthIndex comes before the first entry of every log.
const birthIndex = 1

// newborn is a replica at the start of its shard's life.
func newborn(d Descriptor, term uint64, meta []byte) saved {
	return at(d, &pb.Mark{Index: birthIndex, Term: term, Meta: meta})
}

func load(r disk.Reader, shard ident.Shard) (saved, error) {
	s := saved{hard: new(pb.HardState), applied: new(pb.Mark), truncated: new(pb.Mark)}
	var desc pb.Descriptor
	err := errors.Join(
		get(r, rowKey(shard, rowApplied), s.applied),
		get(r, rowKey(shard, rowDescriptor), &desc),
		get(r, rowKey(shard, rowHardState), s.hard),
		get(r, rowKey(shard, rowTruncated), s.truncated))
	s.desc = descriptorOf(&desc)
	// A commit index alone is not worth a write, so the saved one may lag.
	s.hard.Commit = max(s.hard.Commit, s.applied.Index)
	return s, err
}

// write hands the rows to set, in key order.
func (s saved) write(set func(key, value []byte) error) error {
	shard := s.desc.Shard
	return errors.Join(
		set(rowKey(shard, rowApplied), codec.Encode(s.applied)),
		set(rowKey(shard, rowDescriptor), codec.Encode(s.desc.proto())),
		set(rowKey(shard, rowHardState), codec.Encode(s.hard)),
		set(rowKey(shard, rowTruncated), codec.Encode(s.truncated)))
}

func (s saved) put(b *disk.Batch) error {
	return s.write(func(key, value []byte) error { b.Set(key, value); return nil })
}

// Found adds to b a replica of a new, empty shard, for [Store.Start] to open.
func Found(b *disk.Batch, d Descriptor) error { return newborn(d, 1, nil).put(b) }

// savedShards lists the shards that have a replica on the disk.
func savedShards(r disk.Reader) (shards []ident.Shard, err error) {
	all := Span{Start: []byte{disk.KindReplica}, End: []byte{disk.KindReplica + 1}}
	err = scan(r, []Span{all}, nil, func(key, _ []byte) bool {
		if shard, ok := describedShard(key); ok {
			shards = append(shards, shard)
		}
		return true
	})
	return shards, err
}

// describedShard reads the key of a replica's descriptor, and fails for its other rows.
func describedShard(key []byte) (ident.Shard, bool) {
	if len(key) != 6 || key[5] != rowDescriptor {
		return 0, false
	}
	return ident.Shard(binary.BigEndian.Uint32(key[1:])), true
}
