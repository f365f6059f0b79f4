package frozen

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

var (
	jsonMarshaler   = reflect.TypeFor[json.Marshaler]()
	jsonUnmarshaler = reflect.TypeFor[json.Unmarshaler]()
	textMarshaler   = reflect.TypeFor[encoding.TextMarshaler]()
	textUnmarshaler = reflect.TypeFor[encoding.TextUnmarshaler]()
	zeroer          = reflect.TypeFor[interface{ IsZero() bool }]()

	timeType    = reflect.TypeFor[time.Time]()
	numberType  = reflect.TypeFor[json.Number]()
	bigIntType  = reflect.TypeFor[big.Int]()
	rawType     = reflect.TypeFor[json.RawMessage]()
	droppedType = reflect.TypeFor[Dropped]()
)

// analysis builds a schema, following the rules of encoding/json.
type analysis struct {
	schema
	nodes map[placed]*node
	open  map[*node]bool // begun and not finished
}

// placed is a type, and where it lies.
type placed struct {
	reflect.Type
	// inMap says that it is, or is inside, a map's value. That has no address, so
	// encoding/json cannot call the methods of a pointer to it.
	inMap bool
}

func analyse(t reflect.Type) *schema {
	a := analysis{nodes: map[placed]*node{}, open: map[*node]bool{}}
	a.root = a.node(placed{Type: t}, t.String())
	noteLenders(a.nodes)
	a.floats.note(t, map[reflect.Type]bool{})
	// Short of recursion, each level of nesting takes a type of its own.
	a.unbounded = a.unbounded || a.dynamic || len(a.nodes) > api.MaxBodyDepth
	return &a.schema
}

func (a *analysis) loses(format string, args ...any) {
	a.lossy = cmp.Or(a.lossy, fmt.Errorf(format, args...))
}

func (a *analysis) cannotWrite(format string, args ...any) {
	a.unwritable = cmp.Or(a.unwritable, fmt.Errorf(format, args...))
	a.loses(format, args...)
}

func (a *analysis) node(t placed, path string) *node {
	if n := a.nodes[t]; n != nil {
		a.unbounded = a.unbounded || a.open[n]
		return n
	}
	n := &node{typ: t.Type, form: a.form(t, path)}
	n.unmarshals = n.form != timestamp && n.form != dropped && (has(t.Type, jsonUnmarshaler) || has(t.Type, textUnmarshaler))
	a.nodes[t], a.open[n] = n, true
	defer delete(a.open, n)
	if n.form != structural {
		return n
	}

	switch t.Kind() {
	case reflect.Chan, reflect.Func, reflect.Complex64, reflect.Complex128, reflect.UnsafePointer:
		a.cannotWrite("%s is a %v, which JSON cannot hold: change its type, or tag it `json:\"-\"`", path, t.Kind())
	case reflect.Interface:
		a.dynamic = true
		if t.NumMethod() > 0 {
			a.loses("%s is an interface, which JSON cannot decode into: use a concrete type", path)
		}
	case reflect.Map:
		a.checkKey(t.Key(), path)
		n.elem = a.node(placed{t.Elem(), true}, path)
	case reflect.Array:
		a.arrays = true
		n.elem = a.node(placed{t.Elem(), t.inMap}, path)
	case reflect.Slice:
		a.bytes = a.bytes || t.Elem().Kind() == reflect.Uint8
		n.elem = a.node(placed{Type: t.Elem()}, path)
	case reflect.Pointer:
		a.ambiguous = a.ambiguous || nullable(t.Elem())
		n.elem = a.node(placed{Type: t.Elem()}, path)
	case reflect.Struct:
		n.byName = map[string]*field{}
		a.addFields(n, embedding{placed: t}, path)
	case reflect.Float32, reflect.Float64:
		a.rounds = true
	case reflect.String:
		a.custom = a.custom || t.Type == numberType // encoding/json treats it as no other string
	}
	return n
}

// form finds out whether a type encodes itself, and checks that it then decodes itself too.
func (a *analysis) form(t placed, path string) form {
	switch t.Type {
	case timeType:
		a.times = true
		return timestamp
	case droppedType:
		return dropped
	}
	unmarshals := has(t.Type, jsonUnmarshaler) || has(t.Type, textUnmarshaler)
	a.custom = a.custom || unmarshals
	a.irregular = a.irregular || has(t.Type, streamUnmarshaler)
	for _, marshaler := range []reflect.Type{jsonMarshaler, textMarshaler} {
		if !has(t.Type, marshaler) {
			continue
		}
		if t.inMap && !t.Implements(marshaler) {
			a.loses("%s is a %v inside a map, where JSON cannot use its %v: make the map's values pointers", path, t.Type, marshaler)
			return structural
		}
		a.custom = true
		a.lossy = cmp.Or(a.lossy, checkOwnMarshaler(t.Type, marshaler, path))
		if method := marshaler.Method(0).Name; !unmarshals {
			a.loses("%s is a %v, which has %s and so could be saved, but not read back: give it Unm%s too", path, t.Type, method, method[1:])
		}
		return opaque
	}
	return structural
}

func (a *analysis) checkKey(key reflect.Type, path string) {
	zero, writes, reads := reflect.Zero(key), key.Implements(textMarshaler), has(key, textUnmarshaler)
	a.custom = a.custom || writes || reads
	a.irregular = a.irregular || key.Kind() != reflect.String || has(key, jsonUnmarshaler) || has(key, streamUnmarshaler)
	switch {
	case key.Kind() == reflect.String: // written as it is, whatever its methods
	case writes && !reads:
		a.loses("%s has keys of type %v, which could be saved, but not read back: use a type with UnmarshalText that is no pointer", path, key)
	case !writes && !zero.CanInt() && !zero.CanUint():
		a.cannotWrite("%s has keys of type %v, which JSON cannot hold: use strings or integers", path, key)
	}
}

// embedding is a struct whose fields are members of an object: its own, or that
// of a struct which embeds it.
type embedding struct {
	placed
	index    []int
	optional bool           // it is reached through a pointer
	outer    []reflect.Type // the structs that it is embedded in
}

// validTag matches the names that encoding/json takes from a tag. It ignores any other.
var validTag = regexp.MustCompile(`^[\pL\p{Nd}!#$%&()*+\-./:;<=>?@\[\]^_{|}~ ]+$`)

func (a *analysis) addFields(object *node, e embedding, path string) {
	for _, f := range savedFields(e.Type) {
		options := strings.Split(f.Tag.Get("json"), ",")
		tag, options := validTag.FindString(options[0]), options[1:]
		a.irregular = a.irregular || !plainTag.MatchString(f.Tag.Get("json"))
		path, index := path+"."+f.Name, slices.Concat(e.index, f.Index)

		switch inner := pointee(f.Type); {
		case !f.IsExported() && !f.Anonymous && f.Tag.Get("store") != "": // no old value has it
		case !f.IsExported() && !(f.Anonymous && f.Type.Kind() == reflect.Struct):
			a.loses("%s is unexported, so it would not be saved: export it, or tag it `store:\"name\"` to store it or `store:\"-\"` not to", path)
		case f.Anonymous && tag == "" && inner.Kind() == reflect.Struct:
			pointer, outer := inner != f.Type, append(slices.Clone(e.outer), e.Type)
			a.ambiguous = a.ambiguous || pointer // to a struct that writes no field, it comes back as nil
			if !slices.Contains(outer, inner) {
				a.addFields(object, embedding{placed{inner, e.inMap && !pointer}, index, e.optional || pointer, outer}, path)
			}
		default:
			omitsZero := slices.Contains(options, "omitzero")
			a.custom = a.custom || omitsZero && f.Type != timeType && has(pointee(f.Type), zeroer)
			if f.Type == droppedType && !omitsZero {
				a.loses("%s is dropped, but would still be written: add omitzero to its json tag", path)
			}
			omits := omitsZero || slices.Contains(options, "omitempty")
			a.addField(object, &field{
				node: a.node(placed{f.Type, e.inMap}, path), name: cmp.Or(tag, f.Name), label: labelOf(e.Type, f), index: index,
				optional: e.optional || omits, omits: omits, quoted: slices.Contains(options, "string"),
			})
		}
	}
}

func (a *analysis) addField(object *node, f *field) {
	if object.byName[f.name] != nil {
		a.loses("%v has two fields named %q in JSON, which would not both be saved: give one another name with a json tag", object.typ, f.name)
	}
	object.fields, object.byName[f.name] = append(object.fields, f), f
	if !f.optional {
		object.required++
	}
}

// checkOwnMarshaler reports a struct that may have got its marshaler from an
// embedded field. That method knows nothing of the struct's other fields.
func checkOwnMarshaler(t, marshaler reflect.Type, path string) error {
	if t.Kind() != reflect.Struct || len(savedFields(t)) < 2 {
		return nil
	}
	for f := range t.Fields() {
		if f.Anonymous && has(pointee(f.Type), marshaler) {
			return fmt.Errorf("%s embeds %v, whose %v would save that field alone: give the field a name", path, f.Type, marshaler)
		}
	}
	return nil
}

// savedFields lists the fields of a struct that its author expects to be saved.
func savedFields(t reflect.Type) (fields []reflect.StructField) {
	for f := range t.Fields() {
		if f.Name != "_" && f.Tag.Get("json") != "-" {
			fields = append(fields, f)
		}
	}
	return fields
}

func labelOf(owner reflect.Type, f reflect.StructField) string {
	return cmp.Or(owner.Name(), "struct") + "." + f.Name
}

// has reports whether t, or a pointer to it, has the methods of an interface.
func has(t, methods reflect.Type) bool { return reflect.PointerTo(t).Implements(methods) }

func nullable(t reflect.Type) bool {
	kind := t.Kind()
	return kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map || kind == reflect.Interface
}

func pointee(t reflect.Type) reflect.Type {
	if t.Kind() == reflect.Pointer {
		return t.Elem()
	}
	return t
}

// anyStructIn is [anyTypeIn] for structs.
func anyStructIn(t reflect.Type, is func(reflect.Type) bool) bool {
	return anyTypeIn(t, map[reflect.Type]bool{}, func(t reflect.Type) bool { return t.Kind() == reflect.Struct && is(t) })
}

// anyTypeIn reports whether something is true of a type, or of one within it.
func anyTypeIn(t reflect.Type, seen map[reflect.Type]bool, is func(reflect.Type) bool) bool {
	if seen[t] {
		return false
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
		return is(t) || anyTypeIn(t.Elem(), seen, is)
	case reflect.Struct:
		for f := range t.Fields() {
			if mayHoldData(f) && anyTypeIn(f.Type, seen, is) {
				return true
			}
		}
	}
	return is(t)
}

// mayHoldData rules out the insides of locks and times, which other goroutines may use, and which must never be changed.
func mayHoldData(f reflect.StructField) bool {
	return f.Name != "_" && f.PkgPath != "sync" && f.PkgPath != "sync/atomic" && f.PkgPath != "time"
}
