package journal

import (
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// ErrTooLarge means that a turn or an aside is over [limits.Change]. Its actor
// and the session are as they were.
var ErrTooLarge = errors.New("it is too large to save")

// Draft is a turn or an aside as the log will have it. It is the only way to write
// an actor's rows, and so the one place where their size is judged.
//
// A draft may be dropped. Until it is staged it has changed nothing but the actor's
// filters, and a name too many in those costs only a read. But it must be staged,
// if at all, before the actor's next is prepared.
type Draft struct {
	actor   *Actor
	turn    *pb.Turn
	size    int
	encoded int    // the size of turn
	written int    // how many rows it has been given
	waiver  uint64 // for its entry, or 0

	schemas  []*schema // of its values
	keepsOld bool      // it writes a value that [OldValuesJob] must see
	sweeps   bool      // it is that job's own
	erases   bool      // it writes a row of kindErasure
	unparked []Listing

	// What later turns must see, before this one is saved.
	state app.State
	rows  []*pb.Write
	items []*app.Row

	*draftRoom
}

// draftRoom is the memory of an ordinary draft, which the next one uses again. Staging
// copies all that outlasts a draft, so nothing else may keep its turn or a value of its rows.
type draftRoom struct {
	ownTurn   pb.Turn
	ownWrites [8]pb.Write
	ownBytes  []byte
}

var spareDrafts = sync.Pool{New: func() any { return &Draft{draftRoom: &draftRoom{ownBytes: make([]byte, 0, 8<<10)}} }}

// draft begins the actor's next turn or aside.
func (a *Actor) draft(position ident.Position, activation uint64) *Draft {
	d := spareDrafts.Get().(*Draft)
	t := &d.ownTurn
	t.Actor, t.Position, t.Activation, t.Follows, t.ReadAt = a.address, uint64(position), activation, a.follows, a.readAt
	d.actor, d.turn = a, t
	return d
}

func (d *Draft) recycle() {
	writes := d.turn.Writes
	if len(writes) > len(d.ownWrites) {
		writes, d.rows = nil, nil
	}
	clear(d.ownWrites[:min(d.written, len(d.ownWrites))])
	d.ownTurn, d.ownBytes = pb.Turn{Writes: writes[:0]}, d.ownBytes[:0]
	*d = Draft{draftRoom: d.draftRoom, schemas: d.schemas[:0], rows: d.rows[:0]}
	spareDrafts.Put(d)
}

// room returns an empty slice for so many bytes, which lasts as long as the draft.
func (d *Draft) room(size int) []byte {
	used := len(d.ownBytes)
	if used+size > cap(d.ownBytes) {
		return make([]byte, 0, size)
	}
	d.ownBytes = d.ownBytes[:used+size]
	return d.ownBytes[used : used : used+size]
}

// encode is [codec.Encode] into the draft's room.
func (d *Draft) encode(m codec.Sized) []byte {
	size := m.SizeVT()
	data := d.room(size)[:size]
	_, _ = m.MarshalToSizedBufferVT(data)
	return data
}

// write adds a row that later turns never read.
func (d *Draft) write(k kind, order, name, value []byte, del bool) *pb.Write {
	var w *pb.Write
	if d.written++; d.written <= len(d.ownWrites) {
		w = &d.ownWrites[d.written-1]
	} else {
		w = new(pb.Write)
	}
	w.Kind, w.Order, w.Name, w.Value, w.Delete = uint32(k), order, name, value, del
	d.turn.Writes = append(d.turn.Writes, w)
	return w
}

// put adds a row that later turns must see at once; nil deletes it.
func (d *Draft) put(k kind, name string, m codec.Sized) *pb.Write {
	var value []byte
	if m != nil {
		value = d.encode(m)
		d.actor.names.add(k, name)
	}
	w := d.write(k, nil, append(d.room(len(name)), name...), value, m == nil)
	d.show(w)
	return w
}

// show lets later turns see a row before it is saved.
func (d *Draft) show(w *pb.Write) {
	d.rows = append(d.rows, w)
	if ahead := d.actor.ahead; ahead != nil {
		delete(ahead, rowName{kind(w.Kind), string(w.Name)})
	}
}

// finish measures a draft that has all its rows, unless reading for them failed.
func (d *Draft) finish(readErr error) (*Draft, error) {
	if errors.Is(readErr, errErasureWaits) {
		return nil, errErasureWaits
	} else if readErr != nil {
		return nil, ErrEnded
	}
	d.turn.Names = d.actor.names.hashes
	d.partWrites()
	schemas := d.schemasSize()
	d.encoded = d.turn.SizeVT()
	if d.size += sizeInEntry(d.encoded) + schemas; d.size > limits.Change {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrTooLarge, d.size, limits.Change)
	}
	d.size -= schemas // few entries carry them
	return d, nil
}

// sizeInEntry adds a field's tag and length to the size of its message.
func sizeInEntry(size int) int { return 1 + protowire.SizeBytes(size) }

// Size is how many bytes the draft adds to its entry, or would if its state were whole.
func (d *Draft) Size() int { return d.size }

// Weight is what the draft adds to its shard's backlog. Replicas read and write even a state that it keeps.
func (d *Draft) Weight() int {
	if d.turn.KeepsState {
		return d.size + len(d.state.Data)
	}
	return d.size
}

// Append is [Group.Append] for this draft alone.
func (d *Draft) Append(done func(error)) {
	var g Group
	g.Stage(d)
	g.Append(done)
}
