package frozen

import (
	"encoding/binary"
	"reflect"
	"slices"
)

// sight says which unexported fields of a binary state have digests. A writer sees those of the state's own package.
// It leaves out the others, since a new version of a library may change them.
//
// A type may have moved to another package since, or the state may have. Nothing stored names a package,
// so a reader that finds a fault also tries the [formerSights], and accepts a state that is whole in any of them.
type sight struct {
	pkg     string          // the state's
	all     bool            // it sees those of every package
	program bool            // it sees those of the program's packages, for the digests of binary_program.go
	stored  map[uint32]bool // it also sees those whose names have these checksums
	shared  sharing         // it sees nothing of what these lead to: see shared.go
	keys    *sight          // within the keys of maps, if that differs

	formerKeys  map[uint64]uint32 // see [storedField.formerKeys]
	nilElements bool              // its digests are to say where there is one: see [heldNil]
	unwritable  bool              // its digests are to tell a value that has no text from a zero: see [digestOfText]
	mayLack     bool              // [checkOccupied] is to excuse the unexported fields that it lacks

	// These are for binary_copies.go.
	second       []byte // the digests of binary_program.go, if the stamp has those
	entersShared bool   // it sees what is shared after all
}

func sightOf(state reflect.Type) sight { return sight{pkg: state.PkgPath()} }

func (s sight) sees(f reflect.StructField) bool {
	switch {
	case f.Name == "_":
		return false
	case f.IsExported() || f.PkgPath == s.pkg || s.all || s.program && inProgram(f.PkgPath):
		return true
	}
	// An embedded struct has no entry of its own.
	return s.stored != nil && (s.stored[checksum([]byte(f.Name))] || f.Anonymous && f.Type.Kind() == reflect.Struct)
}

func (s sight) inKey() sight {
	if s.keys == nil {
		return s
	}
	return *s.keys
}

// formerSights returns those that the writer of some lists of entries may have had. It saw the fields that it listed.
// The fields of a map's key are not listed, and its type may have stayed, left the state's package, or entered it.
func formerSights(own sight, lists ...[]byte) (sights []sight) {
	stored := map[uint32]bool{}
	for _, list := range lists {
		for entry := range slices.Chunk(list[:len(list)-len(list)%digestEntry], digestEntry) {
			stored[binary.BigEndian.Uint32(entry[1:])] = true
		}
	}
	for _, keys := range []sight{own, {all: true}, {}} {
		sights = append(sights, sight{pkg: own.pkg, stored: stored, shared: own.shared, second: own.second, keys: &keys})
	}
	return sights
}
