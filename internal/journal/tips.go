package journal

import (
	"hash/maphash"

	"github.com/keelhaul/keelhaul/internal/base/codec"
)

// tip is what a replica must know of an actor to judge its next turn.
type tip struct{ position, activation uint64 }

// tips remembers the tips of a replica's recent actors, which spares each turn a
// read of the store on every replica. It only ever repeats what the store would
// say, so replicas agree whatever each has forgotten.
//
// Actors are known by 128 bits of a hash with secret seeds. That leaves the tables
// without pointers, so the collector never looks inside.
//
// It also knows how far back it is complete. An actor that it has not can have had no turn since then. If the
// host has read the actor's head since then too, the head is as the host found it, and need not be read again.
type tips struct {
	seeds      [2]maphash.Seed
	young, old tipTable // the young become the old when they fill half of the room
	warmed     uint64   // only so that the compiler keeps the reads

	// The rest count the entries of one session, as Entry.serial does.
	token      uint64
	serial     uint64 // of the entry at hand
	youngAfter uint64 // young has the actor of every turn in later entries
	allAfter   uint64 // likewise young and old together
}

type tipKey [2]uint64

func newTips() *tips { return &tips{seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}} }

// key is never zero.
func (t *tips) key(address string) tipKey {
	return tipKey{maphash.String(t.seeds[0], address), maphash.String(t.seeds[1], address) | 1}
}

// enter notes that an entry is about to be applied.
func (t *tips) enter(token, serial uint64) {
	if token != t.token || serial != t.serial+1 {
		t.youngAfter, t.allAfter = serial-1, serial-1 // an old entry has no serial, and then this is after all others
	}
	t.token, t.serial = token, serial
}

// reachesBackTo reports whether it has the actor of every turn from an entry of this session on.
func (t *tips) reachesBackTo(serial uint64) bool { return serial > t.allAfter }

// warm has the processor fetch the tips of some encoded turns. Fetched together, they take little longer than one.
func (t *tips) warm(turns [][]byte) {
	if len(turns) == 1 {
		return
	}
	var hashes [warmedTogether]uint64
	for i, turn := range turns {
		_, address, _, _ := codec.CutField(turn, actorField)
		hashes[i] = maphash.Bytes(t.seeds[0], address)
	}
	t.warmed += t.young.warm(hashes[:len(turns)]) + t.old.warm(hashes[:len(turns)])
}

const warmedTogether = 32

func (t *tips) get(k tipKey) (found tip, ok bool) {
	if found, ok = t.young.get(k); !ok {
		found, ok = t.old.get(k)
	}
	return found, ok
}

func (t *tips) put(k tipKey, latest tip) { t.young.put(k, latest) }

// fit forgets the actors that have been idle longest, if there are too many. It
// must not run while a tip is ahead of the store.
func (t *tips) fit(bytes int) {
	if t.young.used*tipBytes > bytes/2 {
		t.young, t.old = tipTable{}, t.young
		t.youngAfter, t.allAfter = t.serial, t.youngAfter
	}
}

// tipTable is a hash table with linear probing. A tip is seldom in the processor's
// cache, and here it costs one miss, where a map takes several.
type tipTable struct {
	slots []tipSlot // none, or a power of two
	used  int
}

type tipSlot struct {
	key tipKey
	tip
}

// tipBytes is what one tip takes in a table: 43 to 85, by how full that is.
const tipBytes = 68

// slot is where a key is, or would go.
func (t *tipTable) slot(k tipKey) *tipSlot {
	for i := k[0]; ; i++ {
		if s := &t.slots[i&uint64(len(t.slots)-1)]; s.key == k || s.key == (tipKey{}) {
			return s
		}
	}
}

// warm reads where each search begins, and the cache line after that, into which many go on.
func (t *tipTable) warm(hashes []uint64) (sum uint64) {
	if len(t.slots) == 0 {
		return 0
	}
	mask := uint64(len(t.slots) - 1)
	for _, hash := range hashes {
		sum += t.slots[hash&mask].key[0] + t.slots[(hash+2)&mask].key[0]
	}
	return sum
}

func (t *tipTable) get(k tipKey) (tip, bool) {
	if t.used == 0 {
		return tip{}, false
	}
	s := t.slot(k)
	return s.tip, s.key == k
}

func (t *tipTable) put(k tipKey, latest tip) {
	if 4*t.used >= 3*len(t.slots) {
		full := t.slots
		t.slots = make([]tipSlot, max(2*len(full), 8))
		for _, s := range full {
			if s.key != (tipKey{}) {
				*t.slot(s.key) = s
			}
		}
	}
	s := t.slot(k)
	if s.key != k {
		t.used++
	}
	*s = tipSlot{k, latest}
}
