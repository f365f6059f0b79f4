package frozen

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// shape is what a stamp says of a Go type: the outline of its JSON, with no name of a type or a package.
// Those of a recursive type form a cycle.
//
// Where a type has JSON methods of its own, its shape is that of its Go fields. That is only evidence of what
// the methods write, though good evidence, since most of them hand the work to encoding/json.
type shape struct {
	kind shapeKind
	own  bool // it has JSON or text methods
	code bool // it has, or lies in a type that has
	// plainZero says that it is a struct with methods, whose zero is a plain "", 0 or false. So it is no optional.
	plainZero bool

	// detail is a number's [reflect.Kind], an array's length + 1, or the kind of a map's keys, unless those have methods.
	detail int

	elem   *shape // of a pointer, a list or a map
	fields []*slot
	byName map[string]*slot

	typ reflect.Type // nil if the shape was read from a stamp
}

// shapeKind is part of the disk format.
type shapeKind uint8

const (
	kindUnknown shapeKind = iota
	kindFlag
	kindNumber
	kindText
	kindBytes
	kindTime
	kindRaw
	kindAny
	kindDropped
	kindPointer
	kindList
	kindMap
	kindStruct
	kindEarlier // only in the stored form, where it refers to a shape that has been given already
)

// slot is a field of a struct, or of one that it embeds.
type slot struct {
	*shape
	name   string // in JSON
	omits  bool   // its zero is not written
	hidden bool   // encoding/json would pass over it
	quoted bool   // it has the option "string"
	cache  bool   // it is hidden by the tag `json:"-"`, and so need not come back from a save

	// These are not known of a shape that was read from a stamp.
	goName     string
	tag        reflect.StructTag
	index      []int
	embedded   bool // through a pointer
	optional   bool // see stamp_optional.go
	zeroIsNull bool // likewise

	// Nor are these: see stamp_zeronames.go.
	zeroName    func() string
	zerosWithin func() map[*slot]bool
	enumsWithin func() map[*slot]bool // see unnamed_zeros.go
}

// described is the shape of one of this program's types, with its stored form.
type described struct {
	*shape
	stored    []byte
	allFields []*slot
	// complete says that no type in it has methods, so that it can read whatever was written with the same shape.
	complete bool
}

var shapes sync.Map // of described, by reflect.Type

func shapeOf(t reflect.Type) described {
	d, known := shapes.Load(t)
	if !known {
		s := shaping{}.of(setting{Type: t})
		d, _ = shapes.LoadOrStore(t, described{s, s.appendTo(nil, map[*shape]int{}), s.slots(map[*shape]bool{}), !s.contains((*shape).hasMethods, map[*shape]bool{})})
	}
	return d.(described)
}

// shaping has the shapes that have been begun.
type shaping map[setting]*shape

// setting is a type, and where it lies.
type setting struct {
	reflect.Type
	inCode bool
	shown  bool // a marshaler may show its hidden fields
	hidden int  // in how many hidden fields
}

// maxHidden keeps a shape out of the depths of libraries.
const maxHidden = 2

func (begun shaping) of(t setting) *shape {
	if s := begun[t]; s != nil {
		return s
	}
	s := &shape{kind: kindOf(t.Type), detail: detailOf(t.Type), code: t.inCode, typ: t.Type}
	begun[t] = s
	if s.kind == kindTime || s.kind == kindRaw || s.kind == kindDropped {
		return s
	}
	s.own = has(t.Type, jsonMarshaler) || has(t.Type, jsonUnmarshaler) || has(t.Type, textMarshaler) || has(t.Type, textUnmarshaler)
	s.code = s.code || s.own
	t.shown = t.shown || has(t.Type, jsonMarshaler) || has(t.Type, textMarshaler)
	switch {
	case s.kind < kindPointer:
	case t.hidden > maxHidden || t.ConvertibleTo(timeType):
		s.kind = kindUnknown
	case s.kind == kindStruct:
		if t.hidden == maxHidden && has(t.Type, jsonMarshaler) && !t.ConvertibleTo(bigIntType) {
			t.hidden-- // its fields are what it writes, however deep it lies
		}
		begun.addFields(s, setting{t.Type, s.code, t.shown, t.hidden}, nil, nil, false)
		s.indexNames()
	default:
		s.elem = begun.of(setting{t.Elem(), s.code, t.shown, t.hidden})
	}
	return s
}

func kindOf(t reflect.Type) shapeKind {
	switch kind := t.Kind(); {
	case t == timeType:
		return kindTime
	case t == rawType:
		return kindRaw
	case t == droppedType:
		return kindDropped
	case kind == reflect.Bool:
		return kindFlag
	case kind >= reflect.Int && kind <= reflect.Float64 || t == numberType:
		return kindNumber
	case kind == reflect.String:
		return kindText
	case kind == reflect.Interface:
		return kindAny
	case kind == reflect.Slice && t.Elem().Kind() == reflect.Uint8 && !has(t.Elem(), jsonMarshaler) && !has(t.Elem(), textMarshaler):
		return kindBytes
	case kind == reflect.Pointer:
		return kindPointer
	case kind == reflect.Slice || kind == reflect.Array:
		return kindList
	case kind == reflect.Map:
		return kindMap
	case kind == reflect.Struct:
		return kindStruct
	}
	return kindUnknown
}

func detailOf(t reflect.Type) int {
	switch {
	case kindOf(t) == kindNumber:
		return int(t.Kind())
	case t.Kind() == reflect.Array:
		return t.Len() + 1
	case t.Kind() == reflect.Map && !has(t.Key(), textMarshaler) && !has(t.Key(), textUnmarshaler):
		return int(t.Key().Kind())
	}
	return 0
}

// addFields takes the struct itself, and then each that it embeds. One that is embedded through a pointer is optional.
func (begun shaping) addFields(s *shape, t setting, outer []reflect.Type, index []int, optional bool) {
	for f := range t.Fields() {
		tag, inner := f.Tag.Get("json"), pointee(f.Type)
		options := strings.Split(tag, ",")
		name, options := validTag.FindString(options[0]), options[1:]
		switch {
		case !mayHoldData(f) || inner.PkgPath() == "sync" || tag == "-" && !t.shown:
		case f.Anonymous && tag != "-" && name == "" && kindOf(inner) == kindStruct:
			if outer := append(slices.Clone(outer), t.Type); !slices.Contains(outer, inner) {
				begun.addFields(s, setting{inner, t.inCode, t.shown, t.hidden}, outer, slices.Concat(index, f.Index), optional || inner != f.Type)
			}
		default:
			field := &slot{
				name: cmp.Or(name, f.Name), hidden: tag == "-" || !f.IsExported() && !f.Anonymous, quoted: slices.Contains(options, "string"), tag: f.Tag,
				goName: f.Name, index: slices.Concat(index, f.Index), embedded: optional,
				omits: optional || slices.Contains(options, "omitzero") || slices.Contains(options, "omitempty") && f.Type.Kind() != reflect.Struct,
			}
			within := setting{f.Type, t.inCode, t.shown, t.hidden}
			if field.hidden {
				field.name, field.quoted, field.cache, within.hidden = f.Name, false, tag == "-", t.hidden+1
			}
			field.shape = begun.of(within)
			if field.own && field.kind == kindStruct && (field.omits || t.shown && t.hidden < maxHidden) {
				field.tryZero()
			}
			field.zeroName, field.zerosWithin = sync.OnceValue(field.nameOfZero), sync.OnceValue(field.omittedZeros)
			field.enumsWithin = sync.OnceValue(field.omittedEnums)
			s.fields = append(s.fields, field)
		}
	}
}

func (s *shape) indexNames() {
	s.byName = make(map[string]*slot, len(s.fields))
	for _, f := range s.fields {
		if !f.hidden {
			s.byName[f.name] = f
		}
	}
}

// field returns that which a struct has for a member, or nil. A marshaler may well show a hidden one, and in another case.
func (s *shape) field(name string) *slot {
	if f := s.byName[name]; f != nil || !s.code {
		return f
	} else if i := slices.IndexFunc(s.fields, func(f *slot) bool { return strings.EqualFold(f.name, name) }); i >= 0 {
		return s.fields[i]
	}
	return nil
}

// unknownShape is that of a part of some JSON which leads to no part of its type.
var unknownShape = &shape{code: true}

// maxLayers ends the search of a pointer type that points to itself.
const maxLayers = 8

func (s *shape) pointee() *shape {
	for i := 0; i < maxLayers && s.kind == kindPointer; i++ {
		s = s.elem
	}
	return s
}

// bare looks through pointers, and through a struct that only hides another, a list or a map behind its methods.
func (s *shape) bare() *shape {
	s = s.pointee()
	for i := 0; i < maxLayers && len(s.fields) == 1 && s.fields[0].hidden && s.fields[0].pointee().kind > kindPointer; i++ {
		s = s.fields[0].pointee()
	}
	return s
}

// step returns the shape of a member or an element, and its field if it has one.
func (s *shape) step(name string) (*shape, *slot) {
	f := s.pointee().field(name)
	if s = s.bare(); f == nil {
		f = s.field(name)
	}
	switch {
	case f != nil:
		return f.shape, f
	case s.elem != nil: // a marshaler may write a map as a list, or a list as a map
		return s.elem, nil
	case s.kind == kindAny || s.kind == kindRaw || s.kind == kindDropped:
		return s, nil
	}
	return unknownShape, nil
}

// follow is [shape.step] for a whole path.
func (s *shape) follow(at path) (_ *shape, f *slot) {
	for _, step := range at {
		name, _ := step.(string)
		s, f = s.step(name)
	}
	return s, f
}

func (s *shape) hasMethods() bool { return s.own || s.kind == kindMap && s.detail == 0 }

// contains reports whether something is true of a shape, or of one within it.
func (s *shape) contains(is func(*shape) bool, seen map[*shape]bool) bool {
	if s == nil || seen[s] {
		return false
	}
	seen[s] = true
	return is(s) || s.elem.contains(is, seen) || slices.ContainsFunc(s.fields, func(f *slot) bool { return f.contains(is, seen) })
}

// nullable reports whether it has a nil, which it writes as null.
func (s *shape) nullable() bool {
	return s.tellsNilFromZero() || !s.own && (s.kind == kindList && !s.isArray() || s.kind == kindMap || s.kind == kindBytes)
}

func (s *shape) isArray() bool { return s.kind == kindList && s.detail > 0 }

// isInteger reports whether it is one that encoding/json writes itself.
func (s *shape) isInteger() bool {
	return s.kind == kindNumber && !s.code && reflect.Kind(s.detail) >= reflect.Int && reflect.Kind(s.detail) <= reflect.Uintptr
}

// tellsNilFromZero reports whether its nil means something else than any value that it can hold.
func (s *shape) tellsNilFromZero() bool {
	return s.kind == kindPointer || s.kind == kindAny || s.kind == kindRaw
}
