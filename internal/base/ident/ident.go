// Package ident names the things that every other package talks about. Each
// has a type of its own, so that a token cannot be passed for a position.
package ident

import (
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// Cluster identifies a cluster. It is drawn at random by init; zero means that
// a node belongs to none yet.
type Cluster uint64

func (c Cluster) String() string { return fmt.Sprintf("%016x", uint64(c)) }

// Node identifies a node by its disk, not by its name or address. It is drawn
// at random for an empty disk, so a node that lost its data comes back as a new
// member, and cannot contradict a vote that it has forgotten. Zero means no node.
type Node uint64

func (n Node) String() string { return fmt.Sprintf("%016x", uint64(n)) }

// Shard identifies one Raft group. A number is never used twice.
type Shard uint32

// Directory is the group that holds the roster and the shard table. It owns no
// slices. Shards of actors count from 1.
const Directory Shard = 0

// Token is a fencing token. Each host of a shard gets a higher one than all
// hosts before it.
type Token uint64

// Position counts an actor's turns from 1. Zero means that it has had none.
type Position uint64

// Slice is the top 14 bits of an actor's hash: the finest grain at which the
// key space is divided. Rows are keyed by slice, never by shard, so a shard
// splits without moving data.
type Slice uint16

// Slices is the number of slices, and so the most shards that a cluster can have.
const Slices = 1 << 14

// Range is the slices from Start up to, but not including, End.
type Range struct{ Start, End Slice }

// Contains reports whether s lies in the range.
func (r Range) Contains(s Slice) bool { return r.Start <= s && s < r.End }

// Overlaps reports whether the two ranges share a slice.
func (r Range) Overlaps(o Range) bool { return max(r.Start, o.Start) < min(r.End, o.End) }

// MaxKeyBytes is the length of the longest actor key.
const MaxKeyBytes = limits.Key

// Actor is an actor's address.
type Actor struct{ Type, Key string }

// String gives "type/key". A type's name has no slash, so this is unambiguous.
func (a Actor) String() string { return a.Type + "/" + a.Key }

// ParseActor is the inverse of [Actor.String].
func ParseActor(s string) (Actor, bool) {
	typ, key, ok := strings.Cut(s, "/")
	return Actor{typ, key}, ok && typ != "" && ValidKey(key)
}

// ValidKey reports whether key may name an actor.
func ValidKey(key string) bool {
	return key != "" && len(key) <= MaxKeyBytes && utf8.ValidString(key)
}

// Slice hashes the address: the top bits of XXH64 of "type/key". The function
// is frozen, because every stored key and every client's routing depends on it.
func (a Actor) Slice() Slice { return Slice(a.Hash() >> 50) }

// Hash is that of the address.
func (a Actor) Hash() uint64 {
	var buf [96]byte
	name := append(append(append(buf[:0], a.Type...), '/'), a.Key...)
	return xxhash.Sum64(name)
}
