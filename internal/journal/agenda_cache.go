package journal

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

const (
	// maxCachedAgenda is in bytes for each slice, and enough for some eight timers.
	maxCachedAgenda = 512
	// cachedAgendaBytes is what a slice takes beside its rows.
	cachedAgendaBytes = 80
)

// agendaCache has the next few rows of each slice's [Timers]. To open an iterator of the store and seek
// costs as much as two turns, and would otherwise be done for nearly every timer.
//
// Invariant: within its span of time, a slice's cache has the rows that the disk has, but for the changes of
// drafts that are yet to be answered. Only drafts write those rows. Each one's changes are taken in before its
// answer, on which the host is told of a new timer, and in the order of the log. What has been read from the disk is
// kept only if no change was taken in meanwhile, since it might lack that one.
type agendaCache struct {
	width  int64        // in slices
	budget func() int64 // nil keeps no rows
	bytes  atomic.Int64

	mu     sync.Mutex
	slices map[ident.Slice]*cachedAgenda
	others cachedAgenda // which have had no change
}

// cachedAgenda is a slice's rows that are due from fromMs on, and before untilMs. The zero value covers no time.
type cachedAgenda struct {
	fromMs, untilMs int64
	changes         uint64
	rows            []byte // of [cachedRow]s, in order
}

// cachedRow is
//
//	size:2 | the row's key from its due time on | the position that set the timer:8
//
// The collector need not look into bytes.
type cachedRow []byte

// deletedRow takes the place of the position, in a change that deletes.
const deletedRow = math.MaxUint64

func appendCachedRow(rows, key []byte, setAt ident.Position) []byte {
	return binary.BigEndian.AppendUint64(appendSized(rows, key), uint64(setAt))
}

func firstCachedRow(rows []byte) cachedRow {
	key, _ := cutSized(rows)
	return rows[:2+len(key)+8]
}

func (r cachedRow) key() []byte  { return r[2 : len(r)-8] }
func (r cachedRow) dueMs() int64 { return int64(binary.BigEndian.Uint64(r.key())) }

func (r cachedRow) firing() Firing {
	actor, name, _ := cutActor(r.key()[8:])
	return Firing{actor, string(name), r.dueMs(), ident.Position(lastNumber(r))}
}

func newAgendaCache(r ident.Range, budget func() int64) *agendaCache {
	return &agendaCache{width: int64(r.End - r.Start), budget: budget, slices: map[ident.Slice]*cachedAgenda{}}
}

// of needs the lock.
func (c *agendaCache) of(slice ident.Slice) *cachedAgenda {
	s := c.slices[slice]
	if s == nil {
		s = new(c.others)
		c.slices[slice] = s
		c.bytes.Add(cachedAgendaBytes)
	}
	return s
}

// othersAreEmpty is for a caller that has read the whole agenda, and has filled in each slice that had a row.
func (c *agendaCache) othersAreEmpty() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.others.untilMs = Never
}

// room is how many bytes of rows a slice may have.
func (c *agendaCache) room() int {
	if c.budget == nil {
		return 0
	}
	return int(min(c.budget()/c.width, maxCachedAgenda))
}

// due is [Agendas.Due], if the cache covers those times. It then forgets them.
// Otherwise it gives the count of changes, for [agendaCache.fill].
func (c *agendaCache) due(slice ident.Slice, fromMs, nowMs int64) (due []Firing, nextMs int64, changes uint64, covered bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.of(slice)
	fromMs = max(fromMs, 0)
	if fromMs < s.fromMs || nowMs < fromMs || nowMs >= s.untilMs {
		return nil, 0, s.changes, false
	}
	rest, nextMs := s.rows, s.untilMs
	for len(rest) > 0 {
		row := firstCachedRow(rest)
		if row.dueMs() > nowMs {
			nextMs = row.dueMs()
			break
		} else if row.dueMs() >= fromMs {
			due = append(due, row.firing())
		}
		rest = rest[len(row):]
	}
	s.fromMs = nowMs + 1
	c.keep(s, append(s.rows[:0], rest...))
	return due, nextMs, s.changes, true
}

// fill takes what has been read from the disk after the slice had had so many changes.
func (c *agendaCache) fill(slice ident.Slice, read cachedAgenda) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.of(slice); s.changes == read.changes && read.fromMs >= s.fromMs {
		s.fromMs, s.untilMs = read.fromMs, read.untilMs
		c.keep(s, read.rows)
	}
}

// keep gives a slice its rows, and shortens its span to what there is room for. It needs the lock.
func (c *agendaCache) keep(s *cachedAgenda, rows []byte) {
	room, end := c.room(), 0
	for at := 0; at < len(rows) && at <= room; {
		row := firstCachedRow(rows[at:])
		at += len(row)
		if at > room {
			s.untilMs = min(s.untilMs, row.dueMs())
		}
	}
	for end < len(rows) && firstCachedRow(rows[end:]).dueMs() < s.untilMs {
		end += len(firstCachedRow(rows[end:]))
	}
	rows = rows[:end]
	if cap(rows) > min(2*end, room) {
		rows = append([]byte(nil), rows...)
	}
	c.bytes.Add(int64(cap(rows) - cap(s.rows)))
	s.rows = rows
}

// follow returns what takes in a draft's changes to the agenda, once they are settled.
func (c *agendaCache) follow(o owner, writes []*pb.Write) (settled func(error)) {
	var changes []byte
	for _, w := range writes {
		if isOfAgenda(w) {
			var room [128]byte
			setAt, _ := binary.Uvarint(w.Value)
			if w.Delete {
				setAt = deletedRow
			}
			key := append(appendText(append(room[:0], w.Order...), o.address), w.Name...)
			changes = appendCachedRow(slices.Grow(changes, len(key)+10), key, ident.Position(setAt))
		}
	}
	return func(err error) {
		if err != nil { // which has ended the session
			return
		}
		c.mu.Lock()
		defer c.mu.Unlock()
		for rest := changes; len(rest) > 0; rest = rest[len(firstCachedRow(rest)):] {
			c.change(c.of(o.slice), firstCachedRow(rest))
		}
	}
}

// change needs the lock.
func (c *agendaCache) change(s *cachedAgenda, row cachedRow) {
	s.changes++
	if row.dueMs() < s.fromMs || row.dueMs() >= s.untilMs {
		return
	}
	at, end := 0, 0
	for end < len(s.rows) {
		other := firstCachedRow(s.rows[end:])
		order := bytes.Compare(other.key(), row.key())
		if order > 0 {
			break
		}
		end += len(other)
		if order < 0 {
			at = end
		}
	}
	if lastNumber(row) == deletedRow {
		row = nil
	}
	c.keep(s, slices.Replace(s.rows, at, end, row...))
}
