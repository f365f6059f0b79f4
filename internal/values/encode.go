package values

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"slices"
	"time"
	"unicode/utf8"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// The bytes of each kind are part of the disk format. Every value takes at least one, so no count can exceed the bytes that
// follow it. Zero bytes only are a kind's zero, so a struct has a bit for each field and leaves those out.
//
// The writer refuses whatever would not come back, and whatever readers could not be given as JSON.

// failure carries an error up through the recursion, which is simpler and faster than to return one from each step.
type failure struct{ error }

func catch(err *error) {
	if r := recover(); r != nil {
		f, ours := r.(failure)
		if !ours {
			panic(r)
		}
		*err = f.error
	}
}

// encoder writes one value.
type encoder struct {
	b []byte
	// owner and field say which field is being written, for errors.
	owner *node
	field int
	// steps counts the pointers that are open, which are no levels of JSON.
	steps int
	// whole says that the value must have nothing in a field that is not stored, and no word whose text varies.
	whole bool
	// repeat is set for the loose digest of a redelivery.
	repeat *steadiness
	// lean says that a message is over its limit, so that the omitted zero of an array or a slice gets no text. Its JSON has none either.
	lean  bool
	reuse *Reuse
	// rejected is set at a zero that its methods reject, and that is not omitted.
	rejected bool
	// rounded is set at a redelivery's float that is too large to tell one integer from the next.
	rounded bool
}

func (e *encoder) fail(format string, args ...any) {
	label := "it"
	if e.owner != nil {
		label = shortName(e.owner.typ) + "." + e.owner.fields[e.field].name
	}
	panic(failure{fmt.Errorf("%s %w", label, fmt.Errorf(format, args...))})
}

func (e *encoder) failTooDeep() {
	e.fail("has a cycle, or nests more than %d levels deep: keep the parts in a slice, a map or a collection, and link them by index or key", api.MaxBodyDepth)
}

// checkSize ends the walk of a value whose parts are shared. Those are written once for each path to them, so a small value can be of any size.
func (e *encoder) checkSize() {
	if len(e.b) > 2*limits.Output {
		e.fail("has more than %d bytes, which no turn can write: move what grows into an actor.Collection", limits.Output)
	}
}

func (e *encoder) uvarint(v uint64) { e.b = binary.AppendUvarint(e.b, v) }
func (e *encoder) varint(v int64)   { e.b = binary.AppendVarint(e.b, v) }

// optional writes bytes that may be nil.
func (e *encoder) optional(data []byte) {
	if data == nil {
		e.b = append(e.b, 0)
		return
	}
	e.uvarint(uint64(len(data)) + 1)
	e.b = append(e.b, data...)
}

type sliceHeader struct {
	data     unsafe.Pointer
	len, cap int
}

func (n *node) at(p unsafe.Pointer) reflect.Value { return reflect.NewAt(n.typ, p).Elem() }

func (n *node) loadInt(p unsafe.Pointer) int64 {
	switch n.size {
	case 8:
		return *(*int64)(p)
	case 4:
		return int64(*(*int32)(p))
	case 2:
		return int64(*(*int16)(p))
	}
	return int64(*(*int8)(p))
}

// target returns where a pointer points.
func (n *node) target(p unsafe.Pointer) unsafe.Pointer {
	if n.embedded != nil {
		return n.embedded.follow(p, false)
	}
	return *(*unsafe.Pointer)(p)
}

// value writes what lies at p, within depth levels of JSON.
func (e *encoder) value(n *node, p unsafe.Pointer, depth int) {
	switch n.kind {
	case kindBool:
		e.b = append(e.b, *(*byte)(p))
	case kindInt:
		e.varint(n.loadInt(p))
	case kindUint:
		if n.size == 1 {
			e.b = append(e.b, *(*byte)(p))
		} else {
			e.uvarint(uint64(n.loadInt(p)) & (math.MaxUint64 >> (64 - 8*n.size)))
		}
	case kindFloat:
		if n.size == 4 {
			e.float(float64(*(*float32)(p)), 4)
		} else {
			e.float(*(*float64)(p), 8)
		}
	case kindText:
		e.checkText(*(*string)(p))
		e.b = appendText(e.b, *(*string)(p))
	case kindDigits:
		if _, err := json.Marshal(*(*json.Number)(p)); err != nil {
			e.fail("has a json.Number that is no number")
		}
		e.b = appendText(e.b, *(*string)(p))
	case kindRaw:
		if raw := *(*[]byte)(p); raw != nil {
			e.checkJSON(raw, depth)
		}
		e.optional(*(*[]byte)(p))
	case kindTime:
		e.time(*(*time.Time)(p))
	case kindBigFloat:
		e.bigFloat((*big.Float)(p))
	case kindAny:
		e.any(*(*any)(p), depth)
	case kindWord, kindSealed:
		e.leaf(n, p, depth)
	case kindDropped:
		e.b = append(e.b, 0)
	case kindPointer:
		to := n.target(p)
		if to == nil {
			e.b = append(e.b, 0)
			return
		} else if e.steps++; e.steps > 4*api.MaxBodyDepth {
			e.failTooDeep()
		}
		e.b = append(e.b, 1)
		e.value(n.elem, to, depth)
		e.steps--
	default:
		e.container(n, p, depth+1)
	}
}

func (e *encoder) container(n *node, p unsafe.Pointer, depth int) {
	switch {
	case n.kind == kindList && (*sliceHeader)(p).data == nil, n.kind == kindMap && *(*unsafe.Pointer)(p) == nil, n.kind == kindArray && n.size == 0:
		e.b = append(e.b, 0)
		return
	case n.kinds != nil:
		e.union(n, n.at(p).Elem(), depth-1)
		return
	case depth > api.MaxBodyDepth && !(n.kind == kindList && n.elem.isByte()):
		e.failTooDeep()
	}
	e.checkSize()
	switch n.kind {
	case kindList:
		h := (*sliceHeader)(p)
		e.uvarint(uint64(h.len) + 1)
		done, stored := 0, []byte(nil)
		if e.reuse != nil && depth <= 2 { // any deeper, and the same elements might now nest too far
			done, stored = e.reuse.prefix(n, h)
		}
		if e.b = append(e.b, stored...); done < h.len {
			e.elements(n.elem, unsafe.Add(h.data, uintptr(done)*n.elem.stride), h.len-done, depth)
		}
	case kindArray:
		e.elements(n.elem, p, n.size, depth)
	case kindMap:
		e.entries(n, n.at(p), depth)
	default:
		e.fields(n, p, depth)
	}
}

func bitmapSize(n *node) int { return max((len(n.fields)+7)/8, 1) }

func (e *encoder) fields(n *node, p unsafe.Pointer, depth int) {
	b, bitmap := e.b, len(e.b)
	for range bitmapSize(n) {
		b = append(b, 0)
	}
	// Most fields are integers and ASCII texts, which cannot fail. They are written here, with the buffer in registers.
	for i := range n.fields {
		f := &n.fields[i]
		switch at := unsafe.Add(p, f.offset); {
		case f.kind == kindInt && f.size == 8:
			if *(*int64)(at) == 0 {
				continue
			}
			b = binary.AppendVarint(b, *(*int64)(at))
		case f.kind == kindText && isASCII(*(*string)(at)):
			if *(*string)(at) == "" {
				continue
			}
			b = appendText(b, *(*string)(at))
		default:
			e.b = b
			present := e.otherField(n, i, at, depth)
			if b = e.b; !present {
				continue
			}
		}
		b[bitmap+i>>3] |= 1 << (i & 7)
	}
	e.b = b
	for i := 0; e.whole && i < len(n.unstored); i++ {
		if at := n.unstored[i].follow(p, false); at != nil && !reflect.NewAt(n.unstored[i].typ, at).Elem().IsZero() {
			e.fail("has a value in a field that is not stored")
		}
	}
	for i := range n.hollow {
		h := &n.hollow[i]
		if h.follow(p, false) != nil && !slices.ContainsFunc(n.fields[h.from:h.to], func(f field) bool { return f.embedded != nil && f.target(p) != nil }) {
			e.fail("has an embedded pointer that would be saved just as nil is: drop the pointer, or leave it nil")
		}
	}
}

// A pointer is 0 if it is nil, and otherwise 1 or toOmitted. That says that it embeds a struct, whose field is an omitted zero.
// The schema does not tell such a field from a pointer of its own, whose zero has been given.
const toOmitted = 2

// otherField writes a struct's field, unless it is zero.
func (e *encoder) otherField(n *node, i int, p unsafe.Pointer, depth int) (present bool) {
	f, start, owner, outer := &n.fields[i], len(e.b), e.owner, e.field
	e.owner, e.field = n, i
	if f.omitsEmpty && f.kind >= kindRaw && e.omitEmpty(f.node, p) {
		e.b = append(e.b, 0)
	} else {
		e.value(f.node, p, depth)
	}
	e.owner, e.field = owner, outer
	if f.embedded != nil && f.omits && f.elem.kind != kindPointer && e.b[start] != 0 && (&decoder{b: e.b[start+1:]}).skip(f.elem) {
		e.b[start] = toOmitted
	}
	if isZeros(e.b[start:]) {
		e.b = e.b[:start]
	}
	return len(e.b) > start
}

// isASCII takes eight bytes at a time, and the last eight whether or not they overlap those.
func isASCII(s string) bool {
	var all uint64
	if b := unsafe.Slice(unsafe.StringData(s), len(s)); len(b) < 8 {
		for _, c := range b {
			all |= uint64(c)
		}
	} else {
		for all = binary.LittleEndian.Uint64(b[len(b)-8:]); len(b) > 8; b = b[8:] {
			all |= binary.LittleEndian.Uint64(b)
		}
	}
	return all&0x8080808080808080 == 0
}

// omitEmpty reports whether a field under omitempty is to be written as nil. An empty list has always come back so, and
// a call's key depends on that, since requests are made from such values.
func (e *encoder) omitEmpty(n *node, p unsafe.Pointer) bool {
	switch {
	case n.embedded != nil:
		if to := n.target(p); to != nil && e.omitEmpty(n.elem, to) {
			e.b = append(e.b, 1)
			return true
		}
	case n.kind == kindList || n.kind == kindRaw:
		return (*sliceHeader)(p).len == 0
	case n.kind == kindMap:
		return n.at(p).Len() == 0
	}
	return false
}

func isZeros(b []byte) bool {
	for _, c := range b {
		if c != 0 {
			return false
		}
	}
	return true
}

func (e *encoder) union(n *node, held reflect.Value, depth int) {
	bitmap := len(e.b)
	e.b = append(e.b, make([]byte, bitmapSize(n))...)
	if !held.IsValid() {
		return
	}
	i := slices.Index(n.kinds, held.Type())
	if i < 0 {
		e.fail("holds a %v, which its actor.Kinds does not list", held.Type())
	} else if held.Kind() != reflect.Pointer {
		held = withAddress(held).Addr()
	} else if held.IsNil() {
		e.fail("holds a nil %v, which would come back as no value at all", held.Type())
	}
	e.b[bitmap+i/8] |= 1 << (i % 8)
	pointer := held.UnsafePointer()
	e.value(n.fields[i].node, unsafe.Pointer(&pointer), depth)
}

func (e *encoder) elements(elem *node, p unsafe.Pointer, count, depth int) {
	if elem.isByte() {
		e.b = append(e.b, unsafe.Slice((*byte)(p), count)...)
		return
	}
	for i := range uintptr(count) {
		e.value(elem, unsafe.Add(p, i*elem.stride), depth)
		e.checkSize()
	}
}

// entries sorts them, so that an unchanged state has unchanged bytes.
func (e *encoder) entries(n *node, m reflect.Value, depth int) {
	e.uvarint(uint64(m.Len()) + 1)
	start, spans := len(e.b), make([][2]int, 0, m.Len())
	key, elem := reflect.New(n.key.typ), reflect.New(n.elem.typ)
	for it := m.MapRange(); it.Next(); {
		key.Elem().SetIterKey(it)
		elem.Elem().SetIterValue(it)
		from := len(e.b)
		if e.key(n.key, key.UnsafePointer(), depth); n.readKey != nil {
			back := reflect.New(n.key.typ)
			if n.readKey(&decoder{b: e.b[from:]}, back.UnsafePointer()); !back.Elem().Equal(key.Elem()) {
				e.fail("has a key that would come back as one that is not == to it: use strings or integers, or convert a time to UTC")
			}
		}
		e.value(n.elem, elem.UnsafePointer(), depth)
		e.checkSize()
		spans = append(spans, [2]int{from, len(e.b)})
	}
	slices.SortFunc(spans, func(x, y [2]int) int { return bytes.Compare(e.b[x[0]:x[1]], e.b[y[0]:y[1]]) })
	end := len(e.b)
	for _, span := range spans {
		e.b = append(e.b, e.b[span[0]:span[1]]...)
	}
	e.b = append(e.b[:start], e.b[end:]...)
}

// A float is an integer, times 4, plus the index of the scale that it is to be divided by. So a weight or a price takes no more
// room than it does in JSON. Any other is wholeFloat, and then its 8 bytes.
var scales = [...]float64{1, 100, 1e6}

const wholeFloat = len(scales)

func (e *encoder) float(f float64, size int) {
	if f-f != 0 {
		e.fail("has NaN or an infinity, which readers could not be given as JSON")
	} else if e.repeat != nil && (math.Abs(f) >= 1<<53 || size == 4 && math.Abs(f) >= 1<<24) {
		e.rounded = true
	}
	for i, scale := range scales {
		if scaled := math.Round(f * scale); math.Abs(scaled) < 1<<50 && math.Float64bits(unscale(int64(scaled), i, size)) == math.Float64bits(f) {
			e.varint(int64(scaled)<<2 | int64(i))
			return
		}
	}
	e.varint(int64(wholeFloat))
	e.b = binary.LittleEndian.AppendUint64(e.b, math.Float64bits(f))
}

func unscale(scaled int64, scale, size int) float64 {
	f := float64(scaled) / scales[scale]
	if size == 4 {
		return float64(float32(f))
	}
	return f
}

func (e *encoder) checkText(s string) {
	if !utf8.ValidString(s) {
		e.fail("has a string that is not UTF-8, which JSON would change: use []byte for bytes, and cut text between characters")
	}
}

func (e *encoder) checkJSON(data []byte, depth int) {
	if !json.Valid(data) || !utf8.Valid(data) {
		e.fail("has a json.RawMessage that is not JSON, or has invalid UTF-8")
	}
	e.checkDepth(data, depth)
}

func (e *encoder) checkDepth(valid []byte, depth int) {
	if bytes.Count(valid, []byte("{"))+bytes.Count(valid, []byte("["))+depth > api.MaxBodyDepth &&
		api.TooDeep(append(bytes.Repeat([]byte("["), depth), valid...)) {
		e.failTooDeep()
	}
}

var zeroTime = time.Time{}.Unix()

func (e *encoder) time(t time.Time) {
	_, offset := t.Zone()
	if offset%60 != 0 { // as many were before 1972. JSON rounds the offset and keeps the clock reading, which makes it another instant.
		e.fail("is in a time zone whose offset is not whole minutes, which JSON would change: convert it to UTC")
	} else if year := t.Year(); year < 0 || year > 9999 || max(offset, -offset) >= 24*3600 {
		e.fail("has a time whose year or zone is outside of the range of JSON")
	}
	e.varint(t.Unix() - zeroTime)
	e.uvarint(uint64(t.Nanosecond()))
	e.varint(int64(offset / 60))
}

// bigFloat keeps the precision and the rounding mode, which decide later sums, and which its text lacks.
func (e *encoder) bigFloat(f *big.Float) {
	var data []byte
	if f.Prec() != 0 || f.Mode() != big.ToNearestEven || f.Signbit() || f.IsInf() {
		data, _ = new(big.Float).Copy(f).SetMode(f.Mode()).GobEncode() // SetMode forgets the last sum's accuracy
	}
	e.optional(data)
}

func (e *encoder) any(v any, depth int) {
	var data []byte
	if v != nil {
		budget := limits.Output
		e.checkPlain(v, depth, &budget)
		var err error
		if data, err = json.Marshal(v); err != nil {
			e.fail("cannot be saved: %v", err)
		}
	}
	e.optional(data)
}

// checkPlain refuses all but what encoding/json makes of an any.
func (e *encoder) checkPlain(v any, depth int, budget *int) {
	if *budget--; *budget < 0 {
		e.fail("has more than %d parts, which no turn can write: move what grows into an actor.Collection", limits.Output)
	}
	switch v := v.(type) {
	case nil, bool, float64:
		return
	case string:
		e.checkText(v)
		return
	case []any:
		if depth >= api.MaxBodyDepth {
			e.failTooDeep()
		}
		for _, elem := range v {
			e.checkPlain(elem, depth+1, budget)
		}
		if v != nil {
			return
		}
	case map[string]any:
		if depth >= api.MaxBodyDepth {
			e.failTooDeep()
		}
		for key, elem := range v {
			e.checkText(key)
			e.checkPlain(elem, depth+1, budget)
		}
		if v != nil {
			return
		}
	}
	e.fail("holds a %T in an interface, and would come back as another type: give it a concrete type, list its actor.Kinds, or use json.RawMessage", v)
}
