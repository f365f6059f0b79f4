package frozen

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/json"
	"errors"
	"reflect"
	"slices"
)

// Binary is a state that is stored in a form of its own. Readers still get JSON.
type Binary interface {
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

var (
	binaryMarshaler = reflect.TypeFor[encoding.BinaryMarshaler]()
)

// marshalBinary returns bytes that are the caller's own. The type may use its buffer again,
// and would then change a state that the host holds.
func marshalBinary(state any) ([]byte, error) {
	data, err := state.(Binary).MarshalBinary()
	return bytes.Clone(data), err
}

func unmarshalBinary(data []byte, state any) error { return state.(Binary).UnmarshalBinary(data) }

// DecodeState is the inverse of [EncodeState].
func DecodeState(data []byte, state any) error {
	value, st := cutStamp(data)
	form, digests := cutDigests(value)
	b, binary := state.(Binary)
	if !binary && len(form) == len(value) {
		return Decode(data, state)
	} else if !binary {
		return Decode(stamp{originals: st.originals}.on(slices.Clip(form)), state)
	}
	v := reflect.ValueOf(state).Elem()
	if err := decodeForm(form, b); err != nil {
		return err
	}
	own := sightOf(v.Type())
	own.second = st.program
	if len(form) < len(data) {
		own.shared = sharedIn(v, form)
	}
	asItsWriterSaw := func(in sight) bool { return checkFields(b, in, form, digests, st.occupied) == nil }
	if err := checkFields(b, own, form, digests, st.occupied); err != nil &&
		!slices.ContainsFunc(formerSights(own, digests, st.occupied), asItsWriterSaw) {
		return err
	}
	if err := cmp.Or(checkHidden(b, form, digests, st), checkGobKeys(b, form, st), checkProgramDigests(b, form, digests, st), checkDetails(b, form, st.details),
		checkHeldFields(b, own.shared, form, st.held)); err != nil {
		return err
	}
	return restoreOriginals(st.originals, v, scope{true, own.shared})
}

// checkFields holds a state that has been decoded to what its writer said of its fields.
func checkFields(state Binary, in sight, form, digests, occupied []byte) error {
	if err := checkDigests(state, in, form, digests); err != nil {
		return err
	}
	t := reflect.TypeOf(state).Elem()
	if err := checkOccupied(t, in, occupied); err != nil {
		// It may lack unexported fields that the form does not hold, such as a shared table.
		if in.mayLack = true; checkOccupied(t, in, occupied) != nil || !plainlyWritesAgain(state, form, false) {
			return err
		}
	}
	return checkFilled(state, in, form, occupied)
}

func decodeForm(data []byte, b Binary) error {
	// If it kept the host's bytes, the handler would change the state that its turn began from.
	if err := b.UnmarshalBinary(bytes.Clone(data)); err != nil {
		return err
	}
	if !bytes.HasPrefix(data, []byte("{")) || !json.Valid(data) {
		return nil // only the digests can show whether it has read all of that
	}
	// Either its binary form is JSON, or this was stored before it had one, and a
	// decoder that checks nothing has made something of it.
	if again, err := marshalBinary(b); err != nil || !json.Valid(again) {
		return errors.New("it was stored as JSON, and the type now has a binary form")
	}
	f, v := fitting{from: stored}, reflect.ValueOf(b).Elem()
	if err := f.rewrite(data, nil, coding{v.Type(), unmarshalBinary, marshalBinary, sharedIn(v, data)}); err != nil || f.unknown.count == 0 {
		return err
	}
	return f.unknown.first
}
