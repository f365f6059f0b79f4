package clientjson

import (
	"bytes"
	"encoding/json"
	"reflect"
)

// opaque checks the JSON of a type that decodes itself. Its fields say nothing about
// that, so the test is that once it has read the JSON, it writes all of it again.
func (f *fitting) opaque(n *node) error {
	data, err := f.dec.ReadValue()
	if err != nil || n.typ == rawType || f.lenient && f.gaps == nil { // what it passes over still tells forms apart
		return err
	}
	if f.quoted && n.form == structural && data.Kind() == '"' { // encoding/json takes the quotes off for the unmarshaler
		text, _ := tree(data).(string)
		data = []byte(text)
	}
	c := coding{n.typ, json.Unmarshal, json.Marshal, f.shared}
	if kind := data.Kind(); f.from == request && (kind == '"' || kind == '0' && !mayBeRounded(data)) {
		return nil // it has no members to pass over
	} else if f.from == request {
		return f.rewriteBody(data, c)
	}
	return f.rewrite(data, c)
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

func (c coding) reads(data []byte) bool { _, err := c.read(data); return err == nil }

// rewrite compares JSON with what a value that has been read from it writes.
func (f *fitting) rewrite(data []byte, c coding) error {
	value, err := c.read(data)
	if err != nil {
		return err
	}
	again, err := c.marshal(value)
	if err != nil && f.from != request || bytes.Equal(data, again) {
		return err
	}
	p := probe{coding: c, given: tree(data), size: len(data), shown: f.from != request}
	if p.shown {
		return f.lost(&p, value, again)
	}
	var found divergences
	found.find(p.given, tree(again), nil)
	f.noteGaps(found)
	p.echo(found)
	return f.unread(found, &p)
}

func (f *fitting) noteGaps(found divergences) {
	for _, d := range found {
		if d.how == gained || d.how == lacking && d.value == nil {
			f.gap(len(d.at), d.at.name(), d.how)
		}
	}
}
