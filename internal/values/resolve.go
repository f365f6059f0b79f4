package values

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"
)

// Misfit is a difference between a writer's schema and a reader's. As an error, it says why a value waits for another release.
type Misfit struct {
	Path string // as in ".lines[].cents", and empty for the whole value
	Why  string // what has changed, and what to do about it
	// Refused says that a new release is refused for it. Otherwise it is a warning: only some values will not fit.
	Refused bool
	// Unknown says that the reader has no such field, and Marked that its writer allows it to be carried: see carry.go.
	Unknown, Marked bool
}

func (m Misfit) Error() string {
	if m.Path == "" {
		return "it " + m.Why
	}
	return fmt.Sprintf("%q %s", strings.TrimPrefix(m.Path, "."), m.Why)
}

func (m Misfit) raise() { panic(failure{m}) }

// op reads one value into zeroed memory. Only a reader that has a [layout] may run one.
type op func(d *decoder, p unsafe.Pointer)

// resolution is how one form reads another.
type resolution struct {
	read    op
	misfits []Misfit
	gained  int      // how many fields the reader has and the writer had not
	drops   []string // the paths of what the writer stored, and the reader discards
	// retypesWord says that both have Go types, and that a word has another. No schema shows that.
	retypesWord bool
	// unsetEnums has the paths of those within the gained fields, if the reader has Go types.
	unsetEnums []string
}

// refuse makes every value wait. A misfit of some field comes first, since it says more.
func (r *resolution) refuse(why string) {
	m, read := Misfit{Why: why, Refused: true}, r.read
	if r.distance()[0] == 0 {
		r.misfits = append(r.misfits, m)
	}
	r.read = func(d *decoder, p unsafe.Pointer) {
		read(d, p)
		m.raise()
	}
}

// resolver makes a resolution.
type resolver struct {
	resolution
	done map[[2]*node]*op
}

func resolve(w, r *node, path string) resolution {
	x := resolver{done: map[[2]*node]*op{}}
	x.read = x.resolve(w, r, path)
	return x.resolution
}

func (x *resolver) note(refused bool, path, format string, args ...any) Misfit {
	m := Misfit{Path: path, Why: fmt.Sprintf(format, args...), Refused: refused}
	x.misfits = append(x.misfits, m)
	return m
}

// never is for a change after which no value can be read.
func (x *resolver) never(path, format string, args ...any) op {
	m := x.note(true, path, format, args...)
	return func(*decoder, unsafe.Pointer) { m.raise() }
}

func (x *resolver) resolve(w, r *node, path string) op {
	if w.kind < kindPointer && r.kind < kindPointer {
		return x.rule(w, r, path)
	}
	read := x.done[[2]*node{w, r}]
	if read == nil {
		read = new(op)
		x.done[[2]*node{w, r}] = read
		*read = x.rule(w, r, path)
	}
	if *read != nil {
		return *read
	}
	return func(d *decoder, p unsafe.Pointer) { // it lies within itself
		d.enter()
		(*read)(d, p)
		d.leave()
	}
}

const otherFields = "has other Go fields than when it was stored in the form %q: give the new form a new name, and list the old one in actor.ByMethods or convert"

// rule is the table: what a reader r does with what a writer w has stored.
func (x *resolver) rule(w, r *node, path string) op {
	switch {
	case w.kind == kindDropped || r.kind == kindDropped:
		if w.kind != kindDropped {
			x.drops = append(x.drops, path)
		}
		return func(d *decoder, _ unsafe.Pointer) { d.skip(w) }
	case w.kind == kindPointer && r.kind == kindPointer:
		elem := x.resolve(w.elem, r.elem, path)
		return func(d *decoder, p unsafe.Pointer) {
			switch to := d.uvarint(); {
			case to == toOmitted && r.embedded == nil:
				d.skip(w.elem)
			case to == toOmitted && r.elem.kind == kindPointer:
				d.skip(w.elem)
				r.allocate(p)
			case to != 0:
				elem(d, r.allocate(p))
			}
		}
	case r.kind == kindPointer:
		elem := x.resolve(w, r.elem, path)
		return func(d *decoder, p unsafe.Pointer) { elem(d, r.allocate(p)) }
	case w.kind == kindPointer:
		elem, lost := x.resolve(w.elem, r, path), x.note(true, path, "was a pointer, and may be nil: keep the pointer, or convert")
		return func(d *decoder, p unsafe.Pointer) {
			if d.uvarint() == 0 {
				lost.raise()
			}
			elem(d, p)
		}
	case w.isNumber() && r.isNumber():
		return x.number(w, r, path)
	case w.kind != r.kind && w.isString() && r.isString():
		return x.otherMethods(w, r, path)
	case w.kind != r.kind || w.size != r.size && w.kind != kindWord:
		return x.never(path, "was stored as %v, and is now %v: convert", w, r)
	case w.kind == kindSealed && w.form == r.form && w.outline != r.outline:
		return x.never(path, otherFields, w.form)
	case w.kind == kindSealed && w.form != r.form && !slices.Contains(r.reads, w.form):
		return x.never(path, "was stored in the form %q, and now has the form %q: list the old one in actor.ByMethods, or convert", w.form, r.form)
	case w.kind == kindList || w.kind == kindArray:
		return x.elements(w, r, path)
	case w.kind == kindMap:
		return x.entries(w, r, path)
	case w.kind == kindStruct && r.kinds != nil:
		return r.readUnion(x.fields(w, r, path), path)
	case w.kind == kindStruct:
		return x.fields(w, r, path)
	}
	x.retypesWord = x.retypesWord || w.kind == kindWord && w.typ != r.typ
	return r.readSame(path)
}

// readSame reads a value of the node's own kind, which has no others within it.
func (n *node) readSame(path string) op {
	switch n.kind {
	case kindBool:
		return func(d *decoder, p unsafe.Pointer) { *(*bool)(p) = d.uvarint() != 0 }
	case kindText, kindDigits:
		return func(d *decoder, p unsafe.Pointer) { *(*string)(p) = d.text() }
	case kindRaw:
		return func(d *decoder, p unsafe.Pointer) { *(*[]byte)(p) = slices.Clip(bytes.Clone(d.optional())) }
	case kindTime:
		return func(d *decoder, p unsafe.Pointer) { *(*time.Time)(p) = d.time() }
	case kindBigFloat:
		return func(d *decoder, p unsafe.Pointer) { d.check((*big.Float)(p).GobDecode(d.optional()) == nil) }
	case kindAny:
		return func(d *decoder, p unsafe.Pointer) {
			data := d.optional()
			d.check(data == nil || json.Unmarshal(data, (*any)(p)) == nil)
		}
	}
	return func(d *decoder, p unsafe.Pointer) {
		if data, flags := d.leaf(); data != nil {
			d.readLeaf(n, data, flags, p, path)
		} else if !d.inert && n.isEnum() && !n.zeroMeansUnset() && n.namesZero() {
			Misfit{Path: path, Why: "was saved as a zero that had no name, and its enum now has one for 0: leave 0 without a name, or convert; " +
				"or if that name means unset, call actor.UnsetName[" + shortName(n.typ) + "] with it in an init function"}.raise()
		}
	}
}

// allocate gives a pointer something to point to.
func (n *node) allocate(p unsafe.Pointer) unsafe.Pointer {
	if n.embedded != nil {
		return n.embedded.follow(p, true)
	}
	*(*unsafe.Pointer)(p) = reflect.New(n.elem.typ).UnsafePointer()
	return *(*unsafe.Pointer)(p)
}

// otherMethods is for a string that has gained or lost its marshalers.
func (x *resolver) otherMethods(w, r *node, path string) op {
	if w.kind == kindWord {
		return func(d *decoder, p unsafe.Pointer) {
			if data, _ := d.leaf(); data != nil {
				d.readLeaf(r, data, echoes, p, path)
			}
		}
	}
	return func(d *decoder, p unsafe.Pointer) {
		if text := d.text(); text != "" {
			data, _ := json.Marshal(text)
			d.readLeaf(r, data, echoes, p, path)
		}
	}
}

// step reads one of the writer's fields.
type step struct {
	read   op
	offset uintptr
	// always says that it must run even if the field was left out, since that may not give the reader's zero, or an enum may have named it.
	always bool
	// same is set if both sides have a text, or an int64. Those are too common to pay for a call of read.
	same kind
}

func (x *resolver) fields(w, r *node, path string) op {
	gained := ""
	for _, f := range r.fields {
		if f.kind != kindDropped && w.find(f.name) < 0 {
			gained, x.gained = f.name, x.gained+1
		}
		if i := w.find(f.name); i < 0 || w.fields[i].kind == kindDropped {
			x.noteUnset(path+"."+f.name, f.node)
		}
	}
	steps, outermost := make([]step, len(w.fields)), path == ""
	for i, f := range w.fields {
		path := path + "." + f.name
		switch j := r.find(f.name); {
		case j >= 0:
			steps[i] = x.field(f, r.fields[j], path)
		case f.kind == kindDropped:
			steps[i].read = x.rule(f.node, f.node, path)
		case gained != "":
			steps[i] = step{read: x.never(path, "is gone, and %q is new: convert if it was renamed, or else keep it as actor.Dropped", gained), always: true}
		default:
			steps[i].read = x.unknown(f, path, outermost && w.marks(f.name) && !w.liesWithinItself())
		}
	}
	return func(d *decoder, p unsafe.Pointer) {
		present, absent := d.bitmap(w), d.absent
		for i := range steps {
			s := &steps[i]
			switch at := unsafe.Add(p, s.offset); {
			case !present.has(i):
				if s.always {
					d.absent = true
					s.read(d, at)
					d.absent = absent
				}
			case s.same == kindInt:
				*(*int64)(at) = d.varint()
			case s.same == kindText:
				*(*string)(at) = d.text()
			default:
				s.read(d, at)
			}
		}
	}
}

// field adds the rules that concern omitempty and omitzero, under which a zero means "not given", as a nil does.
func (x *resolver) field(w, r field, path string) step {
	read := x.resolve(w.node, r.node, path)
	s := step{read: read, offset: r.offset, always: w.node != r.node || w.has(kindWord)}
	switch {
	case w.kind == r.kind && (w.kind == kindText || w.kind == kindInt && w.size == 8 && r.size == 8):
		s.same = w.kind
	case w.omits && w.kind != kindPointer && r.kind == kindPointer:
		s.read = func(d *decoder, p unsafe.Pointer) {
			if d.isBlank(w.node) {
				d.skip(w.node)
			} else {
				read(d, p)
			}
		}
	case r.omits && w.kind == kindPointer && r.kind != kindDropped &&
		(r.kind != kindPointer || r.embedded != nil && w.elem.kind == kindPointer && r.elem.kind != kindPointer):
		leaves := w.hasLeaves() || r.hasLeaves()
		s.read = func(d *decoder, p unsafe.Pointer) {
			// It is the reader's value that counts, since that may have lost a pointer within, or dropped a field.
			if read(d, p); !(d.inert && leaves) && r.isOmitted(p) {
				Misfit{Path: path, Why: "points to a zero, which this release would take for none: keep the pointer, or convert"}.raise()
			}
		}
	case w.omits && w.kind == kindSealed && r.kind == kindSealed:
		s.read = func(d *decoder, p unsafe.Pointer) {
			unset := d.isBlank(w.node)
			if read(d, p); unset && !d.inert && r.equalsZero(p) {
				r.at(p).SetZero()
			}
		}
	}
	return s
}

// isOmitted reports whether a field that omits has such a value. One behind an embedded nil has none.
func (f field) isOmitted(p unsafe.Pointer) bool {
	n, e := f.node, encoder{}
	if n.embedded != nil {
		n, p = n.elem, n.target(p)
	}
	if p == nil || f.omitsEmpty && e.omitEmpty(n, p) {
		return p != nil
	}
	e.value(n, p, 0)
	return (&decoder{b: e.b}).skip(n)
}

// readUnion takes the reader of the pointers that an interface is stored as.
func (n *node) readUnion(read op, path string) op {
	return func(d *decoder, p unsafe.Pointer) {
		pointers := make([]unsafe.Pointer, len(n.kinds))
		read(d, unsafe.Pointer(&pointers[0]))
		for i, pointer := range pointers {
			if pointer == nil {
				continue
			} else if !n.at(p).IsNil() { // it was stored as a struct
				Misfit{Path: path, Why: "holds several kinds at once, which an interface cannot: convert"}.raise()
			}
			held := reflect.NewAt(n.fields[i].elem.typ, pointer)
			if n.kinds[i].Kind() != reflect.Pointer {
				held = held.Elem()
			}
			n.at(p).Set(held.Convert(n.kinds[i]))
		}
	}
}

func (x *resolver) elements(w, r *node, path string) op {
	elem := x.resolve(w.elem, r.elem, path+"[]")
	reusable := w == r && r.kind == kindList && r.typ != nil && r.elem.isFlat()
	return func(d *decoder, p unsafe.Pointer) {
		count := w.size
		if w.kind == kindList {
			if count = d.count(); count < 0 {
				return
			} else if list := r.at(p); count == 0 {
				list.Set(reflect.MakeSlice(r.typ, 0, 0))
			} else {
				list.Grow(count)
				list.SetLen(count)
			}
			p = (*sliceHeader)(p).data
		} else if count == 0 {
			d.uvarint()
		}
		if w.elem.isByte() && r.elem.isByte() {
			copy(unsafe.Slice((*byte)(p), count), d.take(uint64(count)))
			return
		}
		from := d.at
		for i := range uintptr(count) {
			elem(d, unsafe.Add(p, i*r.elem.stride))
		}
		if reusable && d.notes && count >= minReused {
			d.noteList(r, p, count, from)
		}
	}
}

func (x *resolver) entries(w, r *node, path string) op {
	readKey, readElem := x.resolve(w.key, r.key, path+"{key}"), x.resolve(w.elem, r.elem, path+"{}")
	leaves := w.key.hasLeaves() || r.key.hasLeaves()
	return func(d *decoder, p unsafe.Pointer) {
		count := d.count()
		if count < 0 {
			return
		}
		m, key, elem := reflect.MakeMapWithSize(r.typ, count), reflect.New(r.key.typ), reflect.New(r.elem.typ)
		for range count {
			key.Elem().SetZero()
			elem.Elem().SetZero()
			readKey(d, key.UnsafePointer())
			readElem(d, elem.UnsafePointer())
			d.check(r.readKey == nil || key.Elem().Comparable())
			m.SetMapIndex(key.Elem(), elem.Elem())
		}
		if m.Len() != count && !(d.inert && leaves) {
			Misfit{Path: path, Why: "has keys that this release takes for one"}.raise()
		}
		r.at(p).Set(m)
	}
}

func (x *resolver) number(w, r *node, path string) op {
	same := w.kind == r.kind && w.size == r.size
	widens := r.size > w.size && (w.kind == r.kind || w.kind != kindFloat && r.kind != kindUint)
	unfit := Misfit{Path: path, Why: fmt.Sprintf("was stored as %v, and may not fit %v", w, r)}
	if !same && !widens {
		x.misfits = append(x.misfits, unfit)
	}
	switch {
	case same && w.kind == kindInt && w.size == 8:
		return func(d *decoder, p unsafe.Pointer) { *(*int64)(p) = d.varint() }
	case same && w.kind == kindFloat && w.size == 8:
		return func(d *decoder, p unsafe.Pointer) { *(*float64)(p) = d.float(w) }
	case same && w.kind == kindFloat:
		return func(d *decoder, p unsafe.Pointer) { *(*float32)(p) = float32(d.float(w)) }
	case w.kind == kindFloat && r.kind == kindFloat:
		return func(d *decoder, p unsafe.Pointer) {
			if f := d.float(w); f == 0 { // whose digits have no sign
				r.at(p).SetFloat(f)
			} else if !r.storeDigits(p, digitsOf(f, w.size)) {
				unfit.raise()
			}
		}
	case w.kind == kindInt && r.kind == kindInt:
		return func(d *decoder, p unsafe.Pointer) {
			if v := d.varint(); r.storeInt(p, v) != v {
				unfit.raise()
			}
		}
	case w.kind == kindUint && r.kind == kindUint:
		return func(d *decoder, p unsafe.Pointer) {
			v := d.uint(w)
			if r.storeInt(p, int64(v)); v > math.MaxUint64>>(64-8*r.size) {
				unfit.raise()
			}
		}
	}
	return func(d *decoder, p unsafe.Pointer) {
		if !r.storeDigits(p, d.digits(w)) {
			unfit.raise()
		}
	}
}

// storeInt returns what has been stored.
func (n *node) storeInt(p unsafe.Pointer, v int64) int64 {
	switch n.size {
	case 8:
		*(*int64)(p) = v
	case 4:
		*(*int32)(p) = int32(v)
	case 2:
		*(*int16)(p) = int16(v)
	default:
		*(*int8)(p) = int8(v)
	}
	return n.loadInt(p)
}

// storeDigits reports whether the number has just those [decoder.digits].
func (n *node) storeDigits(p unsafe.Pointer, digits string) bool {
	switch n.kind {
	case kindInt:
		v, err := strconv.ParseInt(digits, 10, 8*n.size)
		n.storeInt(p, v)
		return err == nil
	case kindUint:
		v, err := strconv.ParseUint(digits, 10, 8*n.size)
		n.storeInt(p, int64(v))
		return err == nil
	}
	f, err := strconv.ParseFloat(digits, 8*n.size)
	n.at(p).SetFloat(f)
	return err == nil && digitsOf(f, n.size) == digits
}
