package schema

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
)

// opaque checks the JSON of a type that decodes itself. Its fields say nothing about
// that, so the test is that once it has read the JSON, it writes all of it again.
func (f *fitting) opaque(n *node) error {
	data, err := f.dec.ReadValue()
	if err != nil || n.typ == rawType {
		return err
	}
	if f.quoted && n.form == structural && data.Kind() == '"' { // encoding/json takes the quotes off for the unmarshaler
		text, _ := tree(data).(string)
		data = []byte(text)
	}
	return f.rewrite(data, coding{n.typ, json.Unmarshal, json.Marshal})
}

// coding is a type's own way to and from JSON. Both functions take a pointer to it.
type coding struct {
	typ       reflect.Type
	unmarshal func([]byte, any) error
	marshal   func(any) ([]byte, error)
}

// read gives the type a copy of the bytes, which it may keep or change.
func (c coding) read(data []byte) (any, error) {
	value := reflect.New(c.typ).Interface()
	return value, c.unmarshal(bytes.Clone(data), value)
}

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
	p := probe{coding: c, given: tree(data), size: len(data)}
	var found divergences
	found.find(p.given, tree(again), nil)
	for _, d := range found {
		if d.how == gained || d.how == lacking && d.value == nil {
			f.gap(len(d.at), d.at.name(), d.how)
		}
	}
	if f.from == request {
		return f.unread(found, &p)
	}

	lost := slices.DeleteFunc(slices.Clone(found), func(d divergence) bool {
		switch {
		case d.how != lacking:
			return d.how == gained
		case d.value == nil || d.at.dropped(c.typ):
			return true
		}
		// Either omitempty has left it out, or the type does not know it, and it may be a pointer's false.
		return empty(d.value) && p.knows(d.at)
	})
	lost = p.withoutDerived(lost)
	lost = p.withoutDerived(lost.withoutVarying(func() ([]byte, error) { return c.marshal(value) }, again))
	for _, d := range lost {
		if d.how == changed || found.gainedBeside(d.at) {
			return fmt.Errorf("the unmarshaler of %v reads the stored value as another, as if a part were renamed or retyped", c.typ)
		}
		f.unknown.add(d.at.name(), c.typ)
	}
	return nil
}

// unread finds the members of a client's JSON that a type passes over. Not to write one
// again proves nothing here, since a type may take more forms from clients than it writes.
func (f *fitting) unread(found divergences, p *probe) error {
	for i := 0; i < len(found); i++ {
		d := found[i]
		switch {
		case d.how == gained || d.at.dropped(p.typ):
		case d.how == lacking && !p.knows(d.at):
			if p.spent() {
				return fmt.Errorf("a %v does not write the fields that it was given, and they are too many to check: send it as it is written", p.typ)
			}
			f.unknown.add(d.at.name(), p.typ)
			return nil
		default:
			found.within(d.value, d.at)
		}
	}
	return nil
}

// tree decodes valid JSON, with its numbers exact.
func tree(data []byte) (value any) {
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.UseNumber()
	_ = dec.Decode(&value)
	return value
}

// divergence is a place at which JSON was not written as it was read.
type divergence struct {
	at    path
	how   how
	value any // that was read
}

type how uint8

const (
	changed how = iota
	lacking     // a member was read, and is not written
	gained      // a member is written that was not read
)

type divergences []divergence

func (ds *divergences) add(at path, how how, value any) {
	*ds = append(*ds, divergence{slices.Clone(at), how, value})
}

func (ds *divergences) find(was, is any, at path) {
	same := true
	switch was := was.(type) {
	case map[string]any:
		members, object := is.(map[string]any)
		if same = object || is == nil && !hasContent(was); !same {
			break
		}
		for _, name := range slices.Sorted(maps.Keys(was)) {
			if other, ok := members[name]; ok {
				ds.find(was[name], other, append(at, name))
			} else {
				ds.add(append(at, name), lacking, was[name])
			}
		}
		for name := range members {
			if _, ok := was[name]; !ok {
				ds.add(append(at, name), gained, nil)
			}
		}
	case []any:
		is, _ := is.([]any)
		if same = len(is) >= len(was); same {
			for i := range was {
				ds.find(was[i], is[i], append(at, i))
			}
		}
	case json.Number:
		is, _ := is.(json.Number)
		same = sameNumber(string(was), string(is))
	case nil:
		kind := reflect.ValueOf(is).Kind()
		same = is == nil || empty(is) && (kind == reflect.Map || kind == reflect.Slice)
	default:
		same = was == is
	}
	if !same {
		ds.add(at, changed, was)
	}
}

// within adds the outermost members of a value that was not written again.
func (ds *divergences) within(value any, at path) {
	switch value := value.(type) {
	case map[string]any:
		ds.find(value, map[string]any{}, at)
	case []any:
		for i, element := range value {
			ds.within(element, append(at, i))
		}
	}
}

// gainedBeside reports whether the object that lacks a member has gained another, as by a rename.
func (ds divergences) gainedBeside(member path) bool {
	return slices.ContainsFunc(ds, func(d divergence) bool {
		return d.how == gained && slices.Equal(d.at[:len(d.at)-1], member[:len(member)-1])
	})
}

// withoutVarying leaves out what a marshaler writes in different ways for one value, as one
// does that ranges over a map, or encrypts. Its output there proves no loss, and elsewhere it
// still does. A map of two keys keeps its order seven times in eight, hence the number of tries.
func (ds divergences) withoutVarying(write func() ([]byte, error), first []byte) divergences {
	for tries := 0; tries < 128 && len(ds) > 0; tries++ {
		next, err := write()
		if err != nil || bytes.Equal(first, next) {
			continue
		}
		var varying divergences
		varying.find(tree(first), tree(next), nil)
		regions, before := map[string]bool{}, len(ds)
		for _, v := range varying {
			regions[v.at.outsideArrays().key()] = true // elements may have changed places
		}
		if ds = slices.DeleteFunc(ds, func(d divergence) bool { return d.at.under(regions) }); len(ds) < before {
			tries = 0
		} else {
			tries += 1 + len(first)>>14 // this was dear
		}
	}
	return ds
}

func hasContent(object map[string]any) bool {
	for _, value := range object {
		if !empty(value) {
			return true
		}
	}
	return false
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
