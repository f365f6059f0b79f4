package schema

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
)

// opaque checks the JSON of a type that encodes itself. Its fields say nothing about
// that, so the test is that once it has read the JSON, it writes all of it again.
func (f *fitting) opaque(t reflect.Type) error {
	data, err := f.dec.ReadValue()
	if err != nil || t == rawType {
		return err
	}
	value := reflect.New(t).Interface()
	if err := json.Unmarshal(bytes.Clone(data), value); err != nil {
		return err
	}
	return checkRewrite(data, func() ([]byte, error) { return json.Marshal(value) }, t, &f.unknown)
}

// checkRewrite compares JSON with what a value that has been read from it writes.
func checkRewrite(data []byte, write func() ([]byte, error), t reflect.Type, unknown *unknownFields) error {
	again, err := write()
	if err != nil || bytes.Equal(data, again) {
		return err
	}
	var lost losses
	lost.find(tree(data), tree(again))
	if !lost.changed && len(lost.fields) == 0 || varies(write, again) {
		return nil
	}
	for _, name := range lost.fields {
		unknown.add(name, t)
	}
	if lost.changed {
		return fmt.Errorf("the unmarshaler of %v reads the stored value as another, as if a part were renamed or retyped", t)
	}
	return nil
}

// varies reports whether a marshaler writes one value in different ways, as one does
// that ranges over a map, or encrypts. Its output then proves no loss. A map of two
// keys keeps its order seven times in eight, hence the number of tries.
func varies(write func() ([]byte, error), first []byte) bool {
	for range 64 {
		if next, _ := write(); !bytes.Equal(first, next) {
			return true
		}
	}
	return false
}

// tree decodes valid JSON, with its numbers exact.
func tree(data []byte) (value any) {
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.UseNumber()
	_ = dec.Decode(&value)
	return value
}

// losses is what one JSON value has, and another lacks.
type losses struct {
	fields  []string // that are missing
	changed bool     // a value, or the name of a field
}

func (l *losses) find(was, is any) {
	switch was := was.(type) {
	case map[string]any:
		is, _ := is.(map[string]any)
		kept, missing := 0, false
		for name, value := range was {
			if other, ok := is[name]; ok {
				kept++
				l.find(value, other)
			} else if !empty(value) { // which omitempty may have left out
				l.fields, missing = append(l.fields, name), true
			}
		}
		l.changed = l.changed || missing && (kept < len(is) || is == nil)
	case []any:
		is, _ := is.([]any)
		l.changed = l.changed || len(is) < len(was)
		for i := range min(len(was), len(is)) {
			l.find(was[i], is[i])
		}
	case json.Number:
		is, _ := is.(json.Number)
		l.changed = l.changed || !sameNumber(string(was), string(is))
	case nil:
		kind := reflect.ValueOf(is).Kind()
		l.changed = l.changed || is != nil && !(empty(is) && (kind == reflect.Map || kind == reflect.Slice))
	default:
		l.changed = l.changed || was != is
	}
}

func empty(value any) bool {
	switch value := value.(type) {
	case map[string]any:
		return len(value) == 0
	case []any:
		return len(value) == 0
	}
	return value == nil || value == false || value == "" || value == json.Number("0")
}
