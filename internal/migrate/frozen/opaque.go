package frozen

import (
	"bytes"
	"encoding/json"
	"reflect"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// opaque checks the JSON of a type that decodes itself. Its fields say nothing about
// that, so the test is that once it has read the JSON, it writes all of it again.
func (f *fitting) opaque(n *node) error {
	data, err := f.dec.ReadValue()
	var marked []byte
	if err != nil || n.typ == rawType {
		return err
	} else if f.from == stored {
		marked, data = data, app.Unmarked(data)
	}
	if f.quoted && n.form == structural && data.Kind() == '"' { // encoding/json takes the quotes off for the unmarshaler
		text, _ := tree(data).(string)
		data = []byte(text)
	}
	c := coding{n.typ, json.Unmarshal, json.Marshal, f.shared}
	return f.rewrite(data, marked, c)
}

// coding is a type's own way to and from JSON. Both functions take a pointer to it.
type coding struct {
	typ       reflect.Type
	unmarshal func([]byte, any) error
	marshal   func(any) ([]byte, error)
	shared    sharing // by the readings of the JSON as it was given
}

// read gives the type a copy of the bytes, which it may keep or change.
func (c coding) read(data []byte) (any, error) {
	value := reflect.New(c.typ).Interface()
	return value, c.unmarshal(bytes.Clone(data), value)
}

// rewrite compares JSON with what a value that has been read from it writes. If it was stored with marks, those are in marked.
func (f *fitting) rewrite(data, marked []byte, c coding) error {
	value, err := c.read(data)
	if err != nil {
		return err
	}
	again, err := c.marshal(value)
	if err != nil && f.from != request || bytes.Equal(data, again) {
		return err
	}
	p := probe{coding: c, given: tree(data), size: len(data), stored: f.from != request, evidence: evidenceIn(marked)}
	return f.lost(&p, value, again)
}

func (f *fitting) noteGaps(found divergences) {
	for _, d := range found {
		if d.how == gained || d.how == lacking && d.value == nil {
			f.gap(len(d.at), d.at.name(), d.how)
		}
	}
}
