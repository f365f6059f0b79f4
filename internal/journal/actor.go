package journal

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Actor is one activation's view of its journal: what is on the disk, and on top
// of that the turns that it has appended, saved or not. That is what lets the
// next turn run before the last has committed, and why nothing learned from an
// Actor may be shown to anyone until the turns before it have.
//
// It is for one goroutine at a time.
type Actor struct {
	s *Activator
	Name
	activation uint64
	follows    uint64
	position   ident.Position
	readAt     uint64 // for Turn.read_at, until the first draft is staged
	state      app.State
	names      names
	absent     *absences   // nil while there are none, as for most idle actors
	erased     *pb.Erasure // nil until it is needed
	parted     bool        // if the state has a schema, its row has it parted
	timerless  bool        // the agenda of timers surely has no row of it
	bars       bars
	ahead      map[rowName]*rowAhead // see [LookAhead]

	unsaved      unsavedRows
	unsavedItems unsavedItems
}

// absences is what an actor has been found to have or to lack, so that it need not look again.
type absences struct {
	sender string      // whose count has been looked for, until the next draft is staged
	count  *pb.Count   // that one, or an empty one. It must not be changed.
	timers *TimerOrder // nil until a timer comes to its turn, or is the actor's first
}

func (a *Actor) absences() *absences {
	if a.absent == nil {
		a.absent = new(absences)
	}
	return a.absent
}

// bytes is for absences that may be nil.
func (b *absences) bytes() int {
	if b == nil || b.timers == nil {
		return 0
	}
	return b.timers.bytes()
}

// Activator gives out a shard's [Actor]s, and keeps those that are packed.
type Activator struct {
	access
	activations  atomic.Uint64
	packed       packedActors
	coldness     coldness
	timers       *agendaCache
	afterErasure func(error)    // runs when a turn that erases is settled, before it is answered
	oldValues    *sweepProgress // reopened by a turn that writes one
}

// Activate is [Activator.Load] by an address.
func (s *Activator) Activate(a ident.Actor) (*Actor, error) { return s.Load(NameOf(a)) }

// Load unpacks an actor, or reads its head. That is all there is to recover.
func (s *Activator) Load(n Name) (*Actor, error) {
	o, readAt := n.owner, s.applied.Load()+1 // before the read, which may see more but not less
	var record [1][]byte
	s.packed.take([]Name{n}, record[:])
	if packed := s.unpack(n, record[0]); packed != nil {
		return packed, s.checked(nil)
	}
	began := time.Now()
	head, err := s.head(o)
	s.coldness.note(time.Since(began))
	parted := app.RefOf(head.State) != nil
	err = cmp.Or(err, s.join(o.slice, head))
	return &Actor{
		s: s, Name: n, activation: s.activations.Add(1), follows: head.Activation, readAt: readAt,
		position: ident.Position(head.Position), state: app.State{Version: head.StateVersion, Data: head.State},
		parted: parted, names: namesOf(head), timerless: head.Activation == 0,
	}, s.checked(err)
}

// advance has the actor go on from a draft. Only here may it drop what it has cached of the rows that the draft changes:
// until now every read, the draft's own too, sees them as they were, and would fill the cache again.
func (a *Actor) advance(d *Draft) {
	if d.erases {
		a.erased = nil
	}
	if a.timerless && slices.ContainsFunc(d.turn.Writes, isOfAgenda) {
		a.TimerOrder()
	}
	if a.absent != nil && a.absent.timers != nil {
		a.absent.sender, a.absent.count = "", nil
		a.absent.timers.follow(d.turn.Writes)
	} else {
		a.absent = nil
	}
	a.position, a.state, a.readAt = ident.Position(d.turn.Position), d.state, 0
	if !d.turn.KeepsState {
		a.parted = len(d.state.Data) <= maxParted
	}
	if !d.turn.Headless {
		a.activation, a.follows, a.names.grown = d.turn.Activation, d.turn.Activation, false
	}
}

// head is empty for an actor that has never been written. Its state is still parted.
func (s *Reader) head(o owner) (*pb.Head, error) {
	head := new(pb.Head)
	_, err := s.get(o.key(kindHead, nil, nil), head)
	return head, err
}

// Position is that of the last turn.
func (a *Actor) Position() ident.Position { return a.position }

// State is as of the last turn.
func (a *Actor) State() app.State { return a.state }

// KnowsItsRows reports whether it can tell that an id is new without a read, as a rule.
func (a *Actor) KnowsItsRows() bool { return a.names.all }

// Bytes is the variable part of the memory that the Actor takes, once its turns are saved.
func (a *Actor) Bytes() int { return a.plainBytes() + a.unsavedItems.bytes() }

// plainBytes leaves out what is known of collections.
func (a *Actor) plainBytes() int {
	return len(a.address) + cap(a.state.Data) + cap(a.names.hashes) + a.absent.bytes()
}

// lookup reads one of the actor's rows.
func (a *Actor) lookup(k kind, name string, m codec.Message) (found bool, err error) {
	if !a.mayHave(k, name) {
		return false, nil
	}
	return a.search(k, name, m)
}

// search is lookup for a row that need not be among the actor's [names].
func (a *Actor) search(k kind, name string, m codec.Message) (found bool, err error) {
	s, key := a.s, a.key(k, nil, []byte(name))
	switch row, unsaved := a.unsaved.find(k, name); {
	case !unsaved:
		found, err = s.get(key, m)
	case !row.deleted:
		found, err = true, decode(key, row.value, m)
	}
	return found, s.checked(cmp.Or(err, s.join(a.slice, m)))
}

// Receipt is the answer that a client's id got, or nil if it has had no turn.
func (a *Actor) Receipt(id string) (*pb.Receipt, error) {
	if r, err := a.findReceipt(id); r != nil || err != nil {
		return r, err
	}
	return a.findPadded(id)
}

// Answer is what a receipt says to its client.
func Answer(r *pb.Receipt) (api.Ack, error) {
	if r.Refused {
		refusal := api.Errorf(api.CodeRefused, "%s", r.Reply)
		if r.Erased {
			refusal.Detail = "the reason has been erased"
		}
		refusal.Position = ident.Position(r.Position)
		return api.Ack{}, refusal
	}
	return api.Ack{Position: ident.Position(r.Position), Token: ident.Token(r.Token), Reply: r.Reply, Erased: r.Erased}, nil
}
