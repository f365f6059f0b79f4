package replication

import (
	"context"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// Split makes the slices from at onwards a new shard, on the same replicas. No
// row moves. The Lead ends, and each half gets a new one.
func (l *Lead) Split(ctx context.Context, at ident.Slice, right ident.Shard) error {
	split := &pb.Split{Generation: l.Descriptor().Generation, At: uint32(at), Right: uint32(right), FirstTerm: l.firstTermOfHalf()}
	result, err := l.commit(ctx, &pb.Command{Kind: &pb.Command_Split{Split: split}})
	if refusal, ok := result.(error); ok {
		return refusal
	}
	return err
}

func (g *group) applySplit(tx *Tx, split *pb.Split) (effect, error) {
	d, at := g.desc, ident.Slice(split.At)
	if split.Generation != d.Generation || at <= d.Range.Start || at >= d.Range.End || d.Moving() {
		return effect{result: fmt.Errorf("shard %d cannot split at slice %d now", g.shard, at)}, nil
	}
	d.Generation++
	left, right := d, d
	left.Range.End = at
	right.Shard, right.Range.Start = ident.Shard(split.Right), at

	// The right half cannot be on this disk already: a snapshot of it is refused
	// while this replica covers its slices. So it is added before they are let go.
	put(tx.Write, rowKey(g.shard, rowDescriptor), left.proto())
	tx.purgesLog = true // of the right half's entries, which its own purges will not reach
	rows := newborn(right, max(split.FirstTerm, 1), tx.Meta)
	rows.applied.Sum, rows.truncated.Sum = g.applied.Sum, g.applied.Sum
	rows.hard.Term = max(rows.hard.Term, g.leaptTerm()) // the split may be from before the vouch
	rows.hard.Recalled = g.recalledAtSplit()
	err := rows.put(tx.Write)
	return effect{born: right.Shard, adopt: func() {
		g.describe(left)
		g.announce()
		g.endLead()
		g.reviewLead()
	}}, err
}

// A loggedSplit is a split in the log, and its place there.
type loggedSplit struct {
	index uint64
	*pb.Split
}

// splitIn gives the split that a command is, or nil. It decodes no other kind, since every entry passes here.
func splitIn(command []byte) *pb.Split {
	const splitTag = 2<<3 | 2 // the field's number, and that it has a length
	if len(command) == 0 || command[0] != splitTag {
		return nil
	}
	var c pb.Command
	_ = c.UnmarshalVT(command) // an entry that does not decode fails the disk when it is applied
	return c.GetSplit()
}

// splitOf is [splitIn] for an entry of any type.
func splitOf(e *pb.Entry) *pb.Split {
	if raftEntry(e).GetType() != raftpb.EntryNormal {
		return nil
	}
	return splitIn(e.Data)
}

// pendingSplit is the shard that the log would split off if all of it were committed, or zero.
func (g *group) pendingSplit() ident.Shard {
	for _, s := range g.entries.splits {
		if s.index > g.applied.Index && s.Generation == g.desc.Generation {
			return ident.Shard(s.Right)
		}
	}
	return 0
}
