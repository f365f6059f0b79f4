package frozen

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/big"
	"reflect"
	"sync"
	"time"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/values"
)

// comparison judges a value against what came back from its stored form. It differs
// from [reflect.DeepEqual] in that an empty slice or map equals a nil one, and a type
// that encodes itself may say what equal means, with a method Equal.
type comparison struct {
	// binary says that the form is not JSON, so json tags do not excuse a field.
	binary bool
	// exact says that the originals have been restored, so what [isAltered] must be just as it was.
	exact bool
	// shared has the tables that it must not enter. Each equals only itself.
	shared sharing
	// seen ends cycles, which are sound inside a type that encodes itself.
	seen  map[visit]bool
	depth int
}

// maxCompareDepth keeps a long list inside such a type from overflowing the stack.
const maxCompareDepth = 100_000

type visit struct {
	was, is unsafe.Pointer
	typ     reflect.Type
	length  int
}

// difference is a part of a value that did not come back.
type difference struct{ label, what string }

func (c *comparison) differs(different bool) *difference {
	switch {
	case !different:
		return nil
	case c.binary:
		return &difference{what: "have MarshalBinary and UnmarshalBinary keep it or, if it need not be kept, give the state a method Equal that ignores it"}
	}
	return &difference{what: "have its marshaler and unmarshaler keep it or, if it need not be kept, tag it `json:\"-\"`"}
}

// unequal is [comparison.differs] for a type that has an [equality].
func (c *comparison) unequal(t reflect.Type, different bool) *difference {
	switch {
	case different && t == reflect.TypeFor[big.Float]():
		return &difference{what: "its form must keep a big.Float's precision and rounding mode, which JSON does only for up to 64 bits, a number that decimal digits give exactly, and the default mode: use a big.Int or a big.Rat"}
	case different && t.ConvertibleTo(timeType):
		return &difference{what: "its form must keep the instant, and the offset unless that is UTC's: mend the form, or round the time and convert it to UTC"}
	}
	return c.differs(different)
}

// compare takes addressable values of one type.
func (c *comparison) compare(was, is reflect.Value) *difference {
	if c.exact && isAltered(was.Type()) {
		before, _ := textAndJSON(was)
		after, _ := textAndJSON(is)
		return c.differs(!bytes.Equal(before, after))
	} else if equal := equalityOf(was.Type()); equal != nil {
		return c.unequal(was.Type(), !equal(was, is))
	}
	if c.depth++; c.depth > maxCompareDepth {
		return &difference{what: "or at least it is too deep to tell: give the type that encodes it a method Equal"}
	}
	defer func() { c.depth-- }()
	switch was.Kind() {
	case reflect.Func, reflect.Chan:
		return nil // behaviour, not data
	case reflect.Float32, reflect.Float64:
		return c.differs(was.Float() != is.Float() && !(math.IsNaN(was.Float()) && math.IsNaN(is.Float())))
	case reflect.Struct:
		return c.compareFields(was, is)
	case reflect.Interface:
		if was.IsNil() && is.IsNil() {
			return nil
		} else if before, after := reflect.TypeOf(was.Interface()), reflect.TypeOf(is.Interface()); before != after {
			return &difference{what: fmt.Sprintf("it holds a %v in an interface, and would come back as %v: give it a concrete type, or use json.RawMessage", before, after)}
		}
		return c.compare(withAddress(was.Elem()), withAddress(is.Elem()))
	case reflect.Pointer:
		if was.IsNil() != is.IsNil() {
			return &difference{what: "a pointer would be saved just as nil is: drop the pointer, or leave it nil"}
		} else if was.Pointer() == is.Pointer() || c.revisits(was, is, 0) {
			return nil
		} else if c.shared.has(was) || c.shared.has(is) {
			return c.differs(true)
		}
		return c.compare(was.Elem(), is.Elem())
	case reflect.Slice, reflect.Array, reflect.Map:
		return c.compareElements(was, is)
	}
	return c.differs(!was.Equal(is))
}

// nilIsZero reports whether a field of a decimal, or the like, was a nil *big.Int or *big.Rat, and has come back as a 0 that means
// the same. The type's Cmp must say so, and must also tell a 1 there from them, since it may order by some other field alone.
func nilIsZero(was, is reflect.Value, field int) bool {
	var one any
	switch back := exposed(is.Field(field)).Interface().(type) {
	case *big.Int:
		if back != nil && back.Sign() == 0 {
			one = big.NewInt(1)
		}
	case *big.Rat:
		if back != nil && back.Sign() == 0 {
			one = big.NewRat(1, 1)
		}
	}
	if one == nil || was.Field(field).Kind() != reflect.Pointer || !was.Field(field).IsNil() {
		return false
	}
	other := reflect.New(is.Type()).Elem()
	other.Set(is)
	exposed(other.Field(field)).Set(reflect.ValueOf(one))
	equal := comparedBy(was.Type(), "Cmp", 0)
	return equal != nil && equal(was, is) && !equal(was, other)
}

func (c *comparison) compareFields(was, is reflect.Value) *difference {
	for i := range was.NumField() {
		f := was.Type().Field(i)
		if f.Name == "_" || !c.binary && f.Tag.Get("json") == "-" {
			continue
		}
		if d := c.compare(exposed(was.Field(i)), exposed(is.Field(i))); d != nil && !nilIsZero(was, is, i) {
			d.label = cmp.Or(d.label, labelOf(was.Type(), f))
			return d
		}
	}
	return nil
}

func (c *comparison) compareElements(was, is reflect.Value) *difference {
	switch kind := was.Kind(); {
	case was.Len() != is.Len() || was.Len() == 0:
		return c.differs(was.Len() != is.Len())
	case kind == reflect.Slice && was.Type().Elem().Kind() == reflect.Uint8:
		return c.differs(!bytes.Equal(was.Bytes(), is.Bytes()))
	case kind != reflect.Array && (was.UnsafePointer() == is.UnsafePointer() || c.revisits(was, is, was.Len())): // other goroutines may use the very same one
		return nil
	case c.shared.has(was) || c.shared.has(is):
		return c.differs(true)
	case kind == reflect.Map:
		for key, value := range was.Seq2() {
			other := is.MapIndex(key)
			if !other.IsValid() {
				return &difference{what: "a key of the map would come back as one that is not == to it: use strings or integers"}
			} else if d := c.compare(withAddress(value), withAddress(other)); d != nil {
				return d
			}
		}
		return nil
	}
	for i := range was.Len() {
		if d := c.compare(was.Index(i), is.Index(i)); d != nil {
			return d
		}
	}
	return nil
}

func (c *comparison) revisits(was, is reflect.Value, length int) bool {
	v := visit{was.UnsafePointer(), is.UnsafePointer(), was.Type(), length}
	if c.seen[v] {
		return true
	} else if c.seen == nil {
		c.seen = map[visit]bool{}
	}
	c.seen[v] = true
	return false
}

// exposed lifts reflect's ban on using an unexported field, which is just where a
// type that encodes itself keeps its data. The field is only read.
func exposed(field reflect.Value) reflect.Value {
	if field.CanInterface() {
		return field
	}
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem()
}

// equality is a type's own idea of it.
type equality func(a, b reflect.Value) bool

var equalities sync.Map // of equality, by reflect.Type

// equalityOf returns nil for a type that is compared by its structure.
func equalityOf(t reflect.Type) equality {
	if t.PkgPath() == "" {
		return nil
	}
	equal, known := equalities.Load(t)
	if !known {
		equal, _ = equalities.LoadOrStore(t, findEquality(t))
	}
	return equal.(equality)
}

func findEquality(t reflect.Type) equality {
	switch {
	case t == timeType: // the common case of a method Equal, without the cost of a reflected call
		return func(a, b reflect.Value) bool {
			return sameTime(*a.Addr().Interface().(*time.Time), *b.Addr().Interface().(*time.Time))
		}
	case t.ConvertibleTo(timeType): // a time in a format of the program's own, which has lost the method
		return func(a, b reflect.Value) bool {
			return sameTime(a.Convert(timeType).Interface().(time.Time), b.Convert(timeType).Interface().(time.Time))
		}
	case t == reflect.TypeFor[big.Float]():
		return func(a, b reflect.Value) bool {
			return sameFloat(a.Addr().Interface().(*big.Float), b.Addr().Interface().(*big.Float))
		}
	case t.PkgPath() == "math/big": // the Cmp of any other type may order by one field, and say nothing of the rest
		return comparedBy(t, "Cmp", 0)
	case t == rawType || t == numberType: // encoding/json compacts the one, and writes 0 for the other if it is empty
		return func(a, b reflect.Value) bool {
			if a.Len() == 0 && b.Len() == 0 { // omitempty has left it out
				return true
			}
			first, _ := json.Marshal(a.Interface())
			second, _ := json.Marshal(b.Interface())
			return bytes.Equal(first, second)
		}
	}
	return comparedBy(t, "Equal", true)
}

// comparedBy returns the equality that a method gives, by its result for equal values, or nil.
func comparedBy(t reflect.Type, method string, same any) equality {
	if !has(t, jsonMarshaler) && !has(t, textMarshaler) && !has(t, binaryMarshaler) {
		return nil // its Equal may well compare no more than an id
	}
	m, ok := reflect.PointerTo(t).MethodByName(method)
	if !ok || m.Type.NumIn() != 2 || pointee(m.Type.In(1)) != t || m.Type.NumOut() != 1 || m.Type.Out(0) != reflect.TypeOf(same) {
		return nil
	}
	return func(a, b reflect.Value) bool {
		if m.Type.In(1) != t {
			b = b.Addr()
		}
		return m.Func.Call([]reflect.Value{a.Addr(), b})[0].Interface() == same
	}
}

// NodeZone stands for the local zone of a node that is set to UTC, in a test on a machine that may not be.
var NodeZone = values.NodeZone

// sameTime also compares the offsets, on which the date depends. UTC and the local zone are what a time has if nobody chose one.
func sameTime(was, is time.Time) bool {
	_, before := was.Zone()
	_, after := is.Zone()
	return was.Equal(is) && (before == after || was.Location() == time.UTC || was.Location() == time.Local || was.Location() == NodeZone)
}

// sameFloat also compares what decides how later sums are rounded. A precision of 0 is none yet.
// JSON raises a low one, such as big.NewFloat gives, and a stamp's originals bring that back.
func sameFloat(was, is *big.Float) bool {
	return was.Cmp(is) == 0 && (was.Prec() == is.Prec() || was.Prec() == 0 || was.Prec() < jsonPrecision && is.Prec() == jsonPrecision) && was.Mode() == is.Mode()
}
