package journal

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// The sweep changes rows that no turn may ever come to. A [SweepJob] says which, and how.
//
// It walks the shard's committed rows, slice by slice, only to find the actors that need a [Visit].
// The host puts each visit in its actor's mailbox. There it waits until the actor's turns are saved,
// reads the rows again, and changes them by an aside. So it can neither race a turn nor undo
// one, for the same reasons that two turns cannot: an actor has one worker, the entry is fenced,
// and replicas take an aside only after the very turn that it was made from.
//
// How far a job has come is a row in each slice, written after the visits that it counts. It goes wherever
// the slice's rows go, and goes back when they do. A job must do no harm if it comes to a row twice.

// SweepJob is one piece of work for the sweep.
type SweepJob struct {
	id    sweepID
	kinds []kind // in ascending order
	// onDemand says that it has work only in the slices that are opened to it. Any other job mends what
	// an earlier release has stored, and so has work in every slice, unless the shard began empty.
	onDemand bool
	// mendsBefore is the first cluster version whose hosts leave the job no work. Then only a shard that
	// began empty at that version or later is spared. It is zero for the jobs that are as old as the sweep.
	mendsBefore uint32
	// picks says whether a row needs the job. It may not keep the row's bytes.
	picks func(sweptRow) bool
	// revise is given some rows of one actor and kind, which picks has just chosen, and which are as
	// the actor's last turn left them. It returns their change, or nil, and tells v of each that it leaves.
	// It fails only if the session is over.
	revise func(a *Actor, rows []sweptRow, v *Visit) (Aside, error)
	// prepare runs before the job's progress is read, and may wait. It may be nil.
	prepare func() error
}

// hasWorkEverywhere reports whether the job must go through the slices that have no row of its progress.
func (j *SweepJob) hasWorkEverywhere(meta *pb.Meta) bool {
	return !j.onDemand && (!meta.BornSwept || meta.BornAt < j.mendsBefore)
}

// sweepID names a job's rows of progress. The values are part of the disk format.
type sweepID byte

const (
	sweepOldValues sweepID = iota + 1
	sweepMailRows
	sweepIndexes
	sweepIndexChecks
	sweepErasures
)

// sweptRow is one of an actor's rows.
type sweptRow struct {
	kind        kind
	address     string
	order, name []byte
	value       []byte
}

// cutRow takes a key apart. The sweep knows no kind with another order than these.
func cutRow(key, value []byte) (r sweptRow, ok bool) {
	r.kind, r.value = kind(key[0]), value
	at := sliceKeyLen
	if r.kind == kindOutbox || r.kind == kindRefused {
		at += topicLen
	}
	if len(key) < at {
		return r, false
	}
	r.order = key[sliceKeyLen:at]
	r.address, r.name, ok = cutText(key[at:])
	return r, ok
}

// One step of a sweep ends once it has looked at so many rows or bytes, or has picked so many rows.
// It is short, since turns wait behind its asides in the log and in each replica's applier.
const stepRows, stepBytes, stepPicks = 2048, 256 << 10, 32

// Visit is a job's work on some of one actor's rows.
type Visit struct {
	Actor ident.Actor
	Bytes int // in those rows

	job  *SweepJob
	keys [][]byte
	left []*pb.Leftover
}

// Plan returns the visit's change, or nil if there is none. All of the actor's turns must be saved.
func (v *Visit) Plan(a *Actor) (Aside, error) {
	v.left = nil
	var rows []sweptRow
	for _, key := range v.keys {
		var value []byte
		err := a.s.bounded(func() (err error) {
			value, err = copyOf(a.s.DB, key)
			return err
		})
		if err := a.s.checked(err); err != nil {
			return nil, err
		}
		if r, _ := cutRow(key, value); value != nil && v.job.picks(r) {
			rows = append(rows, r)
		}
	}
	if len(rows) == 0 {
		return nil, nil
	}
	return v.job.revise(a, rows, v)
}

// Leave notes a row that the visit has not changed. If that waits for something, the sweep does not end before it.
func (v *Visit) Leave(what, cause string, waits bool) {
	v.left = append(v.left, &pb.Leftover{Actor: v.Actor.String(), What: what, Cause: cause, Waits: waits})
}

// Sweeps keeps the progress of a shard's jobs.
type Sweeps struct {
	access
	byID sync.Map // of *sweepProgress
}

// Sweep is a job under way in one session.
type Sweep struct {
	s        *Sweeps
	job      *SweepJob
	progress *sweepProgress
	// visit takes a step's visits to their actors, and returns when their changes are saved. It
	// is called for every step, and so sets the pace. It fails only if the session is over.
	visit func([]*Visit) error
}

// NewSweep readies a job. A session has at most one sweep for each.
func (s *Sweeps) NewSweep(job *SweepJob, visit func([]*Visit) error) *Sweep {
	return &Sweep{s, job, s.progressOf(job.id), visit}
}

// What a sweep has left is tried again by each new host, which covers every new build, and after these waits.
const (
	firstResweep, lastResweep = time.Second, 5 * time.Minute
	// lastWaitingResweep is the longest while the sweep has not ended, since an operator may be waiting for that.
	lastWaitingResweep = 15 * time.Second
	// resweepShare is the most of a shard's time that those tries may take once it has.
	resweepShare = 0.1
)

// Run sweeps until the session ends.
func (w *Sweep) Run() {
	if w.job.prepare != nil && w.job.prepare() != nil || w.progress.load(w.job.hasWorkEverywhere(w.s.meta.Load())) != nil {
		return
	}
	for wait := firstResweep; ; wait = min(2*wait, lastResweep) {
		began := time.Now()
		if w.pass() != nil {
			return
		}
		var again <-chan time.Time
		if st := w.Status(); st.Slices > 0 {
			again = time.After(min(wait, lastWaitingResweep))
		} else if st.Unreadable > 0 {
			again = time.After(max(wait, time.Duration(float64(time.Since(began))/resweepShare)))
		}
		select {
		case <-again:
		case <-w.progress.reopened:
			if wait = firstResweep; !wake.After(w.s.ctx, firstResweep) {
				return
			}
		case <-w.s.ctx.Done():
			return
		}
	}
}

// pass goes once through the slices that have something left.
func (w *Sweep) pass() error {
	todo := w.progress.begin()
	if len(todo) == 0 {
		return nil
	}
	// The disk must have every turn that reopened a slice before that, or the walk could miss its row.
	if w.s.commit(w.s.ctx, func(*pb.Entry) {}) == nil {
		return ErrEnded
	}
	walker := &sweepWalker{s: w.s, job: w.job, todo: todo}
	for len(walker.todo) > 0 {
		step, err := walker.step()
		if err := w.s.checked(err); err != nil {
			return err
		} else if err := w.visit(step.visits); err != nil {
			return err
		}
		for _, v := range step.visits {
			step.slices[v.Actor.Slice()].count(v.left)
		}
		if err := w.progress.save(step.order); err != nil {
			return err
		}
	}
	return w.progress.flush()
}

// sweepWalker is one pass's place in the shard's rows.
type sweepWalker struct {
	s    *Sweeps
	job  *SweepJob
	todo []ident.Slice // in ascending order
	at   *sweptSlice   // the first of them, once it is begun
	// No slice from the first of todo up to this one has an actor, or had as the pass began.
	emptyUpTo ident.Slice
}

// sweepStep is what the walker has found in one go.
type sweepStep struct {
	visits             []*Visit
	slices             map[ident.Slice]*sweptSlice // of the visits
	order              []*sweptSlice               // all that it has walked through or into
	rows, bytes, picks int
}

func (st *sweepStep) full() bool {
	return st.rows >= stepRows || st.bytes >= stepBytes || st.picks >= stepPicks
}

func (w *sweepWalker) step() (*sweepStep, error) {
	st := &sweepStep{slices: map[ident.Slice]*sweptSlice{}}
	for len(w.todo) > 0 && !st.full() {
		slice := w.todo[0]
		if slice >= w.emptyUpTo {
			var err error
			if w.emptyUpTo, err = w.s.firstOccupied(slice); err != nil {
				return nil, err
			}
		}
		if slice < w.emptyUpTo && w.at == nil {
			w.at = &sweptSlice{slice: slice, Swept: &pb.Swept{Passed: true}}
		} else if err := w.walkSlice(st, slice); err != nil {
			return nil, err
		}
		if st.order = append(st.order, w.at); w.at.Passed {
			w.todo, w.at = w.todo[1:], nil
		}
	}
	return st, nil
}

// firstOccupied finds the first slice, from one on, that has a head. An actor with any row has one, for good.
func (s *Reader) firstOccupied(from ident.Slice) (ident.Slice, error) {
	first := s.desc.Range.End
	err := s.walk(span(kindHead, ident.Range{Start: from, End: first}), func(it *disk.Iterator) error {
		if it.First() {
			first = sliceOf(it.Key())
		}
		return nil
	})
	return first, err
}

// walkSlice goes on in a slice until that or the step ends.
func (w *sweepWalker) walkSlice(st *sweepStep, slice ident.Slice) (err error) {
	if w.at == nil {
		if w.at, err = w.s.progressOf(w.job.id).resume(slice); err != nil {
			return err
		}
	}
	st.slices[slice] = w.at
	for _, k := range w.job.kinds {
		rest := sliceSpan(k, slice)
		if bytes.Compare(w.at.Next, rest.End) >= 0 {
			continue
		} else if bytes.Compare(w.at.Next, rest.Start) > 0 {
			rest.Start = w.at.Next
		}
		st.rows += seekRows
		w.at.Next = nil
		err := w.s.walk(rest, func(it *disk.Iterator) (err error) {
			w.at.Next, err = w.pick(st, it)
			return err
		})
		if err != nil || w.at.Next != nil {
			return err
		}
	}
	w.at.Passed, w.at.Next = true, nil
	return nil
}

// seekRows is how many rows could be looked at in the time that it takes to open a span.
const seekRows = 16

// pick adds an iterator's rows to the step's visits. It returns the key at which the step was full, if it was.
func (w *sweepWalker) pick(st *sweepStep, it *disk.Iterator) (next []byte, err error) {
	var visit *Visit
	var visited string
	for ok := it.First(); ok; ok = it.NextPrefix() { // past a busy row's old versions in one step
		if st.full() {
			return bytes.Clone(it.Key()), nil
		}
		value, err := it.Value()
		if err != nil {
			return nil, err
		}
		st.rows, st.bytes = st.rows+1, st.bytes+len(value)
		row, whole := cutRow(it.Key(), value)
		if !whole {
			return nil, malformed(it.Key())
		} else if !w.job.picks(row) {
			continue
		}
		if visit == nil || visited != row.address {
			visited = row.address
			actor, ok := ident.ParseActor(visited)
			if !ok || actor.Slice() != w.at.slice {
				return nil, malformed(it.Key())
			}
			visit = &Visit{Actor: actor, job: w.job}
			st.visits = append(st.visits, visit)
		}
		bulk, err := w.bulkBytes(it.Key(), row)
		if err != nil {
			return nil, err
		}
		visit.keys, visit.Bytes = append(visit.keys, bytes.Clone(it.Key())), visit.Bytes+len(value)+bulk
		st.picks, st.bytes = st.picks+1, st.bytes+bulk
	}
	return nil, nil
}

// bulkBytes is the size of the row that has a call's request and sequel apart, if any. A visit reads that too.
func (w *sweepWalker) bulkBytes(key []byte, r sweptRow) (int, error) {
	if r.kind != kindTimer {
		return 0, nil
	}
	bulk, err := copyOf(w.s.DB, slices.Concat([]byte{byte(kindSent)}, key[1:len(key)-len(r.name)], []byte(bulkMark), r.name))
	return len(bulk), err
}

// deleteRows is a [SweepJob]'s revise, for rows that no turn reads.
func deleteRows(_ *Actor, rows []sweptRow, _ *Visit) (Aside, error) {
	return func(d *Draft) error {
		for _, r := range rows {
			d.write(r.kind, r.order, r.name, nil, true)
		}
		return nil
	}, nil
}
