package frozen

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"
)

// Some fields of a binary state have no digest: those of a type with a method Equal, and those whose value lies in another
// package's unexported fields, as a big.Int's does. A reader that lacks such a field would drop it unseen. Nor does a
// digest tell a nil pointer from a zero. So the stamp lists those fields, each after the ones that it lies in:
//
//	depth (1) | checksum of its name (4) | occupiedBit + nilBit + unexportedBit + how many fields its struct has (4)
//
// An unexported field may be renamed, so the reader need only have as many. If it lacks an exported one that leads to a nil,
// and yet has as many, it has gained another, which may be that field without its pointer.
const (
	occupiedBit   = 1 << 31 // it holds something that no digest covers, or a field within it does
	nilBit        = 1 << 30 // it is a pointer, and is nil somewhere
	unexportedBit = 1 << 29
)

// occupied returns the entries for a column and those within it, and whether it has [occupiedBit].
func (c *column) occupied(key uint32, depth, siblings int, loose bool) (entries []byte, occupied bool) {
	if c.ignored && !c.shared || depth > math.MaxUint8 {
		return nil, false
	}
	loose = loose || c.loose
	occupied = c.opaque || c.shared || loose && c.sum != 0
	for _, key := range slices.Sorted(maps.Keys(c.within)) {
		inner, within := c.within[key].occupied(key, depth+1, len(c.within), loose)
		entries, occupied = append(entries, inner...), occupied || within
	}
	word := bitIf(occupied, occupiedBit) | bitIf(c.hasNil && !c.unexported, nilBit)
	if word == 0 && len(entries) == 0 {
		return nil, false
	}
	word |= bitIf(c.unexported, unexportedBit) | uint64(siblings)
	return append(binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{byte(depth)}, key), uint32(word)), entries...), occupied
}

// hasOpaqueValue reports whether a struct holds something that [partsOf] leaves out.
func hasOpaqueValue(v reflect.Value, in sight) bool {
	for i := range v.NumField() {
		if !v.Field(i).CanInterface() && !vacant(v.Field(i)) {
			if f := v.Type().Field(i); !in.sees(f) && mayHoldData(f) {
				return true
			}
		}
	}
	return false
}

// checkOccupied reports a listed field that a state's type lacks, or in which it has no nil.
func checkOccupied(t reflect.Type, in sight, list []byte) error {
	if len(list)%digestEntry != 0 {
		return errBadStamp
	}
	chain := []reflect.Type{t} // of the fields that the next may lie in, as far as they can be known
	for entry := range slices.Chunk(list, digestEntry) {
		depth, key, word := int(entry[0]), binary.BigEndian.Uint32(entry[1:]), binary.BigEndian.Uint32(entry[5:])
		if depth >= len(chain) {
			continue
		}
		chain = chain[:depth+1]
		outer := chain[depth]
		for i := 0; i < maxLayers && depth > 0 && (nullable(outer) && outer.Kind() != reflect.Interface || outer.Kind() == reflect.Array); i++ {
			outer = outer.Elem()
		}
		if outer.Kind() == reflect.Interface {
			continue
		}
		parts := partsOf(reflect.New(outer).Elem(), in)
		siblings, exported := int(word%unexportedBit), word&unexportedBit == 0
		switch i := slices.Index(keysOf(parts), key); {
		case i < 0 && word&occupiedBit != 0 && (exported || len(parts) < siblings && !in.mayLack):
			return errNoPlace(t)
		case i < 0 && exported && len(parts) >= siblings:
			return &UnknownField{In: t, because: "lacks a field that is stored with a nil in its binary form, and has a new one, as if it were renamed"}
		case i < 0 || parts[i].ignored:
		case word&nilBit != 0 && !nullable(parts[i].value.Type()):
			return &UnknownField{Name: parts[i].name, In: t, because: fmt.Sprintf(readsNilAsZero, parts[i].name)}
		default:
			chain = append(chain, parts[i].value.Type())
		}
	}
	return nil
}

// plainlyWritesAgain is [writesAgain] that takes nothing on its size, as a cipher's padding may hide a value.
func plainlyWritesAgain(state Binary, form []byte, mayGrow bool) bool {
	again, err := marshalBinary(state)
	if err != nil || bytes.HasPrefix(again, form) {
		return err == nil
	} else if keeps, areGobs := gobKeeps(again, again, form, mayGrow, droppedIn(state)...); areGobs {
		return keeps
	}
	return census(again) == census(form)
}

// checkHeld is [checkOccupied] for one entry that may lie in an interface, where only the value shows the type.
// It takes the column for the entry, which may be lacking, and the one around that.
func checkHeld(t reflect.Type, outer, c *column, word uint32, rewritten func() bool) error {
	mayBeRenamed := word&unexportedBit != 0 && len(outer.within) >= int(word%unexportedBit)
	switch {
	case c == nil && word&occupiedBit != 0 && outer.within != nil && !mayBeRenamed && !rewritten():
		return errNoPlace(t)
	case c != nil && !c.ignored && word&nilBit != 0 && !c.hasNil && !c.nullable:
		return &UnknownField{Name: c.name, In: t, because: fmt.Sprintf(readsNilAsZero, c.name)}
	}
	return nil
}

// checkFilled reports an exported field that is listed as occupied, and that has been read as empty. gob does that to one whose name
// has changed in Go and not in JSON. It is excused if the form is as long without it, and has all of a gob's fields, since it must then be derived.
func checkFilled(state Binary, in sight, form, list []byte) error {
	if len(list) == 0 {
		return nil
	}
	v := reflect.ValueOf(state).Elem()
	d := digester{sight: in, foreign: true}
	root, parts := &column{within: map[uint32]*column{}}, partsOf(v, d.sight)
	for i, key := range keysOf(parts) {
		root.within[key] = d.of(parts[i], key)
	}
	chain, rewritten := []*column{root}, sync.OnceValue(func() bool { return writesAgain(state, form, true) })
	for entry := range slices.Chunk(list, digestEntry) {
		depth, key, word := int(entry[0]), binary.BigEndian.Uint32(entry[1:]), binary.BigEndian.Uint32(entry[5:])
		if depth >= len(chain) {
			continue
		}
		outer := chain[depth]
		c := outer.within[key]
		if chain = chain[:depth+1]; slices.ContainsFunc(chain, func(c *column) bool { return c.dynamic }) {
			if err := checkHeld(v.Type(), outer, c, word, rewritten); err != nil {
				return err
			}
		}
		if c == nil || c.ignored {
			continue
		}
		chain = append(chain, c)
		if _, occupied := c.occupied(key, 0, 0, true); word&(occupiedBit|unexportedBit) == occupiedBit && !occupied {
			if again, err := marshalBinary(state); err != nil || len(again) != len(form) || lacksGobField(again, form, true) {
				return fmt.Errorf("%v reads the stored %s as empty, as if it were renamed or moved", v.Type(), c.name)
			}
			return nil
		}
	}
	return nil
}
