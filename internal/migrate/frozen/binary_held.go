package frozen

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"sync"
)

// binary_occupied.go lists a field by its name and place. Those are the same for two types in one list of interfaces, and for
// a map's keys and its elements. So from cluster version 10 the stamp also lists the exported fields that have a value there, by type:
//
//	checksum of the type's package and name (4) | checksum of the field's name (4)
//
// A reader waits if its type of that name lacks the field, unless it writes the form as it was.
// So an unchanged program is never stopped, and a type that is renamed or moved is not checked.
const heldEntry = 8

// heldStructs has the types in a state's interfaces and keys, with the names of their fields, and whether each is to be listed.
type heldStructs map[reflect.Type]map[string]bool

func (h heldStructs) note(t reflect.Type, parts []part) {
	if t.Name() == "" {
		return
	} else if h[t] == nil {
		h[t] = map[string]bool{}
	}
	fields := h[t]
	for _, p := range parts {
		fields[p.name] = fields[p.name] || !p.ignored && !p.unexported && !vacant(p.value)
	}
}

var interfaceHolders sync.Map // of bool, by reflect.Type

func heldIn(state reflect.Value, shared sharing) heldStructs {
	t := state.Type()
	if !mayHideKeys(t) && !hasTypeIn(&interfaceHolders, t, func(t reflect.Type) bool { return t.Kind() == reflect.Interface }) {
		return nil
	}
	d := digester{sight: sightOf(t), held: heldStructs{}}
	d.sight.shared = shared
	for _, p := range partsOf(state, d.sight) {
		d.of(p, 0)
	}
	return d.held
}

func keyOfType(t reflect.Type) uint32 { return checksum([]byte(t.PkgPath() + "." + t.Name())) }

func keyOfHeld(t reflect.Type, field string) uint64 {
	return uint64(keyOfType(t))<<32 | uint64(checksum([]byte(field)))
}

// checkHeldFields reports a listed field that a state would drop.
func checkHeldFields(state Binary, shared sharing, form, list []byte) error {
	if len(list)%heldEntry != 0 {
		return errBadStamp
	} else if len(list) == 0 {
		return nil
	}
	v := reflect.ValueOf(state).Elem()
	types, declared := map[uint32]reflect.Type{}, map[uint64]bool{}
	for t, fields := range heldIn(v, shared) {
		types[keyOfType(t)] = t
		for name := range fields {
			declared[keyOfHeld(t, name)] = true
		}
	}
	for entry := range slices.Chunk(list, heldEntry) {
		if t := types[binary.BigEndian.Uint32(entry)]; t == nil || declared[binary.BigEndian.Uint64(entry)] {
			continue
		} else if !writesAgain(state, form, true) {
			return &UnknownField{In: v.Type(), because: fmt.Sprintf("has no place for a field of %v that was stored in its binary form", t)}
		}
		break
	}
	return nil
}
