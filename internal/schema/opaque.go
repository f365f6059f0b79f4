package schema

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/keelhaul/keelhaul/internal/app"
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
	c := coding{n.typ, json.Unmarshal, json.Marshal}
	if kind := data.Kind(); f.from == request && (kind == '"' || kind == '0' && !mayBeRounded(data)) {
		return nil // it has no members to pass over
	} else if f.from == request {
		return f.rewriteBody(data, c)
	}
	return f.rewrite(data, marked, c)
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

func (c coding) reads(data []byte) bool { _, err := c.read(data); return err == nil }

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
	if p.stored {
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

// unread finds the members of a client's JSON that a type passes over. Not to write one
// again proves nothing here, since a type may take more forms from clients than it writes.
func (f *fitting) unread(found divergences, p *probe) error {
	changes := changedFields{probe: probe{coding: p.coding, given: p.given, size: p.size}, read: map[fieldID]bool{}}
	for i := 0; i < len(found); i++ {
		d := found[i]
		if d.how == gained || d.at.dropped(p.typ) {
			continue
		} else if err := p.misread(d); err != nil {
			return err
		}
		written, respelt := d.respelt()
		switch {
		case respelt && reflect.DeepEqual(d.value, written):
		case d.how == lacking && !p.knows(d.at):
			if p.spent() {
				return fmt.Errorf("a %v does not write the fields that it was given, and they are too many to check: send it as it is written", p.typ)
			}
			f.unknown.add(d.at.name(), p.typ)
			return nil
		case respelt:
			found.find(d.value, written, d.at)
		case d.how == changed && changes.ignores(d):
			f.unknown.add(d.at.member().name(), p.typ)
			return nil
		default:
			found.within(d.value, d.at)
		}
	}
	return nil
}

// misread reports the mistakes in a client's JSON that [fitting] refuses in a plain type, where an
// unmarshaler has let them through.
func (p *probe) misread(d divergence) error {
	if d.how == lacking {
		if _, respelt := d.respelt(); respelt { // it is judged beside what is written
			return p.givenTwice(d)
		}
		return cmp.Or(p.givenTwice(d), p.misfit(d.value, d.at))
	} else if err := p.misfit(d.value, d.at); err != nil {
		return err
	}
	switch given := d.value.(type) {
	case nil:
		if len(d.at) > 0 && d.at.in(p.typ) == nil {
			return p.errNull(d.at)
		}
	case json.Number:
		written, _ := d.written.(json.Number)
		rounded, err := given.Float64()
		if err == nil && !strings.ContainsAny(string(given), ".eE") && (sameNumber(string(written), strconv.FormatFloat(rounded, 'f', -1, 64)) ||
			sameNumber(string(written), strconv.FormatFloat(rounded, 'f', 0, 64))) {
			return fmt.Errorf("a %v would round the number at %.100v to a float64", p.typ, d.at)
		}
	}
	return nil
}

// givenTwice looks at the object that has a member, once, for two names that are read as one.
func (p *probe) givenTwice(d divergence) error {
	type spelling string // under which a member is written
	at := d.at[:len(d.at)-1]
	written, _ := d.written.(map[string]any)
	object, _ := at.of(p.given).(map[string]any)
	if p.distinct[at.key()] {
		return nil
	} else if p.distinct == nil {
		p.distinct = map[string]bool{}
	}
	p.distinct[at.key()] = true
	t, given := at.in(p.typ), map[any]bool{}
	for name := range object {
		var read any = name
		if t != nil && pointee(t).Kind() == reflect.Map {
			read = readKey(pointee(t).Key(), []byte(name))
		} else if _, exact := written[name]; exact {
			read = spelling(name)
		} else if other, found := folded(written, name); found {
			read = spelling(other)
		} else if t != nil && (path{name}).in(t) != nil { // omitempty has left it out
			read = strings.ToLower(name)
		}
		if given[read] {
			return fmt.Errorf("%.64q is given twice, in different spellings", name)
		}
		given[read] = true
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
	// written is what stands in its place. For a member that is lacking, it is the object that lacks it.
	written any
}

// respelt returns what is written for a lacking member, under its name in another case.
func (d divergence) respelt() (written any, found bool) {
	if d.how != lacking {
		return nil, false
	}
	members, _ := d.written.(map[string]any)
	name, found := folded(members, d.at.name())
	return members[name], found
}

// folded finds the first member of a struct's object that has a name, in any case.
func folded(members map[string]any, name string) (first string, found bool) {
	if len(members) <= fewMembers {
		for other := range members {
			if strings.EqualFold(other, name) && (!found || other < first) {
				first, found = other, true
			}
		}
	}
	return first, found
}

type how uint8

const (
	changed how = iota
	lacking     // a member was read, and is not written
	gained      // a member is written that was not read
)

type divergences []divergence

func (ds *divergences) add(at path, how how, value, written any) {
	*ds = append(*ds, divergence{slices.Clone(at), how, value, written})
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
				ds.add(append(at, name), lacking, was[name], members)
			}
		}
		for name := range members {
			if _, ok := was[name]; !ok {
				ds.add(append(at, name), gained, nil, members[name])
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
		ds.add(at, changed, was, is)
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
