package journal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// A standby's shard has the rows and the Meta of a shard of another cluster, or of some of its slices. Its leader
// proposes that shard's entries, each inside a step, and the ordinary machine applies them. The replicas, and not
// the leader, see to it that
//
//   - an entry is applied only at the very place of the other log that it follows;
//   - the entry that would enter the cut's epoch is not, so the shard stops exactly at the cut;
//   - a leader that has seen less of the archive cannot take the shard back;
//   - nothing is followed once the shard has had a host of its own.

var (
	errAtCut     = errors.New("the entry is after the cut")
	errOutOfStep = errors.New("the step does not follow what the shard has")
)

// followTag is that of Entry.follow, in journal.proto.
var followTag = protowire.AppendTag(nil, 520, protowire.BytesType)

func isFollowStep(command []byte) bool { return bytes.HasPrefix(command, followTag) }

// hosted reports whether a shard has had a fence of its own cluster.
func hosted(meta *pb.Meta) bool { return meta.Token != 0 && meta.Following == nil }

// endFollowing makes a standby's first fence do what a restore's rows do. The shard has forgotten no mail that
// another has had, since all are at one cut, so it has nothing to scan for.
func endFollowing(meta *pb.Meta, fence *pb.Fence) {
	if meta.Following != nil {
		meta.Following, meta.Scan = nil, inheritedScan(fence.GetEpoch())
	}
}

// follow is [Machine.Apply] for a step.
func (m Machine) follow(tx *replication.Tx, command []byte) (any, error) {
	var e pb.Entry
	v := &Verdict{Meta: new(pb.Meta)}
	if err := errors.Join(e.UnmarshalVTUnsafe(command), v.Meta.UnmarshalVT(tx.Meta)); err != nil {
		return nil, fmt.Errorf("%w: a standby's entry: %v", disk.ErrCorrupt, err)
	}
	step, state := e.Follow, cmp.Or(v.Meta.Following, new(pb.Following))
	var err error
	switch {
	case hosted(v.Meta):
		v.Rejected = ErrHosted
	case step.Order < state.Order || step.Order == state.Order && (state.Reached || step.Order == 0):
		v.Rejected = errOutOfStep
	case step.BeginsBase != "":
		state = &pb.Following{Place: step.To, Base: strings.Clone(step.BeginsBase)}
		v.Meta, v.Rejected = beginBase(tx, v.Meta, step.Meta)
	case step.Command == nil:
		v.Rejected = loadStep(tx, state, step)
	case state.Base != "" || state.Place == nil || placeOf(step.From) != placeOf(state.Place):
		v.Rejected = errOutOfStep
	default:
		v.Meta, err = m.applyFollowed(tx, v.Meta, state, step)
	}
	if err != nil || v.Rejected != nil {
		return v, err
	}
	if step.Command == nil {
		tx.Cache, state.Reached = nil, false
		m.Checker.following(tx, &pb.Entry{Load: new(pb.Load)})
	}
	state.Order, v.Meta.Following = step.Order, state
	tx.Meta = codec.Encode(v.Meta)
	return v, nil
}

// beginBase deletes all rows, and returns the Meta that the shard is left with.
func beginBase(tx *replication.Tx, old *pb.Meta, baseMeta []byte) (_ *pb.Meta, rejection error) {
	meta := new(pb.Meta)
	if meta.UnmarshalVT(baseMeta) != nil {
		return old, ErrRows
	}
	if old.Following != nil {
		spans := Machine{}.Spans(*tx.Descriptor)
		for _, s := range spans {
			tx.Write.DeleteSpan(s)
		}
		tx.Purge(spans...) // they may have what the primary has erased since
	}
	return meta, nil
}

// loadStep takes a base's rows as they are. It writes all that are the shard's, or none.
func loadStep(tx *replication.Tx, state *pb.Following, step *pb.FollowStep) (rejection error) {
	if state.Base == "" {
		return errOutOfStep
	}
	var rows []api.Row
	for rest := api.Rows(step.Rows); len(rest) > 0; {
		row, after, ok := rest.Next()
		if !ok || !loadable(row) {
			return ErrRows
		}
		rows, rest = append(rows, row), after
	}
	for _, row := range rows {
		if tx.Descriptor.Range.Contains(row.Slice()) {
			tx.Write.Set(row.Key, row.Value)
		}
	}
	if step.EndsPart {
		state.Parts++
	}
	if step.EndsBase {
		state.Base, state.Parts = "", 0
	}
	return nil
}

// applyFollowed applies the other cluster's entry as a replica there did, unless the cut comes before it.
func (m Machine) applyFollowed(tx *replication.Tx, meta *pb.Meta, state *pb.Following,
	step *pb.FollowStep) (*pb.Meta, error) {
	own := tx.Descriptor
	defer func() { tx.Descriptor = own }()
	meta.Following = nil
	tx.Meta, tx.Descriptor = codec.Encode(meta), &replication.Descriptor{Shard: own.Shard, Range: own.Range}
	result, err := Machine{Checker: m.Checker, stopsAt: step.Epoch}.Apply(tx, step.Command)
	if err != nil {
		return nil, err
	}
	v := result.(*Verdict)
	state.Reached = v.Rejected == errAtCut
	if state.Reached {
		state.CutMs = step.CutMs
	} else {
		state.Place = step.To
	}
	return v.Meta, nil
}

// Place is a place in an archived log.
type Place struct {
	Generation uint64
	replication.Position
	Record uint64 // no earlier one has a later entry
}

func placeOf(p *pb.LogPlace) Place {
	return Place{p.GetGeneration(), replication.Position{Index: p.GetIndex(), Sum: p.GetSum()}, p.GetRecord()}
}

func (p Place) proto() *pb.LogPlace {
	return &pb.LogPlace{Generation: p.Generation, Index: p.Index, Sum: p.Sum, Record: p.Record}
}

// Followed is how far a standby's shard has come. See Following, in journal.proto.
type Followed struct {
	Place
	Order   uint64
	Reached bool
	CutMs   int64
	Base    string
	Parts   int
	Epoch   uint64 // the backup epoch of its rows
	Token   ident.Token
}

// Aim is a cut that a standby's shard is to reach.
type Aim struct {
	Order, Epoch uint64
	CutMs        int64
}

// A Follower proposes the steps of a standby's shard, without waiting for each. It is for one goroutine.
type Follower struct {
	log       Log
	aim       Aim
	last      chan struct{} // closed with the verdict on the last step; nil before the first
	unsettled int

	mu      sync.Mutex
	meta    *pb.Meta
	failure error
}

// Follow begins to. Nothing is known of the shard before the first [Follower.Settle].
func Follow(log Log) *Follower { return &Follower{log: log, meta: new(pb.Meta)} }

// Aim sets the cut that the next steps are for.
func (f *Follower) Aim(a Aim) { f.aim = a }

// BeginBase deletes all rows.
func (f *Follower) BeginBase(name string, meta []byte, at Place) {
	f.propose(&pb.FollowStep{BeginsBase: name, Meta: meta, To: at.proto()})
}

// AddRows takes some of the base's.
func (f *Follower) AddRows(rows api.Rows) { f.propose(&pb.FollowStep{Rows: rows}) }

// EndPart notes that the shard has one more of the base's parts whole.
func (f *Follower) EndPart() { f.propose(&pb.FollowStep{EndsPart: true}) }

// EndBase notes that it has all.
func (f *Follower) EndBase() { f.propose(&pb.FollowStep{EndsBase: true}) }

// Apply takes the other cluster's next command. It has no effect once the cut has been reached.
func (f *Follower) Apply(command []byte, from, to Place) {
	f.propose(&pb.FollowStep{Command: command, From: from.proto(), To: to.proto()})
}

func (f *Follower) propose(step *pb.FollowStep) {
	step.Order, step.Epoch, step.CutMs = f.aim.Order, f.aim.Epoch, f.aim.CutMs
	command, done := codec.Encode(&pb.Entry{Follow: step}), make(chan struct{})
	f.last, f.unsettled = done, f.unsettled+len(command)
	f.log.Propose(command, func(result any, err error) {
		defer close(done)
		f.mu.Lock()
		defer f.mu.Unlock()
		if v, ok := result.(*Verdict); ok {
			f.meta = v.Meta
			if v.Rejected != errOutOfStep {
				err = v.Rejected
			}
		}
		f.failure = cmp.Or(f.failure, err)
	})
}

// Unsettled is the bytes that have been proposed since the last [Follower.Settle].
func (f *Follower) Unsettled() int { return f.unsettled }

// Settle waits for all steps so far. It fails if one since the last time has.
func (f *Follower) Settle(ctx context.Context) error {
	if f.last == nil {
		f.propose(new(pb.FollowStep))
	}
	select {
	case <-f.last:
	case <-ctx.Done():
		return ctx.Err()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	failure := f.failure
	f.unsettled, f.failure = 0, nil
	return failure
}

// State is as of the last step that has been committed.
func (f *Follower) State() Followed {
	f.mu.Lock()
	defer f.mu.Unlock()
	s := f.meta.GetFollowing()
	return Followed{
		Place: placeOf(s.GetPlace()), Order: s.GetOrder(), Reached: s.GetReached(), CutMs: s.GetCutMs(),
		Base: s.GetBase(), Parts: int(s.GetParts()), Epoch: f.meta.BackupEpoch, Token: ident.Token(f.meta.Token),
	}
}

// AtAim reports whether the shard is exactly at the cut of the last [Follower.Aim].
func (f *Follower) AtAim() bool {
	s := f.State()
	return s.Reached && s.Order == f.aim.Order
}
