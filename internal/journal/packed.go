package journal

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"sync"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// An idle actor is eight objects that point at each other, and Go's collector takes seconds over a million of
// them. So its host may have the [Actor] packed into bytes, which the collector never looks at.
//
// Invariant: an actor is packed only while it has no Actor in use, and [Activator.Activate], the only way to get
// one, takes it out. So no turn can come between the two, and it goes on exactly as if it had been kept.

const (
	packedChunk = 64 << 10
	// maxPacked is the most [Actor.Bytes] of one that is packed. Larger ones are few, and dear to copy.
	maxPacked = packedChunk / 8
	// LeastPacked is the least room with which it is worth packing any.
	LeastPacked = 2 * packedChunk
)

// A record is
//
//	activation:8 follows:8 position:8 readAt:8 version:4 searches:1 flags:1 (size:2 bytes) for the address, the state, the names and the timers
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
)

// packedActors is a cache of records, in chunks that are dropped oldest first.
type packedActors struct {
	mu     sync.Mutex
	seed   maphash.Seed
	index  packedIndex
	chunks [][]byte
	first  uint32 // the number of chunks[0]
}

// hash is never zero.
func (p *packedActors) hash(address string) uint64 { return maphash.String(p.seed, address) | 1<<63 }

// place returns the slot of an actor's record, or of one with the same hash. It needs the lock.
func (p *packedActors) place(address string) (s *packedSlot, ok bool) {
	if len(p.chunks) == 0 {
		return nil, false
	}
	s = p.index.slot(p.hash(address))
	return s, s.at.chunk >= p.first
}

// Packable reports whether [Actor.Pack] may be called. One that has scanned a collection knows more than a record holds.
func (a *Actor) Packable() bool { return a.unsavedItems.bytes() == 0 && a.Bytes() <= maxPacked }

// Pack keeps the actor for its next activation. All its turns must be saved, and it must not be used again.
func (a *Actor) Pack() {
	p := &a.s.packed
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.chunks) == 0 {
		p.seed, p.first = maphash.MakeSeed(), 1
	}
	var room [128]byte
	timers, allTimers := a.appendTimers(room[:0])
	size := packedFixed + 4*2 + len(a.address) + len(a.state.Data) + len(a.names.hashes) + len(timers)
	if n := len(p.chunks); n == 0 || len(p.chunks[n-1])+size > packedChunk {
		p.chunks = append(p.chunks, make([]byte, 0, packedChunk))
	}
	last := len(p.chunks) - 1
	p.index.put(p.hash(a.address), packedPlace{p.first + uint32(last), uint32(len(p.chunks[last]))}, p.first)
	p.chunks[last] = a.appendRecord(p.chunks[last], timers, allTimers)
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
	b = append(binary.LittleEndian.AppendUint32(b, a.state.Version), a.bars.searches,
		flag(packedParted, a.parted)|flag(packedAllNames, a.names.all)|flag(packedNamesGrown, a.names.grown)|
			flag(packedHasState, a.state.Data != nil)|flag(packedAllTimers, allTimers)|flag(packedNoBars, a.bars.none))
	return appendSized(appendSized(appendSized(appendSized(b, a.address), a.state.Data), a.names.hashes), timers)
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
	r.state, b = cutSized(b)
	r.names, b = cutSized(b)
	r.timers, _ = cutSized(b)
	return r
}

// unpack takes an actor out of the cache, or returns nil.
func (s *Activator) unpack(o owner) *Actor {
	p := &s.packed
	p.mu.Lock()
	defer p.mu.Unlock()
	slot, ok := p.place(o.address)
	if !ok {
		return nil
	}
	r := cutRecord(p.chunks[slot.at.chunk-p.first][slot.at.offset:])
	slot.at = packedPlace{}
	if string(r.address) != o.address {
		return nil
	}
	number, flags := func(i int) uint64 { return binary.LittleEndian.Uint64(r.fixed[8*i:]) }, r.fixed[packedFixed-1]
	a := &Actor{
		s: s, owner: o, activation: number(0), follows: number(1), position: ident.Position(number(2)), readAt: number(3),
		state: app.State{Version: binary.LittleEndian.Uint32(r.fixed[4*8:])}, parted: flags&packedParted != 0,
		names: names{hashes: append([]byte(nil), r.names...), all: flags&packedAllNames != 0, grown: flags&packedNamesGrown != 0},
		bars:  bars{searches: r.fixed[packedFixed-2], none: flags&packedNoBars != 0},
	}
	if flags&packedHasState != 0 {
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
