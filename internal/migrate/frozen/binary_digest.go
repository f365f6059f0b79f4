package frozen

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// A binary form says nothing of itself, so a release that has changed it may read the old bytes as
// another value, without an error. So the form is stored with a digest of each of the state's
// fields, at any depth, and whoever reads it must come to the same. From folder format 3, a binary state is:
//
//	form | for each field: depth (1), checksum of its name (4), digest (4) | number of fields (2) | digestMagic
//
// Each field is followed by those within it. The first of them may be [vacancyKey], with the digest 0.
// How a digest is made is part of the disk format. It depends on names and values, and not on Go
// types, and zeros add nothing to it. So fields may be added, and integers widened.
const (
	digestMagic = "\xffkh\xfedig\x01"
	digestEntry = 9
	// vacancyKey is the writer's word that the form is the same if the field is nil. A reader that finds it nil
	// cannot try that if it takes an interface, for want of a value to put there. Earlier builds take this for an empty field.
	vacancyKey = math.MaxUint32
	// textKey names the column that holds the text of a type which is [digestedByText].
	textKey = math.MaxUint32 - 1
	// wasNil is no digest, since it is even. In those of binary_program.go, a pointer that is nil somewhere has an entry with it before its own.
	wasNil = 2
	// heldNil is the same, from cluster version 9, for a list or a map with an element that is a nil pointer.
	heldNil = 4
	// notNil is the digest of a pointer itself.
	notNil = math.MaxUint32 + 1
)

// part is one of a state's fields, or all of a state that is no struct.
type part struct {
	name       string
	value      reflect.Value
	ignored    bool // it is tagged "-", or [Dropped]
	unexported bool
}

func checksum(data []byte) uint32 { return crc32.ChecksumIEEE(data) }

// partsOf lists a struct's fields, with those of the structs that it embeds. It leaves out those that are not in sight.
func partsOf(v reflect.Value, in sight) (parts []part) {
	if v.Kind() != reflect.Struct || v.Type().ConvertibleTo(timeType) {
		return []part{{value: v}}
	}
	for i := range v.NumField() {
		f := v.Type().Field(i)
		tag, _, _ := strings.Cut(f.Tag.Get("json"), ",")
		switch {
		case !in.sees(f):
		case tag == "-":
			parts = append(parts, part{name: f.Name, value: exposed(v.Field(i)), ignored: true})
		case f.Anonymous && tag == "" && f.Type.Kind() == reflect.Struct && !comparesItself(f.Type):
			parts = append(parts, partsOf(exposed(v.Field(i)), in)...)
		default:
			parts = append(parts, part{cmp.Or(tag, f.Name), exposed(v.Field(i)), f.Type == droppedType, !f.IsExported()})
		}
	}
	return parts
}

var selfComparers sync.Map // of bool, by reflect.Type

// comparesItself reports whether a type has an Equal or a Cmp, which may ignore what its form does not keep.
// Which fields have digests, and so the disk format, depends on it.
func comparesItself(t reflect.Type) bool {
	if t.PkgPath() == "" || t == rawType || t == numberType {
		return false
	}
	compares, known := selfComparers.Load(t)
	if !known {
		compares, _ = selfComparers.LoadOrStore(t, equalityOf(t) != nil || comparedBy(t, "Cmp", 0) != nil)
	}
	return compares.(bool)
}

// column is one field, in all the elements of the lists and maps that it lies in. Its digest leaves out
// the fields within it, so that one which is derived can be excused, and those beside it still be checked.
type column struct {
	id      uint64 // from its name, and those of the fields that it lies in
	name    string
	sum     uint64
	ignored bool
	tagged  bool // it is ignored because its [part] is
	// A pointer to a struct or an array adds to the sum by itself. pointers is what those in the
	// column have added, and pointees what they would if each of its structs and arrays were behind one.
	pointers, pointees uint64
	// loose says that its digest, and those within it, might change though the stored form does not. They are not stored.
	loose  bool
	within map[uint32]*column // by the checksums of their names

	unexported bool
	opaque     bool // it holds something that its digest leaves out: see [hasOpaqueValue]
	shared     bool // it leads to what must not be entered, and so is ignored and loose
	hasNil     bool // it is a pointer, and is nil somewhere
	holdsNil   bool // one of its elements is a nil pointer
	nullable   bool

	integer bool // see [isInteger]
	// If it is a plain one, these are where it was found, and what it was there. They are kept only if [digester.numbers] is set.
	places  []uint64
	numbers []int64

	dynamic bool // it is not nil, and takes an interface: see [takesInterface]
	bare    bool // an interface in it holds a zero, whose type alone may be what the form keeps
	vacancy bool // it is stored with [vacancyKey]
}

func (c *column) child(key uint32, name string) *column {
	if c.within == nil {
		c.within = map[uint32]*column{}
	}
	if c.within[key] == nil {
		c.within[key] = &column{id: mix(c.id, uint64(key)), name: strings.TrimPrefix(c.name+"."+name, ".")}
	}
	return c.within[key]
}

func (c *column) noteElement(v reflect.Value) {
	c.holdsNil = c.holdsNil || v.Kind() == reflect.Pointer && v.IsNil()
}

// keepsNil reports whether an entry is for a nil, and the column, which may be lacking, does not take that for a zero.
func (c *column) keepsNil(digest uint32) bool {
	return digest == wasNil && (c == nil || c.nullable) || digest == heldNil && (c == nil || c.holdsNil)
}

func (c *column) digest() uint32 { return digestOfSum(c.sum) }

func digestOfSum(sum uint64) uint32 {
	if sum == 0 {
		return 0
	}
	return uint32(mix(sum, 0)) | 1
}

func (c *column) total() uint64 {
	sum := c.sum
	for _, inner := range c.within {
		sum += inner.total()
	}
	return sum
}

// totalOf is the total of the column that has an id.
func (c *column) totalOf(id uint64) (sum uint64) {
	if c.id == id {
		return c.total()
	}
	for _, inner := range c.within {
		sum += inner.totalOf(id)
	}
	return sum
}

// find returns the column that has an id, or nil.
func (c *column) find(id uint64) *column {
	if c.id == id {
		return c
	}
	for _, inner := range c.within {
		if found := inner.find(id); found != nil {
			return found
		}
	}
	return nil
}

const (
	maxEnum       = 1 << 16 // the numbers that [column.stepTo] goes through lie between this and its negative
	stepToDigests = 1 << 22 // bounds its work on a long list
)

// stepTo returns what must be added to a column of equal integers for it to have a digest, or 0 if it finds nothing.
// A column of unequal ones needs none: a form that keeps them is not the same once they are all disturbed.
func (c *column) stepTo(digest uint32) int64 {
	if c == nil || len(c.numbers) == 0 || slices.Min(c.numbers) != slices.Max(c.numbers) {
		return 0
	} else if digest == 0 {
		return -c.numbers[0]
	}
	for size := int64(1); size <= min(maxEnum, int64(stepToDigests/2/len(c.places))); size++ {
		for _, number := range [...]int64{size, -size} {
			var sum uint64
			for _, place := range c.places {
				sum += mix(place, uint64(number))
			}
			if digestOfSum(sum) == digest {
				return number - c.numbers[0]
			}
		}
	}
	return 0
}

func (c *column) anyLoose() bool {
	return c.loose || slices.ContainsFunc(slices.Collect(maps.Values(c.within)), (*column).anyLoose)
}

func vacancyEntry(depth int) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{byte(depth + 1)}, vacancyKey), 0, 0, 0, 0)
}

var interfaceTakers sync.Map // of bool, by reflect.Type

// takesInterface reports whether a type may be nil, and has an interface somewhere within it.
func takesInterface(t reflect.Type) bool {
	if !nullable(t) {
		return false
	}
	takes, known := interfaceTakers.Load(t)
	if !known {
		takes, _ = interfaceTakers.LoadOrStore(t, hasKind(t, reflect.Interface, map[reflect.Type]bool{}))
	}
	return takes.(bool)
}

// hasKind reports whether a type has one of some kind within it. That must be a kind which holds no other type.
func hasKind(t reflect.Type, kind reflect.Kind, seen map[reflect.Type]bool) bool {
	if seen[t] {
		return false
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return hasKind(t.Elem(), kind, seen)
	case reflect.Struct:
		for f := range t.Fields() {
			if mayHoldData(f) && hasKind(f.Type, kind, seen) {
				return true
			}
		}
	}
	return t.Kind() == kind
}

// keysOf names the columns of some parts. An embedded struct may have a field of the same name as another.
func keysOf(parts []part) []uint32 {
	keys := make([]uint32, len(parts))
	for i, p := range parts {
		for keys[i] = checksum([]byte(p.name)); slices.Contains(keys[:i], keys[i]); {
			keys[i]++
		}
	}
	return keys
}

// digester walks a value.
type digester struct {
	sight  sight
	budget int
	// unsure says that all of the field is [column.loose].
	unsure bool
	lax    bool // the walk is in a type that [comparesItself]
	// visited has the pointers, slices and maps of the value. The second of two values must share none, or it is not made from the form alone.
	visited   map[unsafe.Pointer]bool
	second    bool
	shared    bool // the walk is in something that the two share
	metShared bool // it has been, or has passed over what its sight calls shared
	metOffset bool // it has met a time that [hasOwnOffset]
	// open has the structs that the walk is in. One within another of its type uses that one's columns, so a tree has few.
	open    map[reflect.Type]*column
	nonzero int  // counts what has been added to digests
	bare    int  // counts the interfaces that hold a zero
	numbers bool // columns are to list their integers
	foreign bool // they are to be opaque wherever they would be to a state of another package, as its writer's may have been

	held    heldStructs // if not nil, the walk is to fill it
	holders int         // how many interfaces and keys it is in

	target    *column // if not nil, the walk is to disturb each of its values
	disturbed int     // how many of those it has
	missed    bool    // one of those could not be disturbed
	vacancy   bool    // those that take an interface and are nil are known to be right
	vacant    int     // how many those are
	step      int64   // if not 0, an integer is disturbed by adding this
}

const maxDigestDepth = 1000 // beyond which there is probably a cycle

func mix(a, b uint64) uint64 {
	x := (a ^ 0x9e3779b97f4a7c15) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>31 ^ b) * 0x94d049bb133111eb
	return x ^ x>>29
}

func digestOfBytes(data []byte) uint64 {
	return uint64(len(data))<<32 | uint64(checksum(data))
}

func digestOfInstant(t time.Time) uint64 { return mix(uint64(t.Unix()), uint64(t.Nanosecond())) }

func (d *digester) add(c *column, place, digest uint64) {
	if digest != 0 {
		if d.sight.program && digest != notNil {
			digest = mix(digest, 0) // or two values that have lost their top bits may cancel out
		}
		c.sum += mix(place, digest)
		c.loose = c.loose || d.lax || d.shared
		d.nonzero++
	}
}

// walk adds an addressable value to its column. The place stands for the names, indexes and keys that lead to it.
func (d *digester) walk(v reflect.Value, c *column, place uint64, depth int) {
	if d.budget--; d.budget < 0 || depth > maxDigestDepth {
		d.unsure, d.missed, d.budget = true, true, 0
		return
	}
	if isTime(v) {
		if t := v.Convert(timeType).Interface().(time.Time); !t.IsZero() {
			d.add(c, place, digestOfInstant(t))
			d.metOffset = d.metOffset || hasOwnOffset(t)
		}
		return
	}
	if d.sight.program && digestedByText(v.Type()) {
		if hasVastText(v) {
			c.ignored = true
		} else if d.add(c.child(textKey, "text"), place, digestOfText(v, d.sight)); v.Kind() == reflect.Struct || v.Kind() == reflect.Array {
			c.pointees += mix(place, notNil)
		}
		return
	}
	kind, before, shared, lax := v.Kind(), d.nonzero, d.shared, d.lax
	if d.sight.shared.has(v) && d.sight.entersShared {
		c.shared = true
	} else if d.sight.shared.has(v) {
		c.ignored, c.loose, c.shared, d.metShared = true, true, true, true
		return
	}
	d.lax = lax || comparesItself(v.Type())
	if (kind == reflect.Slice || kind == reflect.Map) && v.Len() > 0 || kind == reflect.Pointer && !v.IsNil() && v.Type().Elem().Size() > 0 {
		d.visit(v)
	} else if kind == reflect.Struct || kind == reflect.Array {
		c.pointees += mix(place, notNil)
	}
	switch {
	case kind == reflect.Bool && v.Bool():
		d.add(c, place, 1)
	case v.CanInt():
		d.add(c, place, uint64(v.Int()))
	case v.CanUint():
		d.add(c, place, v.Uint())
	case v.CanFloat() && v.Float() != 0 && !math.IsNaN(v.Float()):
		d.add(c, d.placeFor(reflect.Float64, place), math.Float64bits(v.Float()))
	case kind == reflect.String:
		d.add(c, place, digestOfBytes([]byte(v.String())))
	case (kind == reflect.Slice || kind == reflect.Array) && v.Type().Elem().Kind() == reflect.Uint8:
		if kind == reflect.Slice || !v.IsZero() {
			d.add(c, place, digestOfBytes(v.Bytes()))
		}
	case kind == reflect.Slice || kind == reflect.Array:
		if kind == reflect.Slice {
			d.add(c, d.placeFor(reflect.Slice, place), uint64(v.Len()))
		}
		for i := range v.Len() {
			c.noteElement(v.Index(i))
			d.walk(v.Index(i), c, mix(place, uint64(i)), depth+1)
		}
	case kind == reflect.Map:
		for key, value := range v.Seq2() {
			at, value, before := mix(place, d.whole(withAddress(key), c, depth+1)), withAddress(value), d.disturbed
			d.add(c, ^at, 1)
			c.noteElement(value)
			if d.walk(value, c, at, depth+1); d.disturbed > before && !d.shared {
				v.SetMapIndex(key, value)
			}
		}
	case kind == reflect.Pointer && !v.IsNil() && guarded(v.Type()):
		c.loose, c.opaque = true, c.opaque || !c.unexported
	case (kind == reflect.Pointer || kind == reflect.Interface) && !v.IsNil():
		inner, disturbed := withAddress(v.Elem()), d.disturbed
		if held := reflect.Indirect(inner); kind == reflect.Interface && (!held.IsValid() || !guarded(inner.Type()) && held.IsZero()) {
			d.bare++
		}
		holders := d.holders
		if kind == reflect.Interface {
			d.holders++
		}
		d.walk(inner, c, place, depth+1)
		if d.holders = holders; kind == reflect.Interface && d.disturbed > disturbed && !d.shared {
			v.Set(inner)
		}
		// A pointer to zero is not nil. Whether a struct is zero may depend on a derived field.
		if whole := inner.Kind() == reflect.Array || inner.Kind() == reflect.Struct && !isTime(inner); whole || d.nonzero == before {
			if d.add(c, place, notNil); whole && kind == reflect.Pointer {
				c.pointers += mix(place, notNil)
			}
		}
	case kind == reflect.Struct:
		c.opaque = c.opaque || hasOpaqueValue(v, d.sight) || d.foreign && hasOpaqueValue(v, sight{})
		outer := d.open[v.Type()]
		d.open[v.Type()] = cmp.Or(outer, c)
		parts := partsOf(v, d.sight)
		if d.held != nil && d.holders > 0 {
			d.held.note(v.Type(), parts)
		}
		for i, key := range keysOf(parts) {
			if former, renamed := d.sight.formerKeys[mix(cmp.Or(outer, c).id, uint64(key))]; renamed {
				key = former
			}
			d.field(parts[i], cmp.Or(outer, c).child(key, parts[i].name), mix(place, uint64(key)), depth+1)
		}
		d.open[v.Type()] = outer
	}
	c.loose = c.loose || d.shared || d.lax && d.nonzero > before
	d.shared, d.lax = shared, lax
}

// placeFor keeps floats and the lengths of lists apart from integers, in the digests that are new enough.
func (d *digester) placeFor(kind reflect.Kind, place uint64) uint64 {
	if d.sight.program {
		return mix(^place, uint64(kind))
	}
	return place
}

func isTime(v reflect.Value) bool {
	return v.Kind() == reflect.Struct && v.Type().ConvertibleTo(timeType)
}

func (d *digester) field(p part, c *column, place uint64, depth int) {
	switch c.unexported = p.unexported; {
	case p.ignored:
		c.ignored, c.tagged = true, true
	case d.target == nil || d.target.id != c.id:
		bare := d.bare
		d.walk(p.value, c, place, depth)
		c.nullable = nullable(p.value.Type())
		c.hasNil = c.hasNil || p.value.Kind() == reflect.Pointer && p.value.IsNil()
		c.dynamic = c.dynamic || takesInterface(p.value.Type()) && !vacant(p.value)
		c.bare, c.integer = c.bare || d.bare > bare, isInteger(p.value.Type())
		if d.numbers && (p.value.CanInt() || p.value.CanUint()) {
			c.places, c.numbers = append(c.places, place), append(c.numbers, p.value.Convert(reflect.TypeFor[int64]()).Int())
		}
	case d.vacancy && takesInterface(p.value.Type()) && vacant(p.value):
		d.vacant++
	case !d.shared && d.step != 0 && addStep(p.value, d.step):
		d.disturbed++
	case !d.shared && disturb(p.value, maxDisturbDepth):
		d.disturbed++
	default:
		d.missed = true
	}
}

// whole is one digest of all that is in the key of a map, which lies in a column.
func (d *digester) whole(key reflect.Value, in *column, depth int) uint64 {
	var c column
	open, target, outside := d.open, d.target, d.sight
	d.open, d.target, d.sight = map[reflect.Type]*column{}, nil, d.sight.inKey()
	d.holders++
	d.walk(key, &c, 0, depth)
	d.holders--
	d.open, d.target, d.sight, in.loose = open, target, outside, in.loose || c.anyLoose() // the place of all that is under the key depends on it
	return c.total()
}

func (d *digester) visit(v reflect.Value) {
	if d.second && d.visited[v.UnsafePointer()] {
		d.shared, d.metShared = true, true
	} else if !d.second && d.visited != nil {
		d.visited[v.UnsafePointer()] = true
	}
}

// of walks one of the state's own fields.
func (d *digester) of(p part, key uint32) *column {
	c := new(column).child(key, p.name)
	d.budget, d.open = limits.Output, map[reflect.Type]*column{}
	d.field(p, c, 0, 0)
	return c
}

// cutDigests undoes [withDigests]. State that was stored before there were digests has none.
func cutDigests(data []byte) (form, digests []byte) {
	rest, found := bytes.CutSuffix(data, []byte(digestMagic))
	if end := len(rest) - 2; found && end >= 0 {
		if start := end - digestEntry*int(binary.BigEndian.Uint16(rest[end:])); start >= 0 {
			return rest[:start], rest[start:end]
		}
	}
	return data, nil
}

// checkDigests reports a field that has not been read as it was stored.
func checkDigests(state any, in sight, form, digests []byte) error {
	v := reflect.ValueOf(state).Elem()
	d := digester{sight: in}
	parts := partsOf(v, d.sight)
	keys, renamed := keysOf(parts), -1
	if in.program {
		renamed = renamedPart(parts, in, digests)
	}
	var (
		stored    = digests
		index     int       // of the state's own field that is being checked
		chain     []*column // from that to the field of the latest entry, or as far as there are any
		path      []uint32  // the keys of the latest entry, and of those that it lies in
		lacksZero bool      // a struct lacks a field that was zero
		rewritten bool      // the state is known to be written as it was stored
	)
	all := sync.OnceValue(func() *hiddenField { return readTwice(v.Type(), form).fields })
	for ; len(digests) > 0; digests = digests[digestEntry:] {
		depth, key, want := int(digests[0]), binary.BigEndian.Uint32(digests[1:]), binary.BigEndian.Uint32(digests[5:])
		var c *column
		if chain = chain[:min(depth, len(chain))]; depth == 0 {
			if index = slices.Index(keys, key); index >= 0 {
				c = d.of(parts[index], key)
			} else if index = renamed; index >= 0 {
				c = d.of(parts[index], keys[index])
			}
		} else if len(chain) == depth {
			c = chain[depth-1].within[key]
		}
		if c != nil {
			chain = append(chain, c)
		}
		inShared := slices.ContainsFunc(chain, func(c *column) bool { return c.shared })
		if inShared && !in.program && !in.entersShared && !rewritten && (c == nil || c.digest() != want) {
			// The writer had a value of its own there. What is shared here cannot be compared with that, and may only stand in for it.
			if rewritten = writesAgain(state.(Binary), form, false); !rewritten {
				return checkCopiedTables(state.(Binary), in, form, stored)
			}
		}
		// The tag "-" excuses a field's value. Its writer had no such tag, and so did not list what lies within: these entries do that.
		if path = append(path[:min(depth, len(path))], key); c == nil && len(chain) > 0 && chain[len(chain)-1].tagged && key < textKey && all().lacksAt(path) {
			if lacksZero = lacksZero || want == 0; want != 0 && !writesAgain(state.(Binary), form, true) {
				return errNoPlace(v.Type())
			}
		}
		if c != nil && c.digest() == want || slices.ContainsFunc(chain, func(c *column) bool { return c.ignored }) {
			continue
		} else if in.program && (c.keepsNil(want) || c == nil && !lostItsStruct(chain, depth)) {
			continue
		} else if c == nil && want == 0 {
			lacksZero = lacksZero || key != vacancyKey && len(chain) == depth && (depth == 0 || chain[depth-1].within != nil)
			continue
		} else if c != nil && (c.hasLostPointers(want) && isSameGob(state, form) || c.hasGainedPointers(want) && (storesFieldsWithin(digests) || isSameGob(state, form))) {
			continue
		}
		if inShared && in.entersShared && len(in.second) > 0 {
			return errNoPlace(v.Type()) // see binary_copies.go
		}
		vacancy := c != nil && (want == 0 || bytes.HasPrefix(digests[digestEntry:], vacancyEntry(depth)))
		var toStored int64
		if c != nil && c.integer {
			toStored = (&digester{sight: in, numbers: true}).of(parts[index], keys[index]).find(c.id).stepTo(want)
		}
		if derived := derivedIn(chain, v.Type(), in, form, index, vacancy, toStored); derived != nil {
			derived.ignored = true
		} else if (want == wasNil || want == heldNil) && c != nil {
			return &UnknownField{Name: c.name, In: v.Type(), because: fmt.Sprintf(readsNilAsZero, c.name)}
		} else if c != nil {
			return fmt.Errorf("UnmarshalBinary reads the field %q of %v as another value than was stored, as if the binary form had changed", c.name, v.Type())
		} else {
			return errNoPlace(v.Type())
		}
	}
	if lacksZero && mayDropZero(state, form) {
		return errNoPlace(v.Type())
	}
	return nil
}

// lostItsStruct reports whether a field is lacking at some depth because the one that it lay in holds no struct now.
func lostItsStruct(chain []*column, depth int) bool {
	return depth > 0 && len(chain) == depth && chain[depth-1].pointees == 0 && chain[depth-1].within == nil && !chain[depth-1].loose
}

// mayDropZero reports whether a form has bytes that a state would not write again. They may hold a zero, which a later
// release tells from a form that ends before it. A gob holds no zeros, and JSON has been judged already.
func mayDropZero(state any, form []byte) bool {
	if gobValueBytes(form) > 0 || bytes.HasPrefix(form, []byte("{")) && json.Valid(form) {
		return false
	}
	again, err := marshalBinary(state)
	return err != nil || len(again) < len(form)
}

// hasLostPointers reports whether a stored digest is that of the column's structs or arrays, each behind a pointer that is not nil.
// It takes [isSameGob] to rule out that one of them is a zero which would now be left out, and so come back as nil.
func (c *column) hasLostPointers(stored uint32) bool {
	return c.pointers == 0 && digestOfSum(c.sum+c.pointees) == stored
}

// hasGainedPointers reports whether a stored digest is that of the column without its pointers. So is that of pointers
// which were all nil, and have been read as something. It takes [storesFieldsWithin] or [isSameGob] to rule that out.
func (c *column) hasGainedPointers(stored uint32) bool {
	return digestOfSum(c.sum-c.pointers) == stored
}

// storesFieldsWithin reports whether the first of some entries has fields of its own, which a nil has not.
func storesFieldsWithin(entries []byte) bool {
	return len(entries) > digestEntry && entries[digestEntry] > entries[0]
}

// isSameGob reports whether a state is written with as many bytes of values as a gob has. A nil takes none.
func isSameGob(state any, form []byte) bool {
	again, err := marshalBinary(state)
	return err == nil && gobValueBytes(form) > 0 && gobValueBytes(again) == gobValueBytes(form) && len(gobHeader(again)) == len(gobHeader(form))
}

func errNoPlace(t reflect.Type) error {
	return &UnknownField{In: t, because: "has no place for a field that was stored in its binary form"}
}

// derivedIn returns the last of a chain of fields that can be disturbed, if it has no part in the form. UnmarshalBinary
// has then worked it out, perhaps from the clock, and nothing is misread. The chain begins at the state's field of the given index.
// If vacancy is set, the last one may be nil where it takes an interface. If toStored is not 0, it is the last one's [column.stepTo] what was stored.
func derivedIn(chain []*column, t reflect.Type, in sight, form []byte, index int, vacancy bool, toStored int64) *column {
	defer func() { _ = recover() }() // MarshalBinary has stumbled on the field, and so uses it
columns:
	for depth, c := range slices.Backward(chain) {
		// A form may write every number that an enum lacks as it does one that it has. Its neighbours then show that it is stored,
		// or else the number that its writer had.
		steps := []int64{0, 1, -1}
		if depth == len(chain)-1 && toStored != 0 && !slices.Contains(steps, toStored) {
			steps = append(steps, toStored)
		}
		for _, step := range steps {
			state, twin := reflect.New(t), reflect.New(t)
			if unmarshalBinary(bytes.Clone(form), state.Interface()) != nil || unmarshalBinary(bytes.Clone(form), twin.Interface()) != nil {
				return nil
			}
			d := digester{sight: in, visited: map[unsafe.Pointer]bool{}} // what the two share is global, and must not be changed
			parts := partsOf(state.Elem(), d.sight)
			key := keysOf(parts)[index]
			if d.of(partsOf(twin.Elem(), d.sight)[index], key); d.budget == 0 && depth > 0 {
				continue columns // not all that they share has been seen
			}
			d.second, d.target, d.missed, d.step, d.vacancy = true, c, false, step, vacancy && depth == len(chain)-1
			if d.of(parts[index], key); d.missed || d.disturbed+d.vacant == 0 {
				continue columns
			} else if !writtenAlike(state, twin, in, form, index, c, d.disturbed > 0) {
				return nil
			} else if !c.integer {
				break
			}
		}
		return c
	}
	return nil
}

// writtenAlike reports whether a state that has been disturbed in a field is written as its twin is, which is as they were stored, or with more at the end.
func writtenAlike(state, twin reflect.Value, in sight, form []byte, index int, c *column, disturbed bool) bool {
	again, err := marshalBinary(state.Interface())
	if err != nil {
		return false
	}
	first, err := marshalBinary(twin.Interface())
	if stored := gobValueBytes(form); stored > 0 && gobValueBytes(first) >= stored {
		form = first // the rest of a gob differs from one process to the next
	}
	if err == nil && bytes.Equal(again, first) && bytes.HasPrefix(again, form) {
		return true
	}
	// A form that ranges over a map has the same bytes in any order. So might one that has
	// kept the disturbance, but then that would be read back.
	if err != nil || census(again) != census(form) || census(first) != census(form) {
		return false
	} else if !disturbed {
		return true
	}
	back := reflect.New(state.Type().Elem())
	if unmarshalBinary(again, back.Interface()) != nil {
		return false
	}
	d := digester{sight: in}
	key := keysOf(partsOf(back.Elem(), d.sight))[index]
	sum := func(of reflect.Value) uint64 { return d.of(partsOf(of.Elem(), d.sight)[index], key).totalOf(c.id) }
	return sum(back) != sum(state)
}

func census(data []byte) (counts [256]int) {
	for _, b := range data {
		counts[b]++
	}
	return counts
}

// isInteger reports whether a type is one, or a pointer to one, or an array of either.
func isInteger(t reflect.Type) bool {
	for t.Kind() == reflect.Array {
		t = t.Elem()
	}
	if t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	return reflect.Int <= t.Kind() && t.Kind() <= reflect.Uintptr
}

// addStep adds to what [isInteger], and reports whether it could. It changes nothing that the value points to.
func addStep(v reflect.Value, step int64) (added bool) {
	switch {
	case v.CanInt():
		v.SetInt(v.Int() + step)
	case v.CanUint():
		v.SetUint(v.Uint() + uint64(step))
	case !isInteger(v.Type()) || v.Kind() == reflect.Pointer && v.IsNil():
		return false
	case v.Kind() == reflect.Pointer:
		inner := reflect.New(v.Type().Elem())
		inner.Elem().Set(v.Elem())
		v.Set(inner)
		return addStep(inner.Elem(), step)
	default:
		for i := range v.Len() {
			added = addStep(v.Index(i), step) || added
		}
		return added
	}
	return true
}

const maxDisturbDepth = 8

// disturb gives a value another, and reports whether it could. It changes nothing that the value
// points to, which may be global. It puts no zeros in place of nothing, since a form may write those alike.
func disturb(v reflect.Value, depth int) bool {
	switch kind := v.Kind(); {
	case depth == 0:
		return false
	case v.CanInt():
		v.SetInt(^v.Int())
	case v.CanUint():
		v.SetUint(^v.Uint())
	case v.CanFloat():
		if was := v.Float(); was == -0.5 || math.IsNaN(was) { // which the other way would leave as they are
			v.SetFloat(1)
		} else {
			v.SetFloat(-was - 1)
		}
	case kind == reflect.Bool:
		v.SetBool(!v.Bool())
	case kind == reflect.String:
		v.SetString("x" + v.String())
	case isTime(v):
		v.Set(reflect.ValueOf(v.Convert(timeType).Interface().(time.Time).AddDate(1, 1, 1)).Convert(v.Type()))
	case kind == reflect.Struct:
		for i := range v.NumField() {
			if mayHoldData(v.Type().Field(i)) && !disturb(exposed(v.Field(i)), depth-1) {
				return false
			}
		}
	case kind == reflect.Array:
		for i := range v.Len() {
			if !disturb(v.Index(i), depth-1) {
				return false
			}
		}
	case nullable(v.Type()) && !v.IsNil() && (kind == reflect.Pointer || kind == reflect.Interface || v.Len() > 0):
		v.SetZero()
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		return disturb(v.Elem(), depth-1)
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		return disturb(v.Index(0), depth-1)
	case kind == reflect.Map:
		key, element := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		if !disturb(key, depth-1) || !disturb(element, depth-1) {
			return false
		}
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, element)
	default:
		return false
	}
	return true
}

// guarded reports whether a pointer leads to a struct with a lock. Other goroutines may use
// that, and to range over a map that one of them writes would end the process.
func guarded(pointer reflect.Type) bool {
	if pointer.Kind() == reflect.Pointer && pointer.Elem().Kind() == reflect.Struct {
		for i := range pointer.Elem().NumField() {
			if pointee(pointer.Elem().Field(i).Type).PkgPath() == "sync" {
				return true
			}
		}
	}
	return false
}
