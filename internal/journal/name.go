package journal

import (
	"hash/maphash"

	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Name is an actor's address in the forms by which a host and its journal find it. It is made once for each activation.
type Name struct {
	owner
	hash uint64
}

// NameOf copies the address, and so keeps no request's memory.
func NameOf(a ident.Actor) Name { return Name{ownerOf(a), HashOf(a)} }

// Hash is [HashOf] the actor.
func (n Name) Hash() uint64 { return n.hash }

// Key is the actor's, which has a type of that name.
func (n Name) Key(typ string) string { return n.address[len(typ)+1:] }

var nameSeed = maphash.MakeSeed()

// HashOf is for tables in memory. It is never zero, and clients cannot choose keys that collide in it.
func HashOf(a ident.Actor) uint64 { return maphash.Comparable(nameSeed, a) | 1<<63 }
