package frozen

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

// tuple reads the list that is next. It fails if the reader has inserted a field, unless that makes no difference to this value.
func (r *rules) tuple(dec *jsontext.Decoder, writer, reader *shape, name string) error {
	data, err := dec.ReadValue()
	var stored []json.RawMessage
	if err != nil || json.Unmarshal(data, &stored) != nil || len(stored) >= len(reader.fields) {
		return err
	}
	t := tupleLength{writer, reader, len(stored)}
	if r.tuples == nil {
		r.tuples = map[tupleLength][]int{}
	}
	if _, judged := r.tuples[t]; !judged { // a tuple has its fields in one order
		r.tuples[t] = t.insertedElements(data)
	}
	if inserted := r.tuples[t]; inserted != nil && !t.keepsValues(data, stored, inserted) {
		return fmt.Errorf("%v would misread the stored %.64q: a struct that is written as a list may gain fields only at its end", r.root, name)
	}
	return nil
}

// insertedElements returns the indexes of the new fields, if one is written only among the stored elements, and one of the writer's only beyond them.
func (t tupleLength) insertedElements(data []byte) (gained []int) {
	var inserted, shifted bool
	for _, f := range t.reader.fields {
		if changed := elementsOf(f, t.reader.typ, data, t.stored); len(changed) > 0 && t.writer.field(f.name) == nil {
			inserted, gained = inserted || slices.Max(changed) < t.stored, append(gained, changed...)
		} else if len(changed) > 0 {
			shifted = shifted || slices.Min(changed) >= t.stored
		}
	}
	if !inserted || !shifted {
		return nil
	}
	return gained
}

// keepsValues reports whether the new fields are read as zero, and the others are written just as they were stored.
func (t tupleLength) keepsValues(data []byte, stored []json.RawMessage, inserted []int) bool {
	defer func() { _ = recover() }() // a marshaler need not expect the value
	value := reflect.New(t.reader.typ)
	if json.Unmarshal(bytes.Clone(data), value.Interface()) != nil || slices.ContainsFunc(t.reader.fields, func(f *slot) bool {
		return t.writer.field(f.name) == nil && !value.Elem().FieldByIndex(f.index).IsZero()
	}) {
		return false
	}
	var others []json.RawMessage
	for i, element := range writtenElements(value) {
		if !slices.Contains(inserted, i) {
			others = append(others, element)
		}
	}
	return slices.EqualFunc(others, stored, func(is, was json.RawMessage) bool { return reflect.DeepEqual(tree(is), tree(was)) })
}

// writtenElements takes a pointer to a tuple.
func writtenElements(value reflect.Value) (elements []json.RawMessage) {
	again, _ := json.Marshal(value.Interface())
	_ = json.Unmarshal(again, &elements) // or else there are none
	return elements
}

// elementsOf reads a tuple, and returns the indexes of the elements that change with one of its fields. Only a plain number, flag, text or time is tried.
func elementsOf(f *slot, tuple reflect.Type, data []byte, stored int) (changed []int) {
	defer func() { _ = recover() }() // a marshaler need not expect the value
	value := reflect.New(tuple)
	if !slices.Contains([]shapeKind{kindNumber, kindFlag, kindText, kindTime}, f.kind) || f.embedded || f.own || json.Unmarshal(bytes.Clone(data), value.Interface()) != nil {
		return nil
	}
	before := writtenElements(value)
	if len(before) <= stored {
		return nil // it has not grown, and may be a set or a queue, whose marshaler is best left alone
	} else if field := exposed(value.Elem().FieldByIndex(f.index)); !alterSlightly(field, 1) {
		disturb(field, 1)
	}
	after := writtenElements(value)
	for i := 0; i < len(before) && len(after) == len(before); i++ {
		if !bytes.Equal(before[i], after[i]) {
			changed = append(changed, i)
		}
	}
	return changed
}
