package journal

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// maxNames is the most rows that an actor's head keeps track of.
const maxNames = 128

// names is two bytes of hash for each row that an actor has ever put. It lies in
// the actor's head, and says for certain when a row is not there.
//
// Nearly every send looks for an id that is new. To say so, the store looks in a filter
// of each of its runs, and those of a quiet actor are not in memory. Most actors have
// few rows, and this answers for them. One that outgrows it has none, and asks the store.
type names struct {
	hashes []byte // never changed in place: a turn in flight may hold them
	all    bool   // every row is in hashes
	grown  bool   // since an append last put them in the head
}

func namesOf(head *pb.Head) names {
	return names{hashes: head.Names, all: head.Activation == 0 || len(head.Names) > 0}
}

// nameHash is part of the disk format.
func nameHash(k kind, name string) uint16 { return uint16(xxhash.Sum64String(name)) + uint16(k) }

func (n names) mayHave(k kind, name string) bool { return n.mayHaveHash(nameHash(k, name)) }

// lacks is the opposite, for a name that is not yet worth a string.
func (n names) lacks(k kind, name []byte) bool {
	return n.all && !n.mayHaveHash(uint16(xxhash.Sum64(name))+uint16(k))
}

func (n names) mayHaveHash(want uint16) bool {
	for h := n.hashes; len(h) >= 2; h = h[2:] {
		if binary.LittleEndian.Uint16(h) == want {
			return true
		}
	}
	return !n.all
}

func (n *names) add(k kind, name string) {
	switch {
	case n.mayHave(k, name):
	case len(n.hashes) >= 2*maxNames:
		*n = names{grown: true}
	default:
		n.hashes, n.grown = binary.LittleEndian.AppendUint16(n.hashes, nameHash(k, name)), true
	}
}
