package actor

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
)

// checkEncodable reports a part of t that would not survive a trip through JSON.
// The worst are those that encoding/json drops without a word, such as an
// unexported field: the actor would forget it after every turn.
func checkEncodable(t reflect.Type) error { return encodable{}.check(placed{Type: t}, t.String()) }

// encodable is the types that a check has visited, so that it ends on recursive types.
type encodable map[placed]bool

// placed is a type, and where it lies.
type placed struct {
	reflect.Type
	// inMap says that it is, or is inside, a map's value. That has no address, so
	// encoding/json cannot call the methods of a pointer to it.
	inMap bool
}

var marshalers = []reflect.Type{reflect.TypeFor[json.Marshaler](), reflect.TypeFor[encoding.TextMarshaler]()}

func (seen encodable) check(t placed, path string) error {
	if seen[t] {
		return nil
	}
	seen[t] = true
	for _, marshaler := range marshalers {
		switch {
		case !reflect.PointerTo(t.Type).Implements(marshaler):
		case t.inMap && !t.Implements(marshaler):
			return fmt.Errorf("%s is a %v inside a map, where JSON cannot use its %v: make the map's values pointers", path, t.Type, marshaler)
		default:
			return checkOwnMarshaler(t.Type, marshaler, path)
		}
	}

	switch t.Kind() {
	case reflect.Chan, reflect.Func, reflect.Complex64, reflect.Complex128, reflect.UnsafePointer:
		return fmt.Errorf("%s is a %v, which JSON cannot hold: change its type, or tag it `json:\"-\"`", path, t.Kind())
	case reflect.Interface:
		if t.NumMethod() > 0 {
			return fmt.Errorf("%s is an interface, which JSON cannot decode into: use a concrete type", path)
		}
	case reflect.Map:
		if !isJSONKey(t.Key()) {
			return fmt.Errorf("%s has keys of type %v, which JSON cannot hold: use strings or integers", path, t.Key())
		}
		return seen.check(placed{t.Elem(), true}, path)
	case reflect.Array:
		return seen.check(placed{t.Elem(), t.inMap}, path)
	case reflect.Pointer, reflect.Slice:
		return seen.check(placed{Type: t.Elem()}, path)
	case reflect.Struct:
		return seen.checkFields(t, path)
	}
	return nil
}

func (seen encodable) checkFields(t placed, path string) error {
	for _, f := range savedFields(t.Type) {
		if promoted := f.Anonymous && f.Type.Kind() == reflect.Struct; !f.IsExported() && !promoted {
			return fmt.Errorf("%s.%s is unexported, so it would not be saved: export it, or tag it `json:\"-\"`", path, f.Name)
		}
		if err := seen.check(placed{f.Type, t.inMap}, path+"."+f.Name); err != nil {
			return err
		}
	}
	taken := map[string]bool{}
	for _, name := range jsonNames(t.Type, map[reflect.Type]bool{}) {
		if taken[name] {
			return fmt.Errorf("%s has two fields named %q in JSON, which would not both be saved: give one another name with a json tag", path, name)
		}
		taken[name] = true
	}
	return nil
}

// checkOwnMarshaler reports a struct that may have got its marshaler from an
// embedded field. That method knows nothing of the struct's other fields.
func checkOwnMarshaler(t, marshaler reflect.Type, path string) error {
	if t.Kind() != reflect.Struct || len(savedFields(t)) < 2 {
		return nil
	}
	for f := range t.Fields() {
		if f.Anonymous && reflect.PointerTo(pointee(f.Type)).Implements(marshaler) {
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

// jsonNames lists the members of a struct's JSON object, which include those of
// the structs that it embeds. within is the structs that this one is embedded in.
func jsonNames(t reflect.Type, within map[reflect.Type]bool) (names []string) {
	within[t] = true
	defer delete(within, t)
	for _, f := range savedFields(t) {
		tag, _, _ := strings.Cut(f.Tag.Get("json"), ",")
		if inner := pointee(f.Type); !f.Anonymous || tag != "" || inner.Kind() != reflect.Struct {
			names = append(names, cmp.Or(tag, f.Name))
		} else if !within[inner] {
			names = append(names, jsonNames(inner, within)...)
		}
	}
	return names
}

func pointee(t reflect.Type) reflect.Type {
	if t.Kind() == reflect.Pointer {
		return t.Elem()
	}
	return t
}

func isJSONKey(t reflect.Type) bool {
	zero := reflect.Zero(t)
	return t.Kind() == reflect.String || zero.CanInt() || zero.CanUint() || t.Implements(reflect.TypeFor[encoding.TextMarshaler]())
}
