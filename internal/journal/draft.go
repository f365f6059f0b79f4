package journal

import (
	"errors"
	"fmt"
	"slices"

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
// A draft may be dropped. Until it is appended it has changed nothing but the actor's
// filters, and a name too many in those costs only a read. But it must be appended,
// if at all, before the actor's next is prepared.
type Draft struct {
	actor  *Actor
	turn   *pb.Turn
	size   int
	waiver uint64 // for its entry, or 0

	schemas  []*schema // of its values
	keepsOld bool      // it writes a value that [OldValuesJob] must see
	sweeps   bool      // it is that job's own
	erases   bool      // it writes a row of kindErasure

	// What later turns must see, before this one is saved.
	state app.State
	rows  []unsavedRow
	items []*app.Row
}

type unsavedRow struct {
	key   string
	write *pb.Write
}

// appended is a draft that waits for its entry.
type appended struct {
	rows []unsavedRow
	done func(error)
}

// write adds a row that later turns never read.
func (d *Draft) write(k kind, order, name, value []byte, del bool) *pb.Write {
	w := &pb.Write{Kind: uint32(k), Order: order, Name: name, Value: value, Delete: del}
	d.turn.Writes = append(d.turn.Writes, w)
	return w
}

// put adds a row that later turns must see at once; nil deletes it.
func (d *Draft) put(k kind, name string, m codec.Message) *pb.Write {
	var value []byte
	if m != nil {
		value = codec.Encode(m)
		d.actor.names.add(k, name)
	}
	w := d.write(k, nil, []byte(name), value, m == nil)
	d.show(w)
	return w
}

// show lets later turns see a row before it is saved.
func (d *Draft) show(w *pb.Write) {
	d.rows = append(d.rows, unsavedRow{string(d.actor.key(kind(w.Kind), nil, w.Name)), w})
}

// finish measures a draft that has all its rows, unless reading for them failed.
func (d *Draft) finish(readErr error) (*Draft, error) {
	if readErr != nil {
		return nil, ErrEnded
	}
	d.turn.Names = d.actor.names.hashes
	d.partWrites()
	schemas := d.schemasSize()
	if d.size += sizeInEntry(d.turn.SizeVT()) + schemas; d.size > limits.Change {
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

// Append adds the draft to its actor's journal. It calls done, on another goroutine,
// once that is on a majority of disks, or with an error.
func (d *Draft) Append(done func(error)) {
	a, s := d.actor, d.actor.s
	a.position, a.state = ident.Position(d.turn.Position), d.state
	if !d.turn.KeepsState {
		a.parted = len(d.state.Data) <= maxParted
	}
	if !d.turn.Headless {
		a.activation, a.follows, a.names.grown = d.turn.Activation, d.turn.Activation, false
	}
	done = a.unsavedItems.remember(d.items, d.turn.DropsItems, done)
	if d.erases {
		done = s.afterErasure(done)
	}
	s.enqueue(func(b *batch) (size int) {
		for _, r := range d.rows {
			s.unsaved[r.key] = r.write
		}
		b.entry.Turns = append(b.entry.Turns, d.turn)
		if d.waiver != 0 && !slices.Contains(b.entry.Waivers, d.waiver) {
			b.entry.Waivers = append(b.entry.Waivers, d.waiver)
		}
		b.appends = append(b.appends, appended{d.rows, done})
		return d.Weight() + d.carrySchemas(b) + d.reopenIfOld(b)
	})
}
