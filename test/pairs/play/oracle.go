package play

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"math/big"
	"reflect"
	"slices"
	"strconv"
	"time"
)

// The oracle answers two questions, from Go values and the generator's tags alone. What has a reader lost of a value?
// And does docs/stored-values.md promise that it can be read? Any other refusal is allowed.

// lost says where a value that was read differs from what was written, or returns "".
func lost(path string, wrote, read reflect.Value) string {
	differs := func() string { return fmt.Sprintf("%s: %s is read as %s", path, show(wrote), show(read)) }
	switch kind := kindOf(wrote.Type()); {
	case absent(wrote):
		if !absent(read) && !(read.Kind() == reflect.Slice && read.Len() == 0) {
			return differs()
		}
	case absent(read):
		if optional(wrote) || !empty(wrote) {
			return differs()
		}
	case wrote.Kind() == reflect.Pointer || read.Kind() == reflect.Pointer:
		return lost(path, reflect.Indirect(wrote), reflect.Indirect(read))
	case kind == reflect.Struct && kindOf(read.Type()) == kind:
		return lostOfFields(path, fieldsOf(wrote), fieldsOf(read))
	case empty(wrote) && empty(read):
	case kind != kindOf(read.Type()):
		return differs()
	case kind == reflect.Invalid:
		if !sameLeaf(wrote, read) {
			return differs()
		}
	case wrote.Len() != read.Len():
		return differs()
	default:
		for key, value := range wrote.Seq2() {
			var other reflect.Value
			if kind == reflect.Slice {
				other = read.Index(int(key.Int()))
			} else if other = read.MapIndex(key); !other.IsValid() {
				return differs()
			}
			if loss := lost(path+"[]", value, other); loss != "" {
				return loss
			}
		}
	}
	return ""
}

func lostOfFields(path string, wrote, read fields) (loss string) {
	for _, w := range wrote {
		switch r, ok := read.find(w.id); {
		case !ok && !empty(w.value):
			return fmt.Sprintf("%s.%s: %s is gone", path, w.name, show(w.value))
		case ok && !r.dropped() && !w.dropped():
			loss = cmp.Or(loss, lost(path+"."+w.name, w.value, r.value))
		}
	}
	for _, r := range read {
		if w, ok := wrote.find(r.id); (!ok || w.dropped()) && !empty(r.value) {
			return fmt.Sprintf("%s.%s: %s is made up", path, r.name, show(r.value))
		}
	}
	return loss
}

// losesEmpty reports whether a reader has passed over a list or a map that was empty and not nil. Only the present form keeps those apart.
func losesEmpty(wrote, read reflect.Value) bool {
	return !drops(read.Type()) && hasField(wrote, func(w field) bool {
		return w.keptEmpty() && !hasField(read, func(r field) bool { return r.id == w.id })
	})
}

// optional reports whether v's type tells no value from zero.
func optional(v reflect.Value) bool {
	return v.Kind() == reflect.Pointer || v.Kind() == reflect.Interface || v.Type() == reflect.TypeFor[Optional]()
}

func absent(v reflect.Value) bool { return optional(v) && v.IsZero() }

// empty reports whether v is what a type without it would leave behind. An empty slice or map counts as nil.
func empty(v reflect.Value) bool {
	switch {
	case kindOf(v.Type()) == reflect.Struct:
		return !slices.ContainsFunc(fieldsOf(v), func(f field) bool { return !empty(f.value) })
	case v.Type() == reflect.TypeFor[json.RawMessage]():
		return v.Len() == 0 || string(v.Bytes()) == "null"
	case v.Kind() == reflect.Slice || v.Kind() == reflect.Map:
		return v.Len() == 0
	}
	return v.IsZero() || v.Interface() == any(json.Number("0"))
}

func sameLeaf(wrote, read reflect.Value) bool {
	raw := reflect.TypeFor[json.RawMessage]()
	var text string
	switch {
	case wrote.CanFloat() && read.CanFloat() && wrote.Float() == read.Float():
		return true
	case wrote.Kind() == reflect.Slice && read.Kind() == reflect.Slice && bytes.Equal(wrote.Bytes(), read.Bytes()):
		return true
	case wrote.Type() == raw && read.Type() != raw && json.Unmarshal(wrote.Bytes(), &text) == nil:
		return text == meaning(read)
	case wrote.Type() != raw && read.Type() == raw && empty(wrote):
		return meaning(read) == `""`
	}
	return meaning(wrote) == meaning(read)
}

// meaning is the same for two leaves that hold the same number or text, whatever their types.
func meaning(v reflect.Value) string {
	switch leaf := v.Interface().(type) {
	case big.Int:
		return leaf.String()
	case Optional:
		if leaf.Value == nil {
			return "cleared"
		}
		return fmt.Sprint(*leaf.Value)
	case encoding.TextMarshaler:
		text, _ := leaf.MarshalText()
		return string(text)
	}
	switch {
	case v.CanInt():
		return strconv.FormatInt(v.Int(), 10)
	case v.CanFloat():
		return strconv.FormatFloat(v.Float(), 'f', -1, v.Type().Bits())
	case v.Kind() == reflect.Slice:
		return string(v.Bytes())
	}
	return fmt.Sprint(v.Interface())
}

func show(v reflect.Value) string {
	data, _ := json.Marshal(v.Interface())
	if absent(v) {
		data = []byte("nil")
	}
	return fmt.Sprintf("%v(%s)", v.Type(), data)
}

// promised reports whether a type must be able to read a value, with no conversion.
func promised(wrote reflect.Value, reader reflect.Type) bool {
	switch kind := kindOf(wrote.Type()); {
	case wrote.Type() == reader:
		return true
	case kind == reflect.Pointer && wrote.IsNil():
		return kindOf(reader) == reflect.Pointer
	case kind == reflect.Pointer:
		return promised(wrote.Elem(), reader)
	case kindOf(reader) == reflect.Pointer:
		return promised(wrote, reader.Elem())
	case kind != kindOf(reader):
		return false
	case kind == reflect.Invalid:
		return promisedLeaf(wrote, reader)
	case kind == reflect.Struct:
		// A member that is only for readers "may look like a later release's" to a type that does not write it.
		derives := reflect.TypeFor[interface{ Derives() }]()
		return (version > lastOldVersion || !wrote.Type().Implements(derives) || reader.Implements(derives)) && promisedFields(fieldsOf(wrote), fieldsOf(reflect.New(reader).Elem()))
	}
	for _, elem := range wrote.Seq2() {
		if !promised(elem, reader.Elem()) {
			return false
		}
	}
	return true
}

func promisedFields(wrote, reader fields) bool {
	gained := slices.ContainsFunc(reader, func(r field) bool { _, ok := wrote.find(r.id); return !ok && !r.dropped() })
	return !slices.ContainsFunc(wrote, func(w field) bool {
		switch r, ok := reader.find(w.id); {
		case w.dropped() || ok && r.dropped():
			return false
		case !ok:
			return gained || w.keptEmpty() || !omitted(w) && (version <= lastOldVersion || !w.value.IsZero()) // the first may be a rename
		case w.name != r.name || w.quoted != r.quoted && version <= lastOldVersion:
			return true
		case optional(w.value) && !optional(r.value) && r.omit != "" && !absent(w.value) && empty(reflect.Indirect(w.value)):
			return true // a pointer to zero, which the reader would omit
		case r.omit == "omitzero" && r.value.Type() == reflect.TypeFor[*time.Time]() && !absent(w.value) && empty(reflect.Indirect(w.value)):
			return true // omitzero asks the time behind the pointer, and would omit that too
		case r.omit == "omitzero" && !absent(w.value) && becomesZero(reflect.Indirect(w.value), r.value.Type()) && !onlyDropped(reflect.Indirect(w.value), r.value):
			return true // the same, within a struct that it would omit
		case r.omit == "omitzero" && w.value.Kind() == reflect.Pointer && !absent(w.value) && onlyDropped(w.value.Elem(), r.value):
			return true // a pointer to what is zero once its dropped fields are gone
		default:
			return !promised(w.value, r.value.Type())
		}
	})
}

// becomesZero reports whether a struct is not empty, and yet holds nothing but pointers to zero where a reader has no pointers, and what that has dropped.
func becomesZero(wrote reflect.Value, reader reflect.Type) bool {
	if kindOf(wrote.Type()) != reflect.Struct || kindOf(reader) != reflect.Struct || empty(wrote) {
		return false
	}
	return !slices.ContainsFunc(fieldsOf(wrote), func(w field) bool {
		if empty(w.value) {
			return false
		}
		r, ok := fieldsOf(reflect.New(reader).Elem()).find(w.id)
		return !ok || !(r.dropped() || optional(w.value) && !optional(r.value) && empty(reflect.Indirect(w.value)) || becomesZero(w.value, r.value.Type()))
	})
}

// onlyDropped reports whether a struct holds nothing but what a reader's struct has dropped.
func onlyDropped(wrote, reader reflect.Value) bool {
	return kindOf(wrote.Type()) == reflect.Struct && kindOf(reader.Type()) == reflect.Struct && !slices.ContainsFunc(fieldsOf(wrote), func(w field) bool {
		r, ok := fieldsOf(reader).find(w.id)
		return !empty(w.value) && !(ok && (r.dropped() || onlyDropped(w.value, r.value)))
	})
}

// omitted reports whether encoding/json leaves a field out.
func omitted(f field) bool {
	switch kind := f.value.Kind(); {
	case f.omit == "omitempty" && (kind == reflect.Slice || kind == reflect.Map):
		return f.value.Len() == 0
	case f.omit == "omitempty" && kind == reflect.Struct:
		return false
	}
	return f.omit != "" && f.value.IsZero()
}

// promisedLeaf holds for a number that stays the same number, and for an enum whose name the reader knows.
func promisedLeaf(wrote reflect.Value, reader reflect.Type) bool {
	enums := []reflect.Type{reflect.TypeFor[Status](), reflect.TypeFor[LaterStatus](), reflect.TypeFor[Lenient]()}
	if from, to := slices.Contains(enums, wrote.Type()), slices.Contains(enums, reader); from || to {
		return from && to && slices.Contains(statuses, meaning(wrote))
	}
	number := func(v reflect.Value) bool { return v.CanInt() || v.CanUint() || v.CanFloat() }
	return number(wrote) && number(reflect.Zero(reader)) && meaning(wrote.Convert(reader)) == meaning(wrote) &&
		wrote.Convert(reader).Convert(wrote.Type()).Equal(wrote)
}
