package app

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
)

// Index finds a type's actors by a value that is a function of their state.
type Index struct {
	Type, Name string
	Version    uint32 // as the program states it
	Kind       IndexKind
	// ID is in the key of each of its rows. Two builds have the same only if they give a stored state the same value.
	ID uint64
}

// NewIndex counts the state's version into the ID, since a migration may change what the function is given.
// The ID is part of the disk format.
func NewIndex(typ, name string, version, stateVersion uint32, kind IndexKind) Index {
	sum := sha256.Sum256(fmt.Appendf(nil, "%s/%s/%d/%d/%s", typ, name, version, stateVersion, kind))
	return Index{typ, name, version, kind, binary.BigEndian.Uint64(sum[:])}
}

func (x Index) String() string { return x.Type + "/" + x.Name }

// IndexEntry is an actor's value in one index.
type IndexEntry struct {
	Index uint64 // its ID
	Value IndexValue
}

// Equal reports whether both are the same value in the same index.
func (e IndexEntry) Equal(other IndexEntry) bool {
	return e.Index == other.Index && bytes.Equal(e.Value, other.Value)
}

// IndexChange is what a turn does to its type's indexes.
type IndexChange struct {
	Changed bool
	Entries []IndexEntry // if so, all that the actor now has
}

// Index finds one of the type's by its name.
func (t *Type) Index(name string) (Index, bool) {
	if i := slices.IndexFunc(t.Indexes, func(x Index) bool { return x.Name == name }); i >= 0 {
		return t.Indexes[i], true
	}
	return Index{}, false
}

// Indexes lists those of all types, in the order of the types' names.
func (r Registry) Indexes() (all []Index) {
	for _, name := range slices.Sorted(maps.Keys(r)) {
		all = append(all, r[name].Indexes...)
	}
	return all
}
