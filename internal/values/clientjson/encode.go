package clientjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"time"
	"unicode/utf8"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/values"
)

// EncodeRequest returns a client's body for a value, or for what a pointer points to, provided that a node would read an equal value from it.
func EncodeRequest(value any) ([]byte, error) {
	v, err := addressable(value)
	if err != nil {
		return nil, err
	}
	s := schemaOf(v.Type())
	if s.lossy != nil {
		return nil, s.lossy
	}
	data, err := s.show(v)
	if err != nil || !s.needsRoundTrip() {
		return data, err
	}
	back := reflect.New(v.Type()).Interface()
	if err := json.Unmarshal(bytes.Clone(data), back); err != nil {
		return nil, fmt.Errorf("it cannot be read back from its own JSON: %v", err)
	} else if err := values.CheckSent(v.Addr().Interface(), back); err != nil {
		return nil, err
	}
	return data, nil
}

// Show returns the JSON of a value, or of what a pointer points to, that goes to a client, and that the program will not read
// back. It must only be fit for any client to read, and say what the value says.
func Show(value any) ([]byte, error) {
	v, err := addressable(value)
	if err != nil {
		return nil, err
	}
	return schemaOf(v.Type()).show(v)
}

// addressable lets encoding go through a pointer, as decoding does. Given a bare value,
// encoding/json would pass over the marshalers of pointers, and write a big.Int as {}.
func addressable(value any) (reflect.Value, error) {
	v := reflect.ValueOf(value)
	if v.Kind() == reflect.Pointer {
		v = v.Elem()
	}
	if !v.IsValid() {
		return v, errors.New("it is nil")
	}
	return withAddress(v), nil
}

func withAddress(v reflect.Value) reflect.Value {
	if v.CanAddr() {
		return v
	}
	copied := reflect.New(v.Type()).Elem()
	copied.Set(v)
	return copied
}

// errTooDeep has the limit on clients' bodies. That leaves room for the levels that
// batches, pages and histories add, within the limits of the clients' decoders.
var errTooDeep = fmt.Errorf("it has a cycle, or nests more than %d levels deep: keep the parts in a slice, a map or a collection, and link them by index or key", api.MaxBodyDepth)

func (s *schema) show(v reflect.Value) ([]byte, error) {
	if s.direct {
		if data := s.writeDirectly(v); data != nil {
			return data, nil
		}
	}
	// This comes first, because encoding/json recurses without limit, and a stack overflow is fatal.
	inspected := s.unbounded || s.times
	if inspected {
		if err := s.inspect(v); err != nil {
			return nil, err
		}
	}
	data, err := json.Marshal(v.Addr().Interface())
	switch data = app.UnescapeMarkup(data); {
	case err != nil:
		return nil, err
	case (s.unbounded || s.custom) && api.TooDeep(data):
		return nil, errTooDeep
	case (s.dynamic || s.custom) && !utf8.Valid(data):
		return nil, errors.New("a MarshalJSON or a json.RawMessage in it gave invalid UTF-8")
	case !inspected && hasReplacement(data):
		return data, s.inspect(v)
	}
	return data, nil
}

// hasReplacement looks for U+FFFD, which encoding/json writes for invalid UTF-8:
// escaped or not, depending on the version of Go.
func hasReplacement(data []byte) bool {
	return bytes.Contains(data, []byte(`\ufffd`)) || bytes.Contains(data, []byte("\ufffd"))
}

// inspection visits the parts of a value that encoding/json would.
type inspection struct {
	// budget is how many more it may visit. Parts that are shared are written once
	// for each path to them, so a small value can have JSON of any size.
	budget int
}

// maxSteps bounds the recursion. It is more than the limit on depth, because
// pointers and interfaces take a step and are no level of JSON.
const maxSteps = 10 * api.MaxBodyDepth

func (s *schema) inspect(v reflect.Value) error {
	return (&inspection{budget: limits.Output}).visit(s.root, v, s.root.typ.String(), maxSteps)
}

func (in *inspection) visit(n *node, v reflect.Value, label string, steps int) error {
	if steps--; steps < 0 {
		return errTooDeep
	}
	if in.budget--; in.budget < 0 {
		return fmt.Errorf("it has more than %d parts, which no turn can write: move what grows into an actor.Collection", limits.Output)
	}
	if n.form == timestamp {
		return inspectTime(v, label)
	} else if n.form != structural {
		return nil
	}
	switch v.Kind() {
	case reflect.String:
		return inspectText(v, label)
	case reflect.Pointer:
		if !v.IsNil() {
			return in.visit(n.elem, v.Elem(), label, steps)
		}
	case reflect.Interface:
		if !v.IsNil() {
			return in.visit(schemaOf(v.Elem().Type()).root, v.Elem(), label, steps)
		}
	case reflect.Slice, reflect.Array:
		for i := 0; i < v.Len() && n.elem.typ.Kind() != reflect.Uint8; i++ {
			if err := in.visit(n.elem, v.Index(i), label, steps); err != nil {
				return err
			}
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			if err := inspectText(key, label); err != nil {
				return err
			} else if err := in.visit(n.elem, value, label, steps); err != nil {
				return err
			}
		}
	case reflect.Struct:
		for _, f := range n.fields {
			value, err := v.FieldByIndexErr(f.index)
			if err != nil {
				continue // it is in an embedded struct that is nil
			}
			if err := in.visit(f.node, value, f.label, steps); err != nil {
				return err
			}
		}
	}
	return nil
}

func inspectText(v reflect.Value, label string) error {
	if v.Kind() == reflect.String && !utf8.ValidString(v.String()) {
		return fmt.Errorf("%s has a string that is not UTF-8, which JSON would change: use []byte for bytes, and cut text between characters", label)
	}
	return nil
}

// inspectTime finds a zone that RFC 3339 cannot express, as many were before 1972.
// Go rounds the offset and keeps the clock reading, which makes it another instant.
func inspectTime(v reflect.Value, label string) error {
	t, _ := reflect.TypeAssert[time.Time](v)
	if _, offset := t.Zone(); offset%60 != 0 {
		return fmt.Errorf("%s is in a time zone whose offset is not whole minutes, which JSON would change: convert it to UTC", label)
	}
	return nil
}
