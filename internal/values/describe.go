package values

import (
	"cmp"
	"crypto/sha256"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"
	"unsafe"
)

var (
	timeType     = reflect.TypeFor[time.Time]()
	rawType      = reflect.TypeFor[json.RawMessage]()
	digitsType   = reflect.TypeFor[json.Number]()
	bigFloatType = reflect.TypeFor[big.Float]()

	builtIn = map[reflect.Type]kind{
		timeType: kindTime, rawType: kindRaw, digitsType: kindDigits, bigFloatType: kindBigFloat, reflect.TypeFor[Dropped](): kindDropped,
	}
	locks = []reflect.Type{reflect.TypeFor[sync.Mutex](), reflect.TypeFor[sync.RWMutex]()}
)

func has[I any](t reflect.Type) bool { return reflect.PointerTo(t).Implements(reflect.TypeFor[I]()) }

func readsJSON(t reflect.Type) bool {
	return has[json.Unmarshaler](t) || has[encoding.TextUnmarshaler](t)
}

func hasJSONMethods(t reflect.Type) bool {
	return readsJSON(t) || has[json.Marshaler](t) || has[encoding.TextMarshaler](t)
}

func hasBinaryMethods(t reflect.Type) bool {
	return has[encoding.BinaryMarshaler](t) && has[encoding.BinaryUnmarshaler](t)
}

// isWord reports whether a type is small enough to be taken at its word: a number, a string or a bool that reads itself, or something that has a text.
func isWord(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Struct, reflect.Slice, reflect.Array:
		return has[encoding.TextMarshaler](t) && has[encoding.TextUnmarshaler](t)
	case reflect.Map:
		return false
	}
	return readsJSON(t)
}

// placed is a type, and where it lies.
type placed struct {
	reflect.Type
	// beneath says that it is within a type whose marshalers are passed over. Those may have stored what JSON leaves out, or cannot tell apart.
	beneath bool
	// plain says that a tag vouches for the interfaces within it: they hold only what encoding/json makes.
	plain bool
}

func (p placed) of(t reflect.Type) placed { return placed{t, p.beneath, p.plain} }

// describer makes the nodes of one type.
type describer struct {
	nodes  map[placed]*node
	binary reflect.Type // a state that has a binary form
	state  reflect.Type // nil if the type is not one
	errs   []error
}

func describe(t reflect.Type, state bool) (form, error) {
	d := describer{nodes: map[placed]*node{}}
	if state && hasBinaryMethods(t) && builtIn[t] == 0 {
		d.binary = t
	}
	if state {
		d.state = t
	}
	root := d.node(placed{Type: t}, t.String())
	if slices.ContainsFunc(root.fields, func(f field) bool { return root.marks(f.name) }) && root.liesWithinItself() {
		d.refuse("%v lies within itself, so none of its fields can be tagged carry: make it a field of the state", t)
	}
	if len(d.errs) > 0 {
		return form{}, errors.Join(d.errs...)
	}
	for _, n := range d.nodes {
		if n.kind == kindMap && n.key.kind != kindText && !n.key.isNumber() {
			n.readKey = resolve(n.key, n.key, "").read
		}
	}
	noteLoaders(root)
	return form{root, root.bytes()}, nil
}

func (d *describer) refuse(format string, args ...any) {
	d.errs = append(d.errs, fmt.Errorf(format, args...))
}

func (d *describer) node(t placed, path string) *node {
	if n := d.nodes[t]; n != nil {
		return n
	}
	n := &node{kind: builtIn[t.Type], layout: layout{typ: t.Type, stride: t.Size()}}
	d.nodes[t], n.leafType = n, sync.OnceValue(n.findLeafType)
	n.rejectsZero = sync.OnceValue(n.findRejectsZero)
	said, isDeclared := declarationOf(t.Type)
	hasMethods := t.Type == d.binary || hasJSONMethods(t.Type)
	switch {
	case n.kind != 0:
	case said.err != nil:
		d.refuse("%s is a %v: %w", path, t.Type, said.err)
	case said.kinds != nil:
		d.union(n, t, said.kinds, path)
	case said.forms != nil:
		d.sealed(n, said.forms, path)
	case isDeclared:
		t.beneath = t.beneath || hasMethods
		if n.loaded = has[loader](t.Type); has[interface{ Loaded() error }](t.Type) {
			d.refuse("%s is a %v, whose method Loaded would not be called: it must return nothing", path, t.Type)
		}
		d.structure(n, t, path)
	case t.Type != d.binary && isWord(t.Type):
		if n.kind = kindWord; t.Kind() == reflect.String {
			n.size = 1
		}
		n.plainKey = !has[encoding.TextUnmarshaler](t.Type)
	case hasMethods:
		d.refuse("%s has marshalers, so say how it is stored. In an init function, call actor.ByFields[%s]() if they are only for clients "+
			"(a stored value then gets no defaults from its unmarshaler), or actor.ByMethods[%[2]s](\"form-1\") if they encrypt it, or must run for another reason",
			subject(path, t.Type), shortName(t.Type))
	default:
		d.structure(n, t, path)
	}
	return n
}

// subject names a type for an error, and says where it lies.
func subject(path string, t reflect.Type) string {
	if path == t.String() {
		return path
	}
	return fmt.Sprintf("%v, in %s,", t, path)
}

// shortName is a type as its own package spells it, more or less.
func shortName(t reflect.Type) string {
	return qualifiers.ReplaceAllString(cmp.Or(t.Name(), "struct"), "")
}

var qualifiers = regexp.MustCompile(`[\w./-]+/|·\d+`)

// structure describes a type by its kind, whatever its methods.
func (d *describer) structure(n *node, t placed, path string) {
	switch zero := reflect.Zero(t.Type); {
	case t.Kind() == reflect.Bool:
		n.kind = kindBool
	case zero.CanInt():
		n.kind, n.size = kindInt, int(t.Size())
	case zero.CanUint():
		n.kind, n.size = kindUint, int(t.Size())
	case zero.CanFloat():
		n.kind, n.size = kindFloat, int(t.Size())
	case t.Kind() == reflect.String:
		n.kind = kindText
	case t.Kind() == reflect.Pointer:
		n.kind, n.elem = kindPointer, d.node(t.of(t.Elem()), path)
	case t.Kind() == reflect.Slice:
		n.kind, n.elem = kindList, d.node(t.of(t.Elem()), path)
	case t.Kind() == reflect.Array && t.Len() <= maxArray:
		n.kind, n.size, n.elem = kindArray, t.Len(), d.node(t.of(t.Elem()), path)
	case t.Kind() == reflect.Map:
		n.kind, n.key, n.elem = kindMap, d.node(t.of(t.Key()), path), d.node(t.of(t.Elem()), path)
	case t.Kind() == reflect.Struct && t.ConvertibleTo(timeType):
		n.kind = kindTime
	case t.Kind() == reflect.Struct && t.ConvertibleTo(bigFloatType):
		n.kind = kindBigFloat
	case t.Kind() == reflect.Struct:
		n.kind = kindStruct
		d.fields(n, t, route{}, nil, path)
	case t.Kind() == reflect.Interface && t.NumMethod() == 0 && (!t.beneath || t.plain):
		n.kind = kindAny
	case t.Kind() == reflect.Interface && t.NumMethod() == 0:
		d.refuse("%s is an interface within a type that has marshalers: give it a named type, and list what that holds with actor.Kinds; "+
			"or if it holds only what encoding/json makes of an any, tag it `store:\",json\"`", path)
	case t.Kind() == reflect.Interface:
		d.refuse("%s is an interface: list what it holds with actor.Kinds, or use a concrete type", path)
	default:
		d.refuse("%s is a %v, which cannot be stored: change its type, or tag it `json:\"-\" store:\"-\"`", path, t.Type)
	}
}

// validName matches the names that encoding/json takes from a tag. It ignores any other.
var validName = regexp.MustCompile(`^[\pL\p{Nd}!#$%&()*+\-./:;<=>?@\[\]^_{|}~ ]+$`)

// fields adds those of a struct that lies at the end of a route, within the structs that embed it. It reports whether any is reached without a further pointer.
func (d *describer) fields(n *node, t placed, at route, outer []reflect.Type, path string) (direct bool) {
	outer = append(slices.Clip(outer), t.Type)
	for f := range t.Fields() {
		options := strings.Split(f.Tag.Get("json"), ",")
		shown, hidden := validName.FindString(options[0]), f.Tag.Get("json") == "-"
		stored, option, _ := strings.Cut(f.Tag.Get("store"), ",")
		storeOptions := strings.Split(option, ",")
		carry := d.state != nil && slices.Contains(storeOptions, "carry") // a state's type may be a reply's too
		if isLetGo(t.Type, f) {
			stored = "-"
		}
		at, path, inner := route{at.hops, at.offset + f.Offset}, path+"."+f.Name, t.of(f.Type)
		inner.plain = inner.plain || slices.Contains(storeOptions, "json")
		embeds := f.Anonymous && stored == "" && shown == "" && !hidden
		switch {
		case slices.ContainsFunc(storeOptions, func(o string) bool { return o != "" && o != "json" && o != "carry" }):
			d.refuse("%s has the option %q in its tag store, whose only options are json and carry", path, option)
		case carry && (n.typ != d.state || embeds):
			d.refuse("%s is tagged carry, which only a named field of the state itself can be: move it there", path)
		case stored == "-" && (t.beneath || !hidden && (f.IsExported() || f.Anonymous)):
			n.unstored = append(n.unstored, part{at, f.Type})
		case f.Name == "_" || stored == "-" || stored == "" && (hidden && f.Type.Size() == 0 || slices.Contains(locks, f.Type)):
		case embeds && d.flattens(inner):
			direct = d.fields(n, inner, at, outer, path) || direct
		case embeds && f.Type.Kind() == reflect.Pointer && d.flattens(inner.of(f.Type.Elem())):
			from := len(n.fields)
			if slices.Contains(outer, f.Type.Elem()) || !d.fields(n, inner.of(f.Type.Elem()), at.through(f.Type.Elem()), outer, path) {
				n.hollow = append(n.hollow, hollow{at.through(f.Type.Elem()), from, len(n.fields)})
			}
		case stored == "" && (hidden || !f.IsExported() && !(f.Anonymous && shown != "" && f.Type.Kind() == reflect.Struct)): // JSON shows such a struct
			otherwise := "declare it actor.ByMethods"
			if hidden {
				otherwise = fmt.Sprintf("and can do without the field, call actor.NotStored[%v](%q) in an init function", t.Type, f.Name)
			}
			d.refuse("%s is hidden from JSON: tag it `store:\"name\"` to store it, or `store:\"-\"` to have it zero at each turn; "+
				"or if you cannot change the type, %s", path, otherwise)
		default:
			// JSON never takes a struct or an array for empty.
			empty := slices.Contains(options[1:], "omitempty") && f.Type.Kind() != reflect.Struct && f.Type.Kind() != reflect.Array
			added := field{d.node(inner, path), cmp.Or(stored, shown, f.Name), empty || slices.Contains(options[1:], "omitzero"), at.offset, empty, hidden || !f.IsExported()}
			if n.find(added.name) >= 0 {
				d.refuse("%s is stored as %q, and so is another field: give one another name", path, added.name)
			}
			if added.kind == kindDropped {
				added.offset = 0 // it may lie beyond an embedded pointer
			} else if len(at.hops) > 0 {
				added.node, added.offset = &node{kind: kindPointer, elem: added.node, layout: layout{embedded: &at}}, 0
			}
			n.fields, direct = append(n.fields, added), direct || added.kind != kindDropped
			if carry && added.kind != kindDropped {
				n.fields = append(n.fields, markOf(added.name))
			}
		}
	}
	if _, isDeclared := declarationOf(t.Type); isDeclared && len(outer) > 1 && has[loader](t.Type) {
		n.loaders = append(n.loaders, part{at, t.Type})
	}
	return direct
}

// flattens reports whether an embedded type's fields count as those of the struct that embeds it, so that its Go name is not stored.
func (d *describer) flattens(t placed) bool {
	if t.Kind() != reflect.Struct || builtIn[t.Type] != 0 || t.ConvertibleTo(timeType) || t.ConvertibleTo(bigFloatType) {
		return false
	}
	said, isDeclared := declarationOf(t.Type)
	if isDeclared { // its marshalers may be those of the outer type too
		return said.err == nil && said.forms == nil && t.beneath
	}
	return !hasJSONMethods(t.Type)
}

// union stores an interface as a struct with a pointer for each kind, so that it needs no rule of its own.
func (d *describer) union(n *node, t placed, kinds map[string]reflect.Type, path string) {
	names := slices.Sorted(maps.Keys(kinds))
	n.kind = kindStruct
	for i, name := range names {
		held := kinds[name]
		if held.Kind() == reflect.Pointer { // the same as its element, so that a kind may change from the one to the other
			held = held.Elem()
		}
		f := field{node: d.node(t.of(reflect.PointerTo(held)), path+"."+name), name: name, offset: uintptr(i) * unsafe.Sizeof(unsafe.Pointer(nil))}
		n.fields, n.kinds = append(n.fields, f), append(n.kinds, kinds[name])
	}
}

func (d *describer) sealed(n *node, forms []string, path string) {
	var fields strings.Builder
	outline(&fields, n.typ, map[reflect.Type]int{}, false)
	sum := sha256.Sum256([]byte(fields.String()))
	n.kind, n.form, n.outline, n.reads = kindSealed, forms[0], string(sum[:8]), forms[1:]
	switch {
	case n.typ == d.binary || !readsJSON(n.typ) && hasBinaryMethods(n.typ):
		n.size = 1
	case !readsJSON(n.typ):
		d.refuse("%s is a %v, which is declared actor.ByMethods, and has no unmarshaler: give it one, or use actor.ByFields", path, n.typ)
	case strings.Contains(fields.String(), "encoding/json.RawMessage"):
		d.refuse("%s has a json.RawMessage, which its JSON methods would respell: use []byte, or actor.ByFields", path)
	}
}

// standard has the first elements of the standard library's paths, as far as it has types that hold data.
var standard = strings.Fields("bufio bytes container context crypto database encoding hash image internal io log math net os reflect regexp strings sync text time unique weak")

// outline writes all of a sealed type's Go fields. It leaves out the standard library's, so that a new Go is no new form.
// If asked, it writes the argument of a generic one, such as sql.Null. Each of those has that in its first field.
func outline(w *strings.Builder, t reflect.Type, given map[reflect.Type]int, arguments bool) {
	if number, ok := given[t]; ok {
		fmt.Fprint(w, "^", number)
		return
	} else if first, _, _ := strings.Cut(t.PkgPath(), "/"); slices.Contains(standard, first) {
		name, generic := genericName(t)
		if w.WriteString(name); arguments && generic && t.Kind() == reflect.Struct && t.NumField() > 0 {
			outline(w, t.Field(0).Type, given, arguments)
		}
		return
	}
	if t.Name() != "" && t.Kind() >= reflect.Array && t.Kind() != reflect.String { // only those can recur
		given[t] = len(given)
	}
	fmt.Fprint(w, "(", t.Kind())
	switch t.Kind() {
	case reflect.Struct:
		for f := range t.Fields() {
			if f.Tag.Get("store") != "-" {
				fmt.Fprintf(w, " %s %q", f.Name, f.Tag.Get("json"))
				outline(w, f.Type, given, arguments)
			}
		}
	case reflect.Map:
		outline(w, t.Key(), given, arguments)
		outline(w, t.Elem(), given, arguments)
	case reflect.Array:
		fmt.Fprint(w, t.Len())
		fallthrough
	case reflect.Pointer, reflect.Slice:
		outline(w, t.Elem(), given, arguments)
	}
	w.WriteString(")")
}

// route leads from a struct to a field, through the pointers by which it embeds other structs.
type route struct {
	hops   []hop
	offset uintptr // in the last of those
}

type hop struct {
	offset uintptr
	to     reflect.Type
}

func (r route) through(to reflect.Type) route {
	return route{hops: append(slices.Clip(r.hops), hop{r.offset, to})}
}

// follow returns nil if it meets a nil pointer, unless it is to fill those.
func (r *route) follow(p unsafe.Pointer, fill bool) unsafe.Pointer {
	for _, h := range r.hops {
		pointer := (*unsafe.Pointer)(unsafe.Add(p, h.offset))
		if *pointer == nil && !fill {
			return nil
		} else if *pointer == nil {
			*pointer = reflect.New(h.to).UnsafePointer()
		}
		p = *pointer
	}
	return unsafe.Add(p, r.offset)
}
