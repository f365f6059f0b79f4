package values

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"
)

// No schema shows what a sealed type's methods mean by their bytes. So a release has them write a few values, which the gate
// records, and later releases must read. The values are made up: the record is shown and committed, and no erasure reaches it.

// Specimen is what a sealed type's methods wrote for two values that differ in one field. Its JSON is part of the disk format.
type Specimen struct {
	Field string `json:"field"`         // a [scalar]'s path
	Tag   string `json:"tag,omitempty"` // and its tag
	Value string `json:"value"`         // the JSON of what the field has in With, and has not in Without
	With  []byte `json:"with"`
	// Without is the same value but for that field.
	Without []byte `json:"without"`
	// Keyed says that the bytes may depend on a key, which a machine outside the cluster need not have.
	Keyed bool `json:"keyed,omitempty"`
}

// Specimens has those of each sealed type within a form, by its path.
type Specimens map[string][]Specimen

// With adds the other's for the paths that have none. The first stay, since they speak for the oldest values.
func (s Specimens) With(other Specimens) Specimens {
	if s.Has(other) {
		return s
	}
	all := Specimens{}
	for _, some := range []Specimens{other, s} {
		for path, specimens := range some {
			all[path] = specimens
		}
	}
	return all
}

// Has reports whether the other adds nothing.
func (s Specimens) Has(other Specimens) bool {
	for path := range other {
		if s[path] == nil {
			return false
		}
	}
	return true
}

// Unkeyed leaves out those that are [Specimen.Keyed].
func (s Specimens) Unkeyed() (plain Specimens) {
	for path, specimens := range s {
		if !slices.ContainsFunc(specimens, func(s Specimen) bool { return s.Keyed }) {
			plain = plain.With(Specimens{path: specimens})
		}
	}
	return plain
}

const (
	maxSpecimenBytes = 32 << 10 // for one schema
	// methodsWithin is how long a type's methods have for all their specimens. They may ask a service that is down.
	methodsWithin = 2 * time.Second
)

// Specimens returns those of the type that the codec writes.
func (c *Codec) Specimens() (all Specimens) {
	size := 0
	c.forms[0].eachLeaf(func(path string, leaf *node) {
		var kept []Specimen
		for _, s := range leaf.specimens() {
			if size+len(s.With)+len(s.Without) <= maxSpecimenBytes {
				kept, size = append(kept, s), size+len(s.With)+len(s.Without)
			}
		}
		if kept != nil {
			all = all.With(Specimens{path: kept})
		}
	})
	return all
}

// stuckTypes has those whose methods have run out of time. They are not tried again.
var stuckTypes sync.Map

// attempt calls the program's methods for each of some things, and returns what comes of that in time. A made-up value may
// be one that they never expected, so a panic proves nothing.
func attempt[In, Out any](t reflect.Type, things []In, try func(In) (Out, bool)) (results []Out) {
	if _, stuck := stuckTypes.Load(t); stuck || len(things) == 0 {
		return nil
	}
	late := time.NewTimer(methodsWithin)
	defer late.Stop()
	for _, thing := range things {
		done := make(chan Out, 1)
		go func() {
			defer close(done)
			defer func() { _ = recover() }()
			if result, ok := try(thing); ok {
				done <- result
			}
		}()
		select {
		case result, ok := <-done:
			if ok {
				results = append(results, result)
			}
		case <-late.C:
			stuckTypes.Store(t, true)
			return results
		}
	}
	return results
}

// makeSpecimens makes one for each field that comes back from the methods with either of two values.
func (n *node) makeSpecimens() []Specimen {
	if n.kind != kindSealed {
		return nil
	}
	all := scalarsOf(n.typ)
	return attempt(n.typ, all, func(s scalar) (Specimen, bool) {
		for others := range 3 { // the methods may want the other fields to be set
			for _, pair := range s.madeUp() {
				with, ok := n.written(s, pair[0], all, others)
				if !ok {
					continue
				} else if without, ok := n.written(s, pair[1], all, others); ok {
					again, _ := n.written(s, pair[0], all, others)
					hidden := s.typ.Kind() == reflect.String && !bytes.Contains(with, []byte(strings.Trim(pair[0], `"`)))
					return Specimen{s.path, s.tag, pair[0], with, without, hidden || !bytes.Equal(with, again)}, true
				}
			}
		}
		return Specimen{}, false
	})
}

// written returns the bytes for a field's value, if that comes back from them. The other fields are zero, or have the first of their nth pair.
func (n *node) written(s scalar, value string, all []scalar, nth int) (data []byte, ok bool) {
	defer func() { _ = recover() }()
	v, back := reflect.New(n.typ), reflect.New(n.typ)
	for _, other := range all {
		if pairs := other.madeUp(); nth > 0 && pairs != nil {
			other.set(v, pairs[min(nth, len(pairs))-1][0])
		}
	}
	if !s.set(v, value) {
		return nil, false
	}
	data, err := n.marshal(v.UnsafePointer())
	return data, err == nil && n.unmarshal(data, back.UnsafePointer()) == nil && s.holds(back, value)
}
