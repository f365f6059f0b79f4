package journal

import (
	"bytes"
	"encoding/binary"
	"runtime"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// An idle actor is eight objects that point at each other, and Go's collector takes seconds over a million of
// them. So its host may have the [Actor] packed into bytes, which the collector never looks at.
//
// Invariant: an actor is packed only while it has no Actor in use, and the only ways to get one, [Activator.Load] and
// [Activator.Unpack], take it out. So no turn can come between the two, and it goes on exactly as if it had been kept.
//
// Most of the cost is waiting for memory. So actors are packed and unpacked in groups, and a short loop first reads
// a byte of all that is needed. There the misses of the processor's cache overlap.

const (
	packedChunk = 64 << 10
	// maxPacked is the most [Actor.Bytes] of one that is packed. Larger ones are few, and dear to copy.
	maxPacked = packedChunk / 8
	// LeastPacked is the least room with which it is worth packing any.
	LeastPacked = 2 * packedChunk
	// PackedTogether is the most that are packed or unpacked in one call.
	PackedTogether = 64
	cacheLine      = 64
)

// A record is
//
//	activation:8 follows:8 position:8 readAt:8 version:4 searches:1 flags:1 (size:2 bytes) for the address, the names and the timers; the state
//
// and each of those timers is
//
//	due:8 size:2 name
const packedFixed = 4*8 + 4 + 1 + 1

const (
	packedParted = 1 << iota
	packedAllNames
	packedNamesGrown
	packedHasState  // which may yet be empty
	packedAllTimers // the record lists all that the actor has in the agenda
	packedNoBars
	packedLacksSchema // the record has the state parted, which makes a small one half the size
)

// packedActors is a cache of records, in chunks that are dropped oldest first.
type packedActors struct {
	mu     sync.Mutex
	index  packedIndex
	chunks [][]byte
	first  uint32 // the number of chunks[0]
}

// place returns the slot of an actor's record, or of one with the same hash. It needs the lock.
func (p *packedActors) place(hash uint64) (s *packedSlot, ok bool) {
	if len(p.chunks) == 0 {
		return nil, false
	}
	s = p.index.slot(hash)
	return s, s.at.chunk >= p.first
}

// Packable reports whether the actor may be packed, and gives its [Actor.Bytes].
// One that has scanned a collection knows more than a record holds.
func (a *Actor) Packable() (ok bool, bytes int) {
	scanned := a.unsavedItems.bytes()
	bytes = a.plainBytes() + scanned
	return scanned == 0 && bytes <= maxPacked, bytes
}

// Pack keeps actors for their next activations. All their turns must be saved, and they must not be used again.
func (s *Activator) Pack(actors []*Actor) {
	p := &s.packed
	p.mu.Lock()
	defer p.mu.Unlock()
	var warmth byte
	for _, a := range actors {
		warmth += a.bars.searches + byte(a.position) + byte(a.hash)
	}
	for _, a := range actors {
		warmth += a.Warm() + p.index.warm(a.hash)
	}
	runtime.KeepAlive(warmth)
	for _, a := range actors {
		p.add(a)
	}
}

// add needs the lock.
func (p *packedActors) add(a *Actor) {
	if len(p.chunks) == 0 {
		p.first = 1
	}
	var room [128]byte
	timers, allTimers := a.appendTimers(room[:0])
	most := packedFixed + 3*2 + len(a.address) + len(a.state.Data) + len(Digest{})*8 + len(a.names.hashes) + len(timers)
	if n := len(p.chunks); n == 0 || len(p.chunks[n-1])+most > packedChunk {
		p.chunks = append(p.chunks, make([]byte, 0, packedChunk))
	}
	last := len(p.chunks) - 1
	offset := len(p.chunks[last])
	p.chunks[last] = a.appendRecord(p.chunks[last], timers, allTimers)
	p.index.put(a.hash, packedPlace{p.first + uint32(last), uint16(offset), uint16(len(p.chunks[last]) - offset)}, p.first)
}

// appendTimers adds the list of its [TimerOrder], if it has one. To find that again would take a seek in every level of the store.
func (a *Actor) appendTimers(b []byte) (_ []byte, all bool) {
	if a.absent == nil || a.absent.timers == nil || a.absent.timers.state != listed {
		return b, a.timerless
	}
	for _, t := range a.absent.timers.list {
		b = appendSized(binary.LittleEndian.AppendUint64(b, uint64(t.dueMs)), t.name)
	}
	return b, true
}

func (a *Actor) unpackTimers(b []byte) {
	a.timerless = true
	for len(b) > 0 {
		order := a.TimerOrder()
		name, rest := cutSized(b[8:])
		order.list, b = append(order.list, dueName{int64(binary.LittleEndian.Uint64(b)), string(name)}), rest
	}
}

func (a *Actor) appendRecord(b, timers []byte, allTimers bool) []byte {
	for _, n := range [...]uint64{a.activation, a.follows, uint64(a.position), a.readAt} {
		b = binary.LittleEndian.AppendUint64(b, n)
	}
	flag := func(bit byte, set bool) byte {
		if set {
			return bit
		}
		return 0
	}
	whole := app.SchemaOf(a.state.Data)
	b = append(binary.LittleEndian.AppendUint32(b, a.state.Version), a.bars.searches,
		flag(packedParted, a.parted)|flag(packedAllNames, a.names.all)|flag(packedNamesGrown, a.names.grown)|
			flag(packedHasState, a.state.Data != nil)|flag(packedAllTimers, allTimers)|flag(packedNoBars, a.bars.none)|
			flag(packedLacksSchema, whole != nil))
	b = appendSized(appendSized(appendSized(b, a.address), a.names.hashes), timers)
	if whole == nil {
		return append(b, a.state.Data...)
	}
	return app.AppendParted(b, a.state.Data, a.s.schemas.intern(whole).ref)
}

func appendSized[T string | []byte](b []byte, field T) []byte {
	return append(binary.LittleEndian.AppendUint16(b, uint16(len(field))), field...)
}

func cutSized(b []byte) (field, rest []byte) {
	end := 2 + int(binary.LittleEndian.Uint16(b))
	return b[2:end], b[end:]
}

// packedRecord is one as it lies in its chunk.
type packedRecord struct{ fixed, address, state, names, timers []byte }

func cutRecord(b []byte) (r packedRecord) {
	r.fixed, b = b[:packedFixed], b[packedFixed:]
	r.address, b = cutSized(b)
	r.names, b = cutSized(b)
	r.timers, r.state = cutSized(b)
	return r
}

// take removes the records of some actors, or of others with the same hashes. A chunk's bytes never change, so they stay valid.
func (p *packedActors) take(names []Name, records [][]byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var warmth byte
	for i := range names {
		warmth += p.index.warm(names[i].hash)
	}
	runtime.KeepAlive(warmth)
	for i := range names {
		if slot, ok := p.place(names[i].hash); ok {
			records[i] = p.chunks[slot.at.chunk-p.first][slot.at.offset:][:slot.at.size]
			slot.at = packedPlace{}
		}
	}
}

// Unpack activates those of some actors that need no read, and leaves the others nil.
func (s *Activator) Unpack(names []Name, actors []*Actor) {
	var room [PackedTogether][]byte
	records := room[:len(names)]
	s.packed.take(names, records)
	var warmth byte
	for _, record := range records {
		for at := len(record) - 1; at > -cacheLine && record != nil; at -= cacheLine {
			warmth += record[max(at, 0)]
		}
	}
	runtime.KeepAlive(warmth)
	for i, record := range records {
		actors[i] = s.unpack(names[i], record)
	}
}

// unpack returns nil unless there is a record, and it is that actor's.
func (s *Activator) unpack(n Name, record []byte) *Actor {
	if record == nil {
		return nil
	}
	r := cutRecord(record)
	if string(r.address) != n.address {
		return nil
	}
	number, flags := func(i int) uint64 { return binary.LittleEndian.Uint64(r.fixed[8*i:]) }, r.fixed[packedFixed-1]
	a := &Actor{
		s: s, Name: n, activation: number(0), follows: number(1), position: ident.Position(number(2)), readAt: number(3),
		state: app.State{Version: binary.LittleEndian.Uint32(r.fixed[4*8:])}, parted: flags&packedParted != 0,
		names: names{all: flags&packedAllNames != 0, grown: flags&packedNamesGrown != 0},
		bars:  bars{searches: r.fixed[packedFixed-2], none: flags&packedNoBars != 0},
	}
	if len(r.names) > 0 {
		a.names.hashes = append(make([]byte, 0, len(r.names)+2), r.names...) // with room for the coming turn's id
	}
	if flags&packedLacksSchema != 0 {
		a.state.Data = app.Join(r.state, s.schemas.find(app.RefOf(r.state)).bytes)
	} else if flags&packedHasState != 0 {
		a.state.Data = bytes.Clone(r.state)
	}
	if flags&packedAllTimers != 0 {
		a.unpackTimers(r.timers)
	}
	return a
}

// FitPacked forgets the actors that were packed longest ago, until the rest take no more than so many bytes.
func (s *Activator) FitPacked(budget int64) {
	p := &s.packed
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.chunks) > 0 && int64(len(p.chunks)*packedChunk+p.index.bytes()) > budget {
		p.chunks[0], p.chunks, p.first = nil, p.chunks[1:], p.first+1
	}
	if len(p.chunks) == 0 {
		p.index, p.chunks = packedIndex{}, nil
	}
}
