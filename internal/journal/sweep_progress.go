package journal

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/base/wake"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

const (
	// A slice's row counts all that a job has left, but names only so many, with so much of each cause.
	namedLeftovers, causeBytes = 8, 1 << 10
	// saveProgressEvery is how much work a failover may make a sweep do again.
	saveProgressEvery = 250 * time.Millisecond
)

// sweptSlice is a slice's row of progress, as a pass builds it up.
type sweptSlice struct {
	slice ident.Slice
	*pb.Swept
}

func (s *sweptSlice) count(left []*pb.Leftover) {
	for _, l := range left {
		if l.Waits {
			s.Waiting++
		} else {
			s.Unreadable++
		}
		same := func(other *pb.Leftover) bool { return other.Actor == l.Actor && other.Cause == l.Cause }
		if l.Cause = limits.Cut(l.Cause, causeBytes); len(s.Leftovers) < namedLeftovers && !slices.ContainsFunc(s.Leftovers, same) {
			s.Leftovers = append(s.Leftovers, l)
		}
	}
}

// SweepStatus is how far a job has come in a shard, by what is committed.
type SweepStatus struct {
	// Slices is how many it has yet to end in. It has ended in a slice once it has looked at every row, and none waits.
	Slices int
	// Unreadable and Waiting count the rows that it has left.
	Unreadable, Waiting int
	// Unknown says that the session has yet to read all that.
	Unknown bool
}

// Ended reports whether the job has ended in all of the shard's slices.
func (s SweepStatus) Ended() bool { return !s.Unknown && s.Slices == 0 }

// sweepProgress keeps a job's rows of progress, and sums them up.
//
// A turn may write a row that needs the job, behind the sweep's back. It then reopens its slice, in its own
// entry. A pass that began before that may have missed the row, and so writes nothing more about that slice.
type sweepProgress struct {
	s        *access
	id       sweepID
	reopened chan struct{}

	// Only the sweep's goroutine uses these.
	unsaved map[ident.Slice]*sweptSlice
	savedAt time.Time

	mu      sync.Mutex // taken under the session's
	loaded  bool
	open    map[ident.Slice]openSlice // those that are not yet passed, or have something left
	touched map[ident.Slice]bool      // reopened since the pass began
}

// openSlice is a summary of a row of progress.
type openSlice struct {
	passed              bool
	unreadable, waiting uint64
	row                 Digest
}

func summarise(row *pb.Swept) openSlice {
	return openSlice{row.Passed, row.Unreadable, row.Waiting, digest(nil, codec.Encode(row))}
}

func (o openSlice) clean() bool { return o.passed && o.unreadable+o.waiting == 0 }

func (s *Sweeps) progressOf(id sweepID) *sweepProgress {
	p, found := s.byID.Load(id)
	if !found {
		p, _ = s.byID.LoadOrStore(id, &sweepProgress{
			s: &s.access, id: id, reopened: make(chan struct{}, 1),
			unsaved: map[ident.Slice]*sweptSlice{}, open: map[ident.Slice]openSlice{}, touched: map[ident.Slice]bool{},
		})
	}
	return p.(*sweepProgress)
}

func (p *sweepProgress) name() []byte { return []byte{byte(p.id)} }

// each visits the job's rows in some slices, for as long as visit says. A row is valid only during its visit.
func (p *sweepProgress) each(r ident.Range, visit func(ident.Slice, *pb.Swept) bool) error {
	return walk(p.s.DB, span(kindSweep, r), func(it *disk.Iterator) error {
		row := new(pb.Swept)
		for ok := it.First(); ok; ok = it.NextPrefix() {
			slice := sliceOf(it.Key())
			if row.Reset(); !bytes.Equal(it.Key(), sliceRowKey(kindSweep, slice, p.name())) {
				continue
			} else if err := current(it, row); err != nil || !visit(slice, row) {
				return err
			}
		}
		return nil
	})
}

func (p *sweepProgress) load(everywhere bool) error {
	open, all := map[ident.Slice]openSlice{}, p.s.desc.Range
	if everywhere {
		for slice := all.Start; slice < all.End; slice++ {
			open[slice] = openSlice{}
		}
	}
	err := p.each(all, func(slice ident.Slice, row *pb.Swept) bool {
		if open[slice] = summarise(row); open[slice].clean() {
			delete(open, slice)
		}
		return true
	})
	if err := p.s.checked(err); err != nil {
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	maps.Copy(open, p.open) // reopened meanwhile
	p.open, p.loaded = open, true
	return nil
}

// begin starts a pass, and lists its slices.
func (p *sweepProgress) begin() []ident.Slice {
	p.s.mu.Lock() // so that whatever has reopened a slice is in the log before the pass's first entry
	defer p.s.mu.Unlock()
	p.mu.Lock()
	defer p.mu.Unlock()
	clear(p.touched)
	return slices.Sorted(maps.Keys(p.open))
}

// resume returns a slice's row if an earlier pass stopped within it, and otherwise a fresh one.
func (p *sweepProgress) resume(slice ident.Slice) (*sweptSlice, error) {
	row := new(pb.Swept)
	_, err := p.s.get(sliceRowKey(kindSweep, slice, p.name()), row)
	if row.Passed {
		row = new(pb.Swept)
	}
	return &sweptSlice{slice, row}, err
}

// reopen puts into an entry that a slice must be swept again. The caller holds the session's lock.
func (p *sweepProgress) reopen(b *batch, slice ident.Slice) (size int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open[slice], p.touched[slice] = openSlice{unreadable: p.open[slice].unreadable}, true
	wake.Up(p.reopened)
	return p.put(b, slice, nil)
}

// put lets slices that come one after another share a value.
func (p *sweepProgress) put(b *batch, slice ident.Slice, value []byte) (size int) {
	rows := b.entry.SliceRows
	if n := len(rows) - 1; n >= 0 && kind(rows[n].Kind) == kindSweep && bytes.Equal(rows[n].Name, p.name()) && bytes.Equal(rows[n].Value, value) {
		rows[n].Slices = append(rows[n].Slices, uint32(slice))
		return sliceBytes
	}
	row := &pb.SliceRow{Kind: uint32(kindSweep), Slices: []uint32{uint32(slice)}, Name: p.name(), Value: value}
	b.entry.SliceRows = append(rows, row)
	return sizeInEntry(row.SizeVT())
}

// save takes the slices of a step whose visits are saved.
func (p *sweepProgress) save(step []*sweptSlice) error {
	left := false
	for _, s := range step {
		p.unsaved[s.slice], left = s, left || len(s.Leftovers) > 0
	}
	if !left && time.Since(p.savedAt) < saveProgressEvery { // leftovers take memory
		return nil
	}
	return p.flush()
}

// flush commits the rows that have changed. A slice that is being tried again keeps its last row until that is over.
func (p *sweepProgress) flush() error {
	written := map[ident.Slice]openSlice{}
	var values [][]byte
	var changed []ident.Slice
	for _, slice := range slices.Sorted(maps.Keys(p.unsaved)) {
		row := p.unsaved[slice].Swept
		p.mu.Lock()
		was, now := p.open[slice], summarise(row)
		p.mu.Unlock()
		if now != was && (now.passed || !was.passed) {
			written[slice], changed, values = now, append(changed, slice), append(values, codec.Encode(row))
		}
	}
	clear(p.unsaved)
	p.savedAt = time.Now()
	for len(changed) > 0 {
		saved := make(chan *pb.Meta, 1)
		p.s.enqueue(func(b *batch) (size int) {
			p.mu.Lock()
			defer p.mu.Unlock()
			for ; len(changed) > 0 && b.bytes+size < limits.EntryFull; changed, values = changed[1:], values[1:] {
				if !p.touched[changed[0]] {
					size += p.put(b, changed[0], values[0])
				}
			}
			b.awaited = append(b.awaited, saved)
			return size
		})
		if p.s.await(p.s.ctx, saved) == nil {
			return ErrEnded
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for slice, now := range written {
		switch {
		case p.touched[slice]:
		case now.clean():
			delete(p.open, slice)
		default:
			p.open[slice] = now
		}
	}
	return nil
}

// Status may be asked for at any time.
func (w *Sweep) Status() SweepStatus { return w.progress.status() }

func (p *sweepProgress) status() (st SweepStatus) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.loaded {
		return SweepStatus{Unknown: true}
	}
	for _, o := range p.open {
		if !o.passed || o.waiting > 0 {
			st.Slices++
		}
		st.Unreadable, st.Waiting = st.Unreadable+int(o.unreadable), st.Waiting+int(o.waiting)
	}
	return st
}
