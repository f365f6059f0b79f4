package values

import (
	"encoding/json"
	"reflect"
	"slices"
)

// Unshowable adds to [Compare], for a state or an item, the enums that some stored values lack, and whose 0 readers could not be given.
func (c *Codec) Unshowable(stored []byte) (misfits []Misfit) {
	r, err := c.readingFor(stored)
	if err != nil || r.chosen[0] != 0 {
		return nil
	}
	for _, path := range r.forms[0].unsetEnums {
		if c.forms[0].failsToShowZero("", path) {
			misfits = append(misfits, Misfit{Path: path, Why: "is not in such values, and its enum has no text for 0, so readers could not be given them: tag it omitempty, or convert", Refused: true})
		}
	}
	return misfits
}

// failsToShowZero follows a path to an enum. A marshaler or a method Loaded on the way may see to that, and a field that omits may leave it out.
func (n *node) failsToShowZero(at, path string) (fails bool) {
	if at == path && n.isEnum() {
		return n.rejectsZero()
	} else if len(at) > len(path) || at != path[:len(at)] || n.typ == nil || n.loaded || hasJSONMethods(n.typ) {
		return false
	}
	n.eachPart(at, func(next string, part *node) {
		left := slices.ContainsFunc(n.fields, func(f field) bool {
			return at+"."+f.name == next && (f.hidden || f.omits && (f.kind == kindWord || f.kind == kindStruct || f.kind == kindArray))
		})
		fails = fails || !left && part.failsToShowZero(next, path)
	})
	return fails
}

// findRejectsZero takes a panic for a refusal.
func (n *node) findRejectsZero() (rejects bool) {
	defer func() { rejects = recover() != nil || rejects }()
	_, err := json.Marshal(reflect.New(n.typ).Interface())
	return err != nil
}
