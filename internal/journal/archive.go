package journal

import (
	"fmt"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// The archive makes its cuts by the same epochs as backups, and so by the argument in cut.go. But it enters a new one
// every second, and finds each cut again by applying the log, so its epochs must cost no snapshot. They are
// ticks: the low bits of an epoch. Once a shard has had a tick, only the bits above them count for backups.
// An epoch without any of those bits is of a cluster that has never been archived, and all of it counts.

// ArchiveVersion is the cluster version that brought ticks.
const ArchiveVersion = 13

const tickBits = 32

// TickAfter is the archive's next epoch.
func TickAfter(epoch uint64) uint64 { return max(epoch, 1<<tickBits) + 1 }

// BackupEpochFrom is the first epoch, from the given one on, at which replicas take a snapshot.
func BackupEpochFrom(epoch uint64) uint64 {
	if epoch < 1<<tickBits {
		return epoch
	}
	return ((epoch-1)>>tickBits + 1) << tickBits
}

// EpochOf reads the backup epoch from a shard's [replication.Tx.Meta].
func EpochOf(meta []byte) (uint64, error) {
	var m pb.Meta
	err := m.UnmarshalVT(meta)
	return m.BackupEpoch, err
}

// Rebuilt is a cut that is found again, from an earlier state of its shard and the log.
type Rebuilt struct {
	replication.Rerun
	ageMs uint64 // with the entry that entered the epoch
}

// Rebuild begins with a shard whose rows are on the disk. It stops where the machine would raise the
// shard's epoch to the given one. An entry's own bytes cannot tell that, since it may be rejected.
func Rebuild(d *disk.Disk, of replication.Descriptor, at replication.Position, meta []byte, epoch uint64) *Rebuilt {
	r := &Rebuilt{Rerun: replication.Rerun{Machine: Machine{}, Disk: d, Descriptor: of, At: at, Meta: meta}}
	r.StopsAt = func(meta []byte) bool {
		var m pb.Meta
		_ = m.UnmarshalVT(meta) // the machine has just read or written it
		r.ageMs = m.AgeMs
		return m.BackupEpoch >= epoch
	}
	return r
}

// Cut describes the shard once it has stopped, and gives a reader of its rows like [Cuts.Read].
func (r *Rebuilt) Cut() (_ api.Cut, page func(after []byte) (api.Rows, error)) {
	var meta pb.Meta
	_ = meta.UnmarshalVT(r.Meta) // likewise
	c := newCut(&r.Descriptor, &meta, r.ageMs)
	return c.Cut, func(after []byte) (api.Rows, error) { return c.page(r.Disk.DB, after) }
}

// Effects lists the erasures and the new calls of a command, unless that is of an epoch before the given one.
// It goes by the command alone, which its shard may have rejected.
func Effects(command []byte, fromEpoch uint64) (effects []api.LostEffect, err error) {
	var e pb.Entry
	if err := e.UnmarshalVTUnsafe(command); err != nil || e.BackupEpoch < fromEpoch {
		return nil, err
	}
	for _, t := range e.Turns {
		for _, w := range t.Writes {
			effect, err := effectOf(t, w)
			if err != nil {
				return nil, fmt.Errorf("a turn of %s: %w", t.Actor, err)
			} else if effect != nil {
				effects = append(effects, *effect)
			}
		}
	}
	return effects, nil
}

func effectOf(t *pb.Turn, w *pb.Write) (*api.LostEffect, error) {
	if t.Aside || w.Delete || kind(w.Kind) != kindTimer && kind(w.Kind) != kindErasure {
		return nil, nil
	}
	var record pb.Record
	if err := record.UnmarshalVT(t.Record); err != nil {
		return nil, err
	}
	effect := &api.LostEffect{Actor: strings.Clone(t.Actor), Position: ident.Position(t.Position),
		TimeMs: record.TimeMs}
	if kind(w.Kind) == kindErasure {
		var erasure pb.Erasure
		if len(w.Order) > 0 || erasure.UnmarshalVT(w.Value) != nil || erasure.Position != t.Position {
			return nil, nil // an earlier erasure is carried on, or the actor has ended
		}
		effect.Erased = true
		return effect, nil
	}
	var timer pb.Timer
	if err := timer.UnmarshalVT(w.Value); err != nil || !IsCall(&timer) || timer.SetAt != t.Position {
		return nil, err
	}
	effect.Service, effect.Key = timer.Service, app.KeyOf(app.ExchangeOf(string(w.Name)))
	return effect, nil
}
