package frozen

import (
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"
	"time"
)

// Two details of a binary state's values are in no digest that binds a reader: the offset of a time, and the precision of a hidden float.
// A form may gain or lose either while the state has the same fields. So from cluster version 10 the stamp lists the fields that have them:
//
//	kind of detail (1) | checksum of the names that lead to the field (4) | digest of its values without the detail (4) | and with it (4)
//
// A reader waits if it has those values but for the detail, unless it writes the form as it was. One that has other values altogether
// is left to the digests, since the field may come from the clock.
const (
	offsetDetail    = iota // without it, a time is in UTC
	precisionDetail        // without it, a float is a float32
	detailKinds

	detailEntry = 13
)

// details sums up the values of one field for each kind, without that detail and with it.
type details [detailKinds]struct {
	coarse, exact uint64
	matters       bool // some value has it
}

// hasOwnOffset is false for the machine's zone, which a form that has no offsets is often read in.
func hasOwnOffset(t time.Time) bool {
	_, offset := t.Zone()
	return offset != 0 && t.Location() != time.Local
}

// note takes any value.
func (d *details) note(v reflect.Value) {
	add := func(kind int, coarse, exact uint64, matters bool) {
		d[kind].coarse += mix(coarse, 0)
		d[kind].exact += mix(exact, 0)
		d[kind].matters = d[kind].matters || matters
	}
	if isTime(v) {
		t := v.Convert(timeType).Interface().(time.Time)
		_, offset := t.Zone()
		add(offsetDetail, digestOfInstant(t), mix(digestOfInstant(t), uint64(offset)), hasOwnOffset(t))
	} else if v.CanFloat() && !math.IsNaN(v.Float()) {
		if rounded := float64(float32(v.Float())); rounded != 0 {
			add(precisionDetail, math.Float64bits(rounded), math.Float64bits(v.Float()), rounded != v.Float())
		}
	}
}

// lack reports whether the values are those of two stored digests but for a detail. A float that is still precise has drifted, as with the clock.
func (d *details) lack(kind byte, coarse, exact uint32) bool {
	return digestOfSum(d[kind].coarse) == coarse && digestOfSum(d[kind].exact) != exact && (kind == offsetDetail || !d[kind].matters)
}

// eachField visits those within f, with the sums of the names that lead to them.
func (f *hiddenField) eachField(id uint64, visit func(id uint32, f *hiddenField)) {
	for _, key := range slices.Sorted(maps.Keys(f.within)) {
		id := mix(id, uint64(key))
		visit(uint32(id), f.within[key])
		f.within[key].eachField(id, visit)
	}
}

// checkDetails reports a listed field that has been read without its detail.
func checkDetails(state Binary, form, list []byte) error {
	if len(list)%detailEntry != 0 {
		return errBadStamp
	} else if !mayLoseDetails(state, form, list) {
		return nil
	}
	t, fields := reflect.TypeOf(state).Elem(), map[uint32]*hiddenField{}
	readTwice(t, form).fields.eachField(0, func(id uint32, f *hiddenField) { fields[id] = f })
	for entry := range slices.Chunk(list, detailEntry) {
		kind, f := entry[0], fields[binary.BigEndian.Uint32(entry[1:])]
		if kind >= detailKinds {
			return errBadStamp
		} else if f == nil || !f.details.lack(kind, binary.BigEndian.Uint32(entry[5:]), binary.BigEndian.Uint32(entry[9:])) {
			continue
		}
		// A time that is read in some zone may only have met new rules for that. Then the form's size will do.
		rezoned := kind == offsetDetail && f.details[kind].matters
		if plainlyWritesAgain(state, form, true) || rezoned && (writesAgain(state, form, true) || isSameGob(state, form)) {
			return nil
		}
		lost := [...]string{offsetDetail: "the offset of a time", precisionDetail: "some digits of a float"}[kind]
		return &UnknownField{In: t, because: fmt.Sprintf("would lose %s, which is stored in its binary form", lost)}
	}
	return nil
}

var float32Holders sync.Map // of bool, by reflect.Type

// mayLoseDetails spares most loads two more readings of the form. A reader that drops an offset writes other bytes.
func mayLoseDetails(state Binary, form, list []byte) bool {
	var listed [256]bool
	for entry := range slices.Chunk(list, detailEntry) {
		listed[entry[0]] = true
	}
	if t := reflect.TypeOf(state).Elem(); listed[precisionDetail] {
		holds, known := float32Holders.Load(t)
		if !known {
			holds, _ = float32Holders.LoadOrStore(t, hasKind(t, reflect.Float32, map[reflect.Type]bool{}) || hasKind(t, reflect.Interface, map[reflect.Type]bool{}))
		}
		if holds.(bool) {
			return true
		}
	}
	if !listed[offsetDetail] {
		return false
	}
	again, err := marshalBinary(state)
	return err != nil || census(again) != census(form)
}
