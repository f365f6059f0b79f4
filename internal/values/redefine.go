package values

import (
	"reflect"
	"slices"
)

// A conversion may leave just the stored fields that an earlier release had, with another meaning: a net weight has become
// a gross one. Then one form has two meanings, and only the conversion's release tells their values apart.

// Redefines reports whether a conversion gives another number for one that a release with just the present fields has saved.
// It takes those of the codec's earlier forms. One that drops or renames for clients does not, nor one that goes back.
func (c *Codec) Redefines(conversions []Conversion) bool {
	present := c.forms[0]
	before := &Codec{schema: schema{forms: c.forms[:1]}}
	before.stored = before.bytes()
	r, err := c.readingFor(before.stored)
	if err != nil || r.chosen[0] == 0 {
		return false
	}
	converted := func(s scalar, value string) (_ reflect.Value, changed bool) {
		saved, old, read := reflect.New(present.typ), reflect.New(c.forms[r.chosen[0]].typ).Interface(), reflect.New(present.typ)
		if !s.set(saved, value) || !isPositive(s.in(saved).Elem()) {
			return read, false
		}
		data, err := before.Encode(nil, saved.Interface())
		return read, err == nil && c.Decode(data, r.chosen[0], old) == nil && conversions[r.chosen[0]-1].Apply(old, read.Interface()) == nil && !s.holds(read, value)
	}
	return attempt(present.typ, scalarsOf(present.typ), func(s scalar) (scalar, bool) {
		return s, slices.ContainsFunc(s.madeUp(), func(pair [2]string) bool {
			one, changed := converted(s, pair[0])
			other, changedToo := converted(s, pair[1])
			return changed && changedToo && !s.in(one).Elem().Equal(s.in(other).Elem()) // or it has only set a limit
		})
	}) != nil
}

// GoFields is a hash of the Go fields and JSON names of the type that the codec writes.
func (c *Codec) GoFields() string { return hashOfFields(c.forms[0].typ) }

// HasOwnGoFields reports whether no earlier form with the same stored fields has those too.
func (c *Codec) HasOwnGoFields() bool {
	return !slices.ContainsFunc(c.forms[1:], func(f form) bool { return f.is(c.forms[0]) && hashOfFields(f.typ) == c.GoFields() })
}

// ReadsAlike reports whether one form would take the values of two schemas, and whether it would read the second's at all.
func (c *Codec) ReadsAlike(one, other []byte) (alike, readsOther bool) {
	a, err := c.readingFor(one)
	if err != nil {
		return false, false
	}
	b, err := c.readingFor(other)
	if err != nil {
		return false, false
	}
	form := a.chosen[0]
	return slices.Equal(a.chosen, b.chosen) && a.forms[form].distance()[0] == 0, b.forms[form].distance()[0] == 0
}
