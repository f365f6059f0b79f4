package frozen

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// holdings count a value's strings, and its slices of bytes, by the text that encoding/json writes
// for them. No type says where a string in a marshaler's JSON came from, but these show it.
type holdings map[holding]int

type holding struct {
	text string
	mark byte
}

func holdingsOf(v reflect.Value, shared sharing) holdings {
	c := counting{held: holdings{}, shared: shared, seen: visits{}, budget: limits.Output}
	c.add(v, maxSteps)
	return c.held
}

type counting struct {
	held   holdings
	shared sharing
	seen   visits
	budget int
}

// add takes an addressable value. It follows no unexported pointer, which may lead to what other goroutines use.
func (c *counting) add(v reflect.Value, steps int) {
	kind := v.Kind()
	if c.budget--; c.budget < 0 || steps == 0 || c.shared.has(v) {
		return
	}
	switch {
	case kind == reflect.String && v.Len() > 0:
		c.held[holding{v.String(), textMark}]++
	case kind == reflect.Slice && v.Type().Elem().Kind() == reflect.Uint8:
		c.held[holding{base64.StdEncoding.EncodeToString(v.Bytes()), bytesMark}]++
		if v.Type() == rawType && bytes.HasPrefix(v.Bytes(), []byte(`"`)) {
			c.held[holding{unquote(v.Bytes()), textMark}]++
		}
	case kind == reflect.Slice || kind == reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() > reflect.Complex128; i++ { // not those of numbers
			c.add(v.Index(i), steps-1)
		}
	case kind == reflect.Map && c.seen.first(v.UnsafePointer(), v.Type()):
		for _, value := range v.Seq2() {
			c.add(withAddress(value), steps-1)
		}
	case kind == reflect.Pointer && !v.IsNil() && !guarded(v.Type()) && c.seen.first(v.UnsafePointer(), v.Type()), kind == reflect.Interface && !v.IsNil():
		c.add(withAddress(v.Elem()), steps-1)
	case kind == reflect.Struct && v.Type() != timeType:
		for i := range v.NumField() {
			f := v.Type().Field(i)
			hidden := !f.IsExported() && (f.Type.Kind() == reflect.Pointer && f.Type.Elem().Kind() == reflect.Struct || f.Type.Kind() == reflect.Interface)
			if mayHoldData(f) && !hidden && f.Tag.Get("json") != "-" {
				c.add(exposed(v.Field(i)), steps-1)
			}
		}
	}
}

// visits are the pointers and maps that a walk has followed.
type visits map[visit]bool

func (v visits) first(at unsafe.Pointer, t reflect.Type) bool {
	key := visit{was: at, typ: t}
	seen := v[key]
	v[key] = true
	return !seen
}

func unquote(quoted []byte) (text string) {
	_ = json.Unmarshal(quoted, &text) // it is a string of valid JSON
	return text
}

// checkMarks reports a string that was stored in one way, and that a value holds in the other instead.
func checkMarks(data []byte, v reflect.Value, shared sharing) error {
	held := holdingsOf(v, shared)
	all := maps.Clone(held)
	for start, end := nextString(data, 0); start >= 0; start, end = nextString(data, end) {
		if start == 0 || data[start-1] != textMark && data[start-1] != bytesMark {
			continue
		}
		stored := holding{unquote(data[start:end]), data[start-1]}
		other := holding{stored.text, textMark + bytesMark - stored.mark}
		if held[stored] > 0 {
			held[stored]--
		} else if stored.mark == bytesMark && all[stored] == 0 && all[holding{base64.StdEncoding.EncodeToString(data[start:end]), bytesMark}] > 0 {
			return fmt.Errorf("%v would take the base64 of stored bytes for raw JSON, as if a []byte were retyped to json.RawMessage", v.Type())
		} else if held[other] > 0 && !bytes.Contains(data, append([]byte{other.mark}, data[start:end]...)) {
			return fmt.Errorf("an unmarshaler in %v would misread what is stored, as if a part were retyped between string and []byte", v.Type())
		}
	}
	return nil
}
