package journal

import (
	"bytes"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/values/delta"
)

// A turn carries its state in one of three ways: whole, not at all because it is
// unchanged, or as a delta. The last two rest on compare-and-set: a replica takes a
// turn only after the very one that left the state which the host began from.

// minDeltaState is the smallest state that travels as a delta, for which each replica must read the old one.
const minDeltaState = 4 << 10

// setState puts the state that a turn leaves into its draft.
func (d *Draft) setState(state app.State) {
	old := d.actor.state
	if state.Version == old.Version && bytes.Equal(state.Data, old.Data) {
		d.turn.KeepsState, d.state = true, old // or each unsaved turn would hold a copy that its size does not show
		return
	}
	d.turn.StateVersion, d.state = state.Version, state
	stored, _ := d.parted(state.Data)
	if len(stored) >= minDeltaState {
		d.turn.StateDelta = delta.Make(d.actor.storedState(), stored, len(stored)/2)
	}
	if d.turn.StateDelta == nil {
		d.turn.State = stored
		return
	}
	// Replicas still hold and write all of it, so it takes as much of an entry's room.
	d.size = len(stored) - len(d.turn.StateDelta)
}

// storedState is the actor's state as replicas have it, to the byte.
func (a *Actor) storedState() []byte {
	if whole := app.SchemaOf(a.state.Data); whole != nil && a.parted {
		return app.Part(a.state.Data, a.s.schemas.intern(whole).ref)
	}
	return a.state.Data
}

// needsOldState reports whether a replica must have the state before a turn, to apply it.
func needsOldState(t *pb.Turn) bool { return t.KeepsState || len(t.StateDelta) > 0 }

// applyState gives a head the state that a turn leaves.
func applyState(head *pb.Head, t *pb.Turn) (err error) {
	switch {
	case t.KeepsState:
	case len(t.StateDelta) == 0:
		head.StateVersion, head.State = t.StateVersion, t.State
	default:
		head.StateVersion = t.StateVersion
		if head.State, err = delta.Apply(head.State, t.StateDelta, limits.Change); err != nil {
			return fmt.Errorf("%w: the state of a turn: %v", disk.ErrCorrupt, err)
		}
	}
	return nil
}
