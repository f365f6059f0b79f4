package journal

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/values/delta"
)

// The reasons for which the journal rejects a turn. It then writes none of it.
var (
	ErrFenced   = errors.New("a later host has fenced this one out")
	ErrPosition = errors.New("the turn does not follow the actor's last one")
	ErrMoved    = errors.New("the actor is not in this shard")
)

// Machine applies a shard's entries on each of its replicas. It runs no
// application code.
type Machine struct {
	// Cuts gets the replica's part of each backup. If it is nil, there is none.
	Cuts *Cuts
	// Checker, unless nil, is told which actors change.
	Checker *IndexChecker

	stopsAt uint64 // unless zero, a backup epoch that the shard must not enter: see standby.go
}

// Verdict is what [Machine] made of an entry.
type Verdict struct {
	Meta *pb.Meta // after the entry
	// Rejected is set if the whole entry was.
	Rejected error
	// Turns holds the reasons for rejecting single turns, by their index.
	Turns map[int]error

	began time.Time // when the replica came to the entry; only for metrics
}

// Spans implements [replication.Machine].
func (Machine) Spans(d replication.Descriptor) []replication.Span {
	var spans []replication.Span
	for _, k := range kinds {
		spans = append(spans, span(k, d.Range))
	}
	return spans
}

// Apply implements [replication.Machine]. Its result is a *[Verdict].
func (m Machine) Apply(tx *replication.Tx, command []byte) (any, error) {
	if isFollowStep(command) {
		return m.follow(tx, command)
	}
	var e pb.Entry
	v := &Verdict{Meta: new(pb.Meta), began: time.Now()}
	a, _ := tx.Cache.(*appender)
	if a == nil {
		a = &appender{tips: newTips()}
		tx.Cache = a
	}
	a.Tx, a.meta, a.workspace = tx, v.Meta, workspaces.Get().(*workspace)
	defer a.finish()
	if err := errors.Join(a.reader.open(command, &e), v.Meta.UnmarshalVT(tx.Meta)); err != nil {
		return nil, fmt.Errorf("%w: journal entry: %v", disk.ErrCorrupt, err)
	}
	a.surveys = m.Checker.following(tx, &e)
	switch {
	case e.Fence != nil:
		endFollowing(v.Meta, e.Fence)
		beginScans(v.Meta, e.Fence)
		if e.Fence.KeepsIds && v.Meta.Token == 0 && v.Meta.Restored == nil { // it has no rows, and no earlier version will write any
			v.Meta.Padding, v.Meta.BornSwept, v.Meta.BornAt = pb.Padding_NO_ID_PADDED, e.Fence.Sweeps, e.Fence.Version
		}
		v.Meta.Token = max(v.Meta.Token+1, e.Fence.AtLeast)
		v.Meta.Headless = 0
		noteMarkedErasures(v.Meta, &e)
		recordFeeds(v.Meta, e.Fence)
		v.Meta.KeepsIds = v.Meta.KeepsIds || e.Fence.KeepsIds
	case e.Load != nil:
		v.Rejected = load(tx, v.Meta, e.Load)
	case e.Token != v.Meta.Token:
		v.Rejected = ErrFenced
		return v, nil
	case e.Headless != v.Meta.Headless: // an aside is lost, which its actor's head cannot show
		v.Rejected = ErrPosition
		return v, nil
	case m.stopsAt != 0 && e.BackupEpoch >= m.stopsAt:
		v.Rejected = errAtCut
		return v, nil
	default:
		if e.BackupEpoch > v.Meta.BackupEpoch && m.Cuts != nil && scanned(v.Meta, tx.Descriptor.Epoch) {
			m.Cuts.take(tx.Descriptor, v.Meta, &e)
		}
		if err := a.entry(&e, v); err != nil {
			return nil, err
		}
	}
	tx.Meta = codec.Encode(v.Meta)
	return v, nil
}

// appender applies a replica's entries, once their token is found good.
type appender struct {
	tips       *tips
	key, value []byte // scratch

	// For one entry.
	*replication.Tx
	meta    *pb.Meta
	surveys map[string]*survey
	changed []string // the addresses of its turns, if there are surveys
	*workspace
}

// workspace grows with an entry's turns. A node needs only as many as it applies entries at once.
type workspace struct {
	reader entryReader
	heads  []changedHead // as of the turns so far, which Tx.Read does not see
	headAt map[tipKey]int
}

var workspaces = sync.Pool{New: func() any { return &workspace{headAt: map[tipKey]int{}} }}

// maxScratch keeps each of a node's replicas from holding on to room for its largest state.
const maxScratch = 16 << 10

type changedHead struct {
	owner
	pb.Head
}

func (a *appender) finish() {
	for _, v := range a.surveys {
		v.applying(a.changed)
	}
	a.surveys, a.changed = nil, nil
	a.tips.fit(a.CacheBytes)
	clear(a.heads)
	clear(a.headAt)
	a.heads = a.heads[:0]
	a.reader.close()
	workspaces.Put(a.workspace)
	a.Tx, a.meta, a.workspace = nil, nil, nil
}

func (a *appender) entry(e *pb.Entry, v *Verdict) error {
	applyWaivers(v.Meta, e)
	applySpells(v.Meta, e)
	noteMarkedErasures(v.Meta, e)
	v.Meta.AgeMs = max(v.Meta.AgeMs, e.AgeMs)
	v.Meta.BackupEpoch = max(v.Meta.BackupEpoch, e.BackupEpoch)
	v.Meta.Padding = max(v.Meta.Padding, e.Padding)
	a.tips.enter(e.Token, e.Serial)
	// These two read what was there before the entry, so they must write first. And a
	// redaction must come before the expiry, or it could bring an expired row back.
	if e.Redaction != nil {
		if err := a.redaction(e.Redaction); err != nil {
			return err
		}
	}
	if err := a.expire(v.Meta, e); err != nil {
		return err
	}
	for _, r := range e.SliceRows {
		if err := a.sliceRow(r); err != nil {
			return err
		}
	}
	for i := range a.reader.turns {
		if next := a.reader.turns[i:]; i%warmedTogether == 0 {
			a.tips.warm(next[:min(len(next), warmedTogether)])
		}
		t, err := a.reader.read(i)
		if err != nil {
			return fmt.Errorf("%w: a turn of a journal entry: %v", disk.ErrCorrupt, err)
		}
		if t.Headless {
			v.Meta.Headless = e.Headless + 1
		}
		rejection, err := a.turn(e, t)
		if err != nil {
			return err
		}
		if rejection != nil {
			if v.Turns == nil {
				v.Turns = map[int]error{}
			}
			v.Turns[i] = rejection
		}
	}
	for i := range a.heads { // once, however many turns the actor took
		h := &a.heads[i]
		size := h.SizeVT()
		a.value = slices.Grow(a.value[:0], size)
		_, _ = h.MarshalToSizedBufferVT(a.value[:size]) // see [codec.Encode]
		a.set(h.owner, kindHead, nil, nil, a.value[:size])
		a.Write.Quote(h.State, h.Names)
	}
	if cap(a.value) > maxScratch {
		a.value = nil
	}
	a.scanSteps(e.ScanSteps)
	for _, t := range e.Trims {
		if o, ok := a.owner(t.From); ok {
			for n := range uint64(min(t.Count, MaxMails)) {
				a.delete(o, kindOutbox, Topic(t.Topic).order(), mailName(t.To, t.First+n))
			}
		}
	}
	return nil
}

// owner parses the address of an actor of this shard.
func (a *appender) owner(address string) (owner, bool) {
	actor, ok := ident.ParseActor(address)
	o := owner{address, actor.Slice()}
	return o, ok && a.Descriptor.Range.Contains(o.slice)
}

// turn is compare-and-set. A position alone could match by accident: if a
// pipelined turn is lost and another activation's takes its place, the turn
// after it would build on a state that it never saw.
func (a *appender) turn(e *pb.Entry, t *pb.Turn) (rejection, err error) {
	o, ok := a.owner(t.Actor)
	if !ok {
		return ErrMoved, nil
	}
	key := a.tips.key(o.address)
	last, known := a.tips.get(key)
	if !known && a.tips.reachesBackTo(t.ReadAt) && !recovering(a.Descriptor) { // nothing has changed the head since the host read it
		if last, known = (tip{t.Position, t.Follows}), true; !t.Aside {
			last.position--
		}
	}
	at, changed := a.headAt[key]
	var stored *pb.Head
	if !changed && (!known || needsOldState(t) && !t.Headless) {
		if stored, err = a.readHead(o); err != nil {
			return nil, err
		}
		last = tip{stored.Position, stored.Activation}
	}
	if !t.Aside {
		last.position++
	}
	if t.Position != last.position || t.Follows != last.activation {
		return ErrPosition, nil
	}
	if a.inKeptLog() {
		state := stored.GetState()
		if changed {
			state = a.heads[at].State
		}
		if lacks, err := a.lacksSchema(e, o.slice, t, state); lacks || err != nil {
			return ErrPosition, err
		}
	}

	a.tips.put(key, tip{t.Position, t.Activation})
	if len(a.surveys) > 0 {
		a.changed = append(a.changed, strings.Clone(o.address))
	}
	if t.Headless {
		return nil, a.rows(o, t)
	}
	if !changed {
		at, a.headAt[key] = len(a.heads), len(a.heads)
		a.heads = append(a.heads, changedHead{owner: o})
		a.heads[at].StateVersion, a.heads[at].State = stored.GetStateVersion(), stored.GetState()
	}
	head := &a.heads[at]
	head.Position, head.Activation, head.Names = t.Position, t.Activation, t.Names
	if len(t.StateDelta) > 0 {
		a.Hold(stateCopies * max(delta.Length(t.StateDelta, limits.Change)-len(head.State), 0))
	}
	return nil, errors.Join(applyState(&head.Head, t), a.rows(o, t))
}

// stateCopies is how many times a replica has a state in memory as it applies a turn: as it
// was read, as the turn leaves it, encoded, and in the batch.
const stateCopies = 4

// readHead reads an actor's head, and has the memory for its state counted. The size is known only once the
// row is found. If there is no room then, it lets go of the row while it waits.
func (a *appender) readHead(o owner) (*pb.Head, error) {
	a.key = o.appendKey(a.key[:0], kindHead, nil, nil)
	head := new(pb.Head)
	value, closer, err := a.Read.Get(a.key)
	if errors.Is(err, disk.ErrNotFound) {
		return head, nil
	} else if err != nil {
		return nil, err
	}
	need := stateCopies * len(value)
	if a.TryHold(need) {
		defer closer.Close()
		return head, decode(a.key, value, head)
	}
	closer.Close()
	a.Hold(need)
	_, err = get(a.Read, a.key, head)
	return head, err
}

func (a *appender) rows(o owner, t *pb.Turn) error {
	if t.DropsItems {
		items := o.all(kindItem)
		a.Write.DeleteSpan(items)
	}
	if !t.Aside {
		a.set(o, historyRing.at(a.meta.Era), nil, be64(t.Position), t.Record)
		if t.Feed {
			a.feed(o, t.Position)
		}
	}
	for _, w := range t.Writes {
		switch {
		case w.Delete && w.Kind <= math.MaxUint8 && inheritedRing.has(kind(w.Kind)):
			a.delete(o, kind(w.Kind), nil, w.Name)
		case w.Kind <= uint32(kindHead) || w.Kind >= uint32(kindPlainEnd):
			return fmt.Errorf("a turn writes a row of kind %#x, which this version does not know", w.Kind)
		case w.Expires && kind(w.Kind) == kindReceipt:
			a.set(o, expiringIDs(a.meta).at(a.meta.Era), nil, w.Name, w.Value)
		case w.Delete:
			a.delete(o, kind(w.Kind), w.Order, w.Name)
		case len(w.Replaces) > 0:
			if err := a.replace(o, w); err != nil {
				return err
			}
		default:
			a.set(o, kind(w.Kind), w.Order, w.Name, w.Value)
		}
	}
	return nil
}

// replace is compare-and-set, for a row that not only its actor's turns change. What else an entry does to it comes later.
func (a *appender) replace(o owner, w *pb.Write) error {
	old, err := copyOf(a.Read, o.key(kind(w.Kind), w.Order, w.Name))
	if old != nil && bytes.Equal(refOf(old), w.Replaces) {
		a.set(o, kind(w.Kind), w.Order, w.Name, w.Value)
	}
	return err
}

func (a *appender) set(o owner, k kind, order, name, value []byte) {
	a.key = o.appendKey(a.key[:0], k, order, name)
	a.Write.Set(a.key, value)
	a.Write.Quote(order, o.addressBytes(), name, value)
}

func (a *appender) delete(o owner, k kind, order, name []byte) {
	a.key = o.appendKey(a.key[:0], k, order, name)
	a.Write.Delete(a.key)
	a.Write.Quote(order, o.addressBytes(), name)
}

// addressBytes is the address itself, and no copy, so that the log can tell where its entry has it.
func (o owner) addressBytes() []byte {
	return unsafe.Slice(unsafe.StringData(o.address), len(o.address))
}
