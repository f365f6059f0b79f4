package schema

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"

	"github.com/go-json-experiment/json/jsontext"
)

// A tuple is a struct whose methods write its fields as a list. No name then says which element is whose, and a reader
// that has inserted a field takes the next one's for it. It writes those elements again, and more, as one does that has appended a field.
// So rule 8 of the [rules] asks where its fields are written, which shows in the elements that change with each.

// tupleLength is a reader's tuple, and how many elements are stored for it.
type tupleLength struct {
	writer, reader *shape
	stored         int
}

// mayShiftTuple reports whether a struct with methods has all the fields of its writer, which had methods too, and more.
func (s *shape) mayShiftTuple(writer *shape) bool {
	return s.own && writer.own && s.kind == kindStruct && writer.kind == kindStruct && len(writer.fields) > 1 && len(s.fields) > len(writer.fields) &&
		!slices.ContainsFunc(writer.fields, func(w *slot) bool { return s.field(w.name) == nil })
}

// tuple reads the list that is next. It fails if a new field is written only among the stored elements, and one of the writer's only beyond them.
func (r *rules) tuple(dec *jsontext.Decoder, writer, reader *shape, name string) error {
	data, err := dec.ReadValue()
	var stored []json.RawMessage
	if err != nil || json.Unmarshal(data, &stored) != nil {
		return err
	}
	judged := tupleLength{writer, reader, len(stored)}
	if r.tuples[judged] || len(stored) >= len(reader.fields) {
		return nil
	} else if r.tuples == nil {
		r.tuples = map[tupleLength]bool{}
	}
	r.tuples[judged] = true // a tuple has its fields in one order
	var inserted, shifted bool
	for _, f := range reader.fields {
		if changed := elementsOf(f, reader.typ, data, len(stored)); len(changed) > 0 && writer.field(f.name) == nil {
			inserted = inserted || slices.Max(changed) < len(stored)
		} else if len(changed) > 0 {
			shifted = shifted || slices.Min(changed) >= len(stored)
		}
	}
	if inserted && shifted {
		return fmt.Errorf("%v would misread the stored %.64q: a struct that is written as a list may gain fields only at its end", r.root, name)
	}
	return nil
}

// elementsOf reads a tuple, and returns the indexes of the elements that change with one of its fields. Only a plain number, flag, text or time is tried.
func elementsOf(f *slot, tuple reflect.Type, data []byte, stored int) (changed []int) {
	defer func() { _ = recover() }() // a marshaler need not expect the value
	value := reflect.New(tuple)
	if !slices.Contains([]shapeKind{kindNumber, kindFlag, kindText, kindTime}, f.kind) || f.embedded || f.own || json.Unmarshal(bytes.Clone(data), value.Interface()) != nil {
		return nil
	}
	written := func() (elements []json.RawMessage) {
		again, _ := json.Marshal(value.Interface())
		_ = json.Unmarshal(again, &elements) // or else there are none
		return elements
	}
	before := written()
	if len(before) <= stored {
		return nil // it has not grown, and may be a set or a queue, whose marshaler is best left alone
	} else if field := exposed(value.Elem().FieldByIndex(f.index)); !alterSlightly(field, 1) {
		disturb(field, 1)
	}
	after := written()
	for i := 0; i < len(before) && len(after) == len(before); i++ {
		if !bytes.Equal(before[i], after[i]) {
			changed = append(changed, i)
		}
	}
	return changed
}
