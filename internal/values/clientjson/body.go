package clientjson

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"strconv"
	"strings"
)

// A client's body may take forms that its type does not write. So a part with an
// unmarshaler is judged by what that reads.

// rewriteBody is [fitting.rewrite] for a part of a client's body.
func (f *fitting) rewriteBody(data []byte, c coding) error {
	c = f.digits.meter(c, data)
	small, ok := c.tamed(data)
	if !ok && !f.digits.affordsMessage() { // to read the original again may be slow already
		return ErrVastNumber
	}
	err := f.rewrite(small, c)
	if f.digits.exhausted() { // the probes have taken that error for the type's own
		return ErrVastNumber
	}
	return err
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
