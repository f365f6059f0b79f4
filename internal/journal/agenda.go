package journal

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// Agenda is a list of what is due, in order of time within each slice. Timers
// have one. Each service has another for the next attempts of its calls, so that
// neither timers nor other calls queue behind those of a service that is down.
//
// A call is its sequel's timer. Once it has a result it moves to the timers'
// agenda, and the sequel fires like any other.
//
// Attempts are due by the shard's age, not by the date. A call made while its
// host's clock was a month ahead would otherwise wait a month.
type Agenda string

// Any agenda but these is a service's name.
const (
	// Timers is the agenda of timers.
	Timers Agenda = ""
	// Endings has calls by the dates of their deadlines, and at 0 those that have been stopped.
	// So a call ends on time however many others wait for its service.
	Endings Agenda = "\xff"
	// Failing has calls by the dates of their first failures. Nothing in it comes due: it is for operators.
	Failing Agenda = "\xfe"
)

// Listing is a timer's row in an agenda.
type Listing struct {
	Agenda Agenda
	DueMs  int64
}

// ListingsOf says where a timer is listed. A call is always somewhere, unless an earlier release has parked it.
func ListingsOf(t *pb.Timer) (listings []Listing) {
	if !IsCall(t) {
		if t == nil || t.Parked {
			return nil
		}
		return []Listing{{Timers, t.DueMs}}
	}
	stopped := t.Call.GetStop() != nil
	if !stopped && !t.Parked {
		listings = append(listings, Listing{Agenda(t.Service), t.DueMs})
	}
	if t.Call.GetLastError() != "" {
		listings = append(listings, Listing{Failing, t.Call.FailingSinceMs})
	}
	if stopped {
		listings = append(listings, Listing{Endings, 0})
	} else if t.Call.GetDeadlineMs() != 0 {
		listings = append(listings, Listing{Endings, t.Call.DeadlineMs})
	}
	return listings
}

// place is the kind and the order of the agenda's rows for a due time.
func (a Agenda) place(dueMs int64) (kind, []byte) {
	if a == Timers {
		return kindDue, dueOrder(dueMs)
	}
	return kindCallDue, append(appendText(nil, string(a)), dueOrder(dueMs)...)
}

// from spans the agenda's rows in a slice, from a due time on. Each bound is as long as
// a row's key up to the end of its due time, which [Agendas.Due] relies on.
func (a Agenda) from(slice ident.Slice, dueMs int64) replication.Span {
	k, first := a.place(dueMs)
	_, last := a.place(Never)
	return replication.Span{Start: append(appendSlice(nil, k, slice), first...), End: append(appendSlice(nil, k, slice), last...)}
}

// AgeMs is the shard's age, the clock that attempts are due by. Each entry records it,
// and the next host carries on from there.
func (s *tenure) AgeMs() int64 { return s.age().Milliseconds() }

// Agendas reads what is due in a shard's slices.
type Agendas struct {
	*Reader
	next *agendaCache
}

// AgendaBytes is the memory that the next timers take.
func (s *Agendas) AgendaBytes() int64 { return s.next.bytes.Load() }

// FirstCalls visits the earliest call of each agenda in each slice.
func (s *Agendas) FirstCalls(visit func(service Agenda, slice ident.Slice, dueMs int64)) error {
	return s.checked(walk(s.DB, span(kindCallDue, s.desc.Range), func(it *disk.Iterator) error {
		for ok := it.First(); ok; {
			service, dueEnd, err := agendaOfKey(it.Key())
			if err != nil {
				return err
			}
			slice := sliceOf(it.Key())
			visit(service, slice, int64(lastNumber(it.Key()[:dueEnd])))
			ok = it.SeekGE(service.from(slice, 0).End)
		}
		return nil
	}))
}

// Never is the due time of no timer.
const Never = math.MaxInt64

// Firing names one setting of a timer.
type Firing struct {
	Actor ident.Actor
	Name  string
	DueMs int64
	SetAt ident.Position
}

// agendaValue is the value of an agenda's row: the position that set the timer, and
// the shard's age as the row was made.
func agendaValue(setAt uint64, ageMs int64) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(nil, setAt), uint64(ageMs))
}

// firingAt reads an agenda's row, whose due time ends at that byte of its key.
func firingAt(it *disk.Iterator, dueEnd int) (f Firing, ageMs int64, err error) {
	key := it.Key()
	value, err := it.Value()
	if err != nil {
		return Firing{}, 0, err
	}
	actor, name, ok := cutActor(key[min(dueEnd, len(key)):])
	setAt, n := binary.Uvarint(value)
	age, m := binary.Uvarint(value[max(n, 0):])
	if !ok || n <= 0 || m < 0 {
		return Firing{}, 0, malformed(key)
	}
	return Firing{actor, string(name), int64(binary.BigEndian.Uint64(key[dueEnd-8:])), ident.Position(setAt)}, int64(age), nil
}

// FirstDue visits the earliest timer of each slice that has one.
func (s *Agendas) FirstDue(visit func(slice ident.Slice, dueMs int64)) error {
	err := s.checked(walk(s.DB, span(kindDue, s.desc.Range), func(it *disk.Iterator) error {
		for ok := it.First(); ok; ok = it.SeekGE(sliceSpan(kindDue, sliceOf(it.Key())).End) {
			f, _, err := firingAt(it, sliceKeyLen+8)
			if err != nil {
				return err
			}
			s.next.fill(sliceOf(it.Key()), cachedAgenda{untilMs: f.DueMs}) // unless it has had any change
			visit(sliceOf(it.Key()), f.DueMs)
		}
		return nil
	}))
	if err == nil {
		s.next.othersAreEmpty()
	}
	return err
}

// Due calls fire for all that an agenda has due in a slice from fromMs to nowMs,
// in order, and returns the earliest due time of the rest, or [Never]. fire may block.
//
// What is set after the call has begun is left for the next call, even if it is due.
// Otherwise timers that set themselves again in the past could stay ahead of the scan
// for ever, and it would reach neither the later timers nor the other slices.
func (s *Agendas) Due(agenda Agenda, slice ident.Slice, fromMs, nowMs int64, fire func(Firing)) (nextMs int64, err error) {
	if agenda != Timers || nowMs == Never {
		return s.readDue(agenda, slice, fromMs, nowMs, fire, nil)
	}
	due, nextMs, changes, covered := s.next.due(slice, fromMs, nowMs)
	if !covered {
		return s.readDue(agenda, slice, fromMs, nowMs, fire, func(it *disk.Iterator) error {
			return s.readAhead(it, slice, cachedAgenda{fromMs: max(fromMs, nowMs+1), untilMs: Never, changes: changes})
		})
	} else if err := s.checked(nil); err != nil {
		return Never, err
	}
	for _, f := range due {
		fire(f)
	}
	return nextMs, nil
}

// readAhead fills the cache of a slice's timers, from where an iterator stands.
func (s *Agendas) readAhead(it *disk.Iterator, slice ident.Slice, read cachedAgenda) error {
	for ok, room := it.Valid(), s.next.room(); ok; ok = it.Next() {
		f, _, err := firingAt(it, sliceKeyLen+8)
		if err != nil {
			return err
		}
		read.rows = appendCachedRow(read.rows, it.Key()[sliceKeyLen:], f.SetAt)
		if len(read.rows) > room {
			read.untilMs = f.DueMs
			break
		}
	}
	if err := it.Error(); err != nil {
		return err
	}
	s.next.fill(slice, read)
	return nil
}

// readDue is [Agendas.Due] from the disk. It gives later, unless that is nil, an iterator at the first row that is not due, or at the end.
func (s *Agendas) readDue(agenda Agenda, slice ident.Slice, fromMs, nowMs int64, fire func(Firing), later func(*disk.Iterator) error) (nextMs int64, err error) {
	const page = 256
	rest, began := agenda.from(slice, fromMs), s.AgeMs()
	if later == nil {
		later = func(*disk.Iterator) error { return nil }
	}
	nextMs = Never
	for more := true; more; {
		var due []Firing
		more = false
		err := s.checked(walk(s.DB, rest, func(it *disk.Iterator) error {
			for ok := it.First(); ok; ok = it.Next() {
				f, ageMs, err := firingAt(it, len(rest.End))
				switch {
				case err != nil:
					return err
				case f.DueMs > nowMs:
					nextMs = min(nextMs, f.DueMs)
					return later(it)
				case ageMs > began:
					nextMs = min(nextMs, f.DueMs)
					continue
				case len(due) == page:
					rest.Start, more = bytes.Clone(it.Key()), true
					return nil
				}
				due = append(due, f)
			}
			return later(it)
		}))
		if err != nil {
			return Never, err
		}
		for _, f := range due {
			fire(f)
		}
	}
	return nextMs, nil
}
