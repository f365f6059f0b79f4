package frozen

import (
	"bytes"
	"reflect"
)

// The releases up to version 8 gave a digest to a handler's copy of a shared table, just as to a map that the form holds. A reader with the
// table in that place tells the two apart by writing the form again. But with a checksum of a gob, or a clock, even the program that wrote it cannot.
// It must go on working, so it holds the table itself to the digest, as those releases did at each load.
//
// That enters the table, as each save of such a copy does. Any other program may have a goroutine that writes it, so
// one that is plainly not the writer waits instead.
//
// A table that has changed since looks just like a stored map that the reader passes over. A value from before cluster version 8
// is then judged as its own release judged it, by [derivedIn]. A later one waits.

// checkCopiedTables is [checkDigests] for a state that is not written as its form.
func checkCopiedTables(state Binary, in sight, form, digests []byte) error {
	t := reflect.TypeOf(state).Elem()
	reshaped := len(in.second) > 0 && !bytes.HasPrefix(in.second, layoutOf(t))
	if in.entersShared = true; reshaped || writesLess(state, form) || checkDigests(state, in, form, digests) != nil {
		return errNoPlace(t)
	}
	return nil
}

// writesLess reports whether a state's form lacks a field of a stored gob, or is shorter than any other stored form.
func writesLess(state Binary, form []byte) bool {
	var is, was gobField
	again, err := marshalBinary(state)
	if err == nil && is.addGob(again, 0, 0) && was.addGob(form, 0, 0) {
		return !is.hasFieldsOf(&was)
	}
	return err != nil || len(again) < len(form)
}

func (f *gobField) hasFieldsOf(stored *gobField) bool {
	for name, inner := range stored.within {
		if f.within[name] == nil || !f.within[name].hasFieldsOf(inner) {
			return false
		}
	}
	return true
}
