package frozen

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
)

// JSON alone cannot say whether an absent member is a nil pointer or a field that is yet to be added. The writer's
// shape can. Where it differs from the reader's, these rules are held against the value:
//
//	The writer has                                  and the reader                     which then
//	1. a field, even an omitted one,                lacks it, and has a new one        fails, as for a rename
//	2. a null, other than a plain nil,              has no field for it                waits
//	3. a nil pointer, omitted or not,               has no pointer there               waits
//	4. a zero that differs from an absent value,    would omit it                      waits
//	5. an omitted zero,                             would write something else there   waits
//	6. text, bytes or raw JSON,                     takes it for another of the three  fails
//	7. any number of elements, or any keys,         would write others                 waits
//	8. a struct that it writes as a list,           has inserted a field into that     fails
//
// To wait is to return an [*UnknownField], since the writer may be a later release. A field that is [Dropped], on
// either side, breaks no rule. What the JSON shows by itself, such as an unknown member with a value, is left to [fitting].
//
// This type follows the names of members. JSON methods may choose other names, so beneath those each rule is also held
// against the Go fields, or against what the reader writes again:
//
//	1  [checkUnset], [witness.mayHideField]    4  [witness.mayEraseZero]
//	2  [witness.nullMayCount]                  5  [witness.fillsIn], [checkZeroNames]
//	3  [checkUnset]                            6  [described.checkRetypedStrings], [described.checkQuotes]
type rules struct {
	root        reflect.Type
	formerZeros map[*slot]bool        // the writer's fields to which rule 3 does not apply
	tuples      map[tupleLength][]int // see [tupleLength.insertedElements]
	waits       error                 // the first reason to
}

func checkRules(data, formerZeros []byte, writer, reader *shape) error {
	listed, err := listedIn(formerZeros, writer)
	r := rules{root: reader.typ, formerZeros: listed}
	return cmp.Or(err, r.value(decoderOf(data), writer, reader, ""), r.waits)
}

func decoderOf(data []byte) *jsontext.Decoder {
	return jsontext.NewDecoder(bytes.NewBuffer(data), syntaxOnly...)
}

func (r *rules) wait(name, format string) {
	if r.waits == nil {
		r.waits = &UnknownField{Name: name, In: r.root, because: fmt.Sprintf(format, name)}
	}
}

// value reads the JSON that is next. The name is that of the field which it lies in.
func (r *rules) value(dec *jsontext.Decoder, writer, reader *shape, name string) error {
	w, own := writer.pointee(), reader.pointee()
	next := dec.PeekKind()
	if w.kind == kindRaw && next != '"' { // nothing is known of what it holds
		w = withinRaw
	}
	switch {
	case own.kind == kindDropped || reader == unknownShape:
	case next == 'n' && writer.kind == kindPointer && reader.kind == kindStruct && (reader.own || reader.code && w.kind == kindStruct): // rule 3, where {} would pass for null
		if r.waits == nil && reader.writesObject() && !(&node{typ: reader.typ}).readsNull() {
			r.wait(name, readsNilAsZero)
		}
	case next == '"':
		text, err := dec.ReadValue() // an empty one is the same as any of the three, but raw JSON would keep its quotes
		if err == nil && (len(text) > len(`""`) || w.kind == kindBytes && own.kind == kindRaw) && confusesStrings(w, own) {
			return fmt.Errorf(misreadsString, r.root, name)
		}
		return err
	case next == '[' && own.mayShiftTuple(w): // rule 8
		return r.tuple(dec, w, own, name)
	case next == '{' && own.bare().kind == kindStruct:
		return r.object(dec, w, own)
	case (next == '{' || next == '[') && own.bare().elem != nil:
		count := 0
		err := eachIn(dec, func(key string) error {
			count++
			inWriter, _ := w.step(key)
			inReader, _ := own.step(key)
			return r.value(dec, inWriter, inReader, name)
		})
		if own.fixes(w) && count < own.detail-1 { // rule 7
			r.wait(name, "would fill up the stored list %.64q with zeros")
		}
		return err
	}
	return dec.SkipValue()
}

// withinRaw is the shape of the lists and objects of raw JSON.
var withinRaw = func() *shape {
	s := &shape{code: true}
	s.elem = s
	return s
}()

// fixes reports whether a shape is an array's or a struct's, where its writer could have any number of elements, or any keys.
func (s *shape) fixes(writer *shape) bool {
	return writer.isFree() && !(s.own && (has(s.typ, jsonMarshaler) || has(s.typ, textMarshaler))) && (s.isArray() || s.kind == kindStruct)
}

func (s *shape) isFree() bool {
	return s == withinRaw || !s.own && (s.kind == kindAny || s.kind == kindMap || s.kind == kindList && !s.isArray())
}

// eachIn visits the members of the object that is next, or the elements of the array, which have no names.
func eachIn(dec *jsontext.Decoder, visit func(name string) error) error {
	open, err := dec.ReadToken()
	for named := open.Kind() == '{'; err == nil && dec.PeekKind() != '}' && dec.PeekKind() != ']'; {
		if !named {
			err = visit("")
		} else if quoted, failed := dec.ReadValue(); failed != nil {
			err = failed
		} else {
			err = visit(string(unquoteName(quoted)))
		}
	}
	if err == nil {
		_, err = dec.ReadToken()
	}
	return err
}

// confusesStrings is rule 6. Where both sides have methods, those may well make up for the change, and the marks of strings decide.
func confusesStrings(writer, reader *shape) bool {
	switch {
	case reader.kind == kindRaw && writer.kind == kindText:
		return !writer.own
	case writer.code && reader.code:
		return false
	case reader.kind == kindRaw:
		return writer.kind == kindBytes
	case reader.kind == kindBytes && reader.own: // it may be raw JSON under another name
		return false
	case reader.kind == kindBytes:
		return !writer.own && (writer.kind == kindText || writer.kind == kindRaw || writer.kind == kindAny)
	}
	return writer.kind == kindBytes && !writer.own && !reader.own && (reader.kind == kindText || reader.kind == kindAny)
}

// changesQuotes is rule 6 for the option "string". Within a type that has methods, a field's tag counts if it gives just the member's name.
func changesQuotes(w, own *slot, member string) bool {
	plainText := func(f *slot) bool {
		return f.pointee().kind == kindText && !f.pointee().own && !f.hidden && f.name == member
	}
	return w.quoted != own.quoted && plainText(w) && plainText(own)
}

// object reads one into a struct.
func (r *rules) object(dec *jsontext.Decoder, writer, reader *shape) error {
	var seen, filled members
	fixed := writer.isFree()
	err := eachIn(dec, func(name string) error {
		inWriter, w := writer.step(name)
		inReader, own := reader.step(name)
		if seen.add(w); fixed {
			filled.add(own)
		}
		if w == nil && own != nil && writer.hiddenLike(own) != nil {
			w = writer.hiddenLike(own)
			inWriter = w.shape
		}
		switch null := dec.PeekKind() == 'n'; {
		case own == nil && null && !reader.code && !w.isPlainNil(): // rule 2; see also [witness.nullMayCount]
			r.wait(name, "has no field for the stored %.64q")
		case own == nil || own.kind == kindDropped:
		case own.omits && (fixed || !null && own.fixes(inWriter.pointee())): // rule 7
			return r.explicit(dec, inWriter, own, name)
		case w == nil:
		case null && (w.kind == kindPointer || w.kind == kindAny): // rule 3
			if own.omits && !own.nullable() && !own.own { // or else the JSON shows it
				r.wait(name, readsNilAsZero)
			}
		case changesQuotes(w, own, name): // rule 6
			return fmt.Errorf("%v would misread the stored %.64q, as if its tag had gained or lost the option \"string\"", r.root, name)
		case own.omits && (w.tellsAbsentFromZero(own) || losesPointer(w.shape, own.shape)): // rule 4
			return r.explicit(dec, inWriter, own, name)
		}
		return r.value(dec, inWriter, inReader, name)
	})
	// Methods may write other members than the fields say, unless each that was read has one.
	fixed = fixed && (!reader.own || len(filled.fields) > 0 && !filled.strange)
	for _, f := range reader.bare().fields {
		if fixed && !f.omitsZero() && !f.hidden && f.kind != kindDropped && !slices.Contains(filled.fields, f) { // rule 7
			r.wait(f.name, writesValueForNone)
		}
	}
	return cmp.Or(err, r.fields(writer.bareBeside(reader), reader.bareBeside(writer), &seen))
}

// explicit reads a member that the reader must not leave out.
func (r *rules) explicit(dec *jsontext.Decoder, writer *shape, own *slot, name string) error {
	value, err := dec.ReadValue()
	if err == nil && own.wouldOmit(value) {
		r.wait(name, omitsExplicitZero)
	}
	return cmp.Or(err, r.value(decoderOf(value), writer, own.shape, name))
}

const (
	misreadsString     = "%v would misread the stored %.64q, as if it were retyped between string and []byte, or to or from json.RawMessage"
	omitsExplicitZero  = "would leave out the stored %.64q, which its writer tells from no value"
	readsNilAsZero     = "would read the nil that is stored for %.64q as zero"
	writesValueForNone = "would write a value for the stored %.64q, which has none"
)

func errRenamed(in reflect.Type, lacking, gained *slot) error {
	return fmt.Errorf("%v has no field for the stored %.64q, and has one that is not stored, %q, as if it were renamed", in, lacking.name, gained.name)
}

// fields applies the rules that are about no member. If the struct itself was omitted, seen is nil.
func (r *rules) fields(writer, reader *shape, seen *members) error {
	for _, w := range writer.fields {
		omitted := seen.omits(w)
		switch own := reader.field(w.name); {
		case w.kind == kindDropped || own != nil && own.kind == kindDropped:
		case own == nil && !w.hidden && (omitted && w.omits || !writer.code && !reader.code): // rule 1
			if gained := reader.gainedOver(writer); gained != nil {
				return errRenamed(reader.typ, w, gained)
			} else if omitted && w.mayBeOptional(nil) && slices.ContainsFunc(successors(w, writer, reader), func(f *slot) bool { return w.mayBeOptional(f) && f.takesUnsetForZero(w) }) &&
				!reader.keepsUnset(w, writer) {
				r.wait(w.name, readsNilAsZero) // rule 3, where an unexported field may have the member
			}
		case own == nil || !omitted || r.formerZeros[w] && own.omitsZeroOf(w):
		case w.kind == kindStruct && own.kind == kindStruct:
			if err := r.fields(w.shape, own.shape, nil); err != nil {
				return err
			}
		case w.isArray() && own.isArray() && !w.own && !own.own:
			if err := r.omittedElements(w.name, w.elem, own.elem); err != nil {
				return err
			}
		case (w.tellsNilFromZero() || w.own && w.kind == kindStruct && !w.plainZero && !own.own) && !own.nullable(): // rule 3, also for an optional of the program's own
			if !own.isOptionalFor(w) {
				r.wait(w.name, readsNilAsZero)
			}
		case w.kind == kindText && !w.own && own.renamesZero(`""`): // rule 5
			r.wait(w.name, writesValueForNone)
		case (w.kind != own.kind || own.fixes(w.shape)) && !own.omitsZero() && !own.hidden && !own.writesZeroLike(w.shape): // rule 5
			r.wait(w.name, writesValueForNone)
		}
	}
	return nil
}

// omittedElements is [rules.fields] for those of an array that was left out, since all of them were zero.
func (r *rules) omittedElements(name string, writer, reader *shape) error {
	switch {
	case writer.own || reader.own || reader.kind == kindDropped:
	case writer.isArray() && reader.isArray():
		return r.omittedElements(name, writer.elem, reader.elem)
	case writer.kind == kindStruct && reader.kind == kindStruct:
		return r.fields(writer, reader, nil)
	case writer.tellsNilFromZero() && !reader.nullable(): // rule 3
		r.wait(name, readsNilAsZero)
	}
	return nil
}

// members are those of one object, by the writer's fields.
type members struct {
	fields  []*slot
	strange bool // one has no field
}

func (m *members) add(f *slot) {
	if m.strange = m.strange || f == nil; f != nil {
		m.fields = append(m.fields, f)
	}
}

// omits reports whether a field was left out for being zero.
func (m *members) omits(f *slot) bool {
	if m == nil {
		return !f.hidden
	} else if slices.Contains(m.fields, f) {
		return false
	}
	// A marshaler may leave out a nil whatever the tag says. But the field may also be a cache, or be written under another name.
	return f.omits && !f.hidden || f.code && !m.strange && f.kind == kindPointer && f.elem.kind < kindRaw && f.elem.kind != kindUnknown
}

// gainedOver returns a field that an earlier shape of the struct lacks, or nil.
func (s *shape) gainedOver(earlier *shape) *slot {
	for _, f := range s.fields {
		if !f.hidden && f.kind != kindDropped && earlier.field(f.name) == nil {
			return f
		}
	}
	return nil
}

// isPlainNil reports whether a null for the field, which may be nil itself, is read as no member at all would be.
func (f *slot) isPlainNil() bool {
	return f != nil && !f.omits && !f.code && f.nullable() && f.kind != kindRaw
}

// tellsAbsentFromZero reports whether a field may have been written with a value that another's omitempty or omitzero leaves out.
func (f *slot) tellsAbsentFromZero(other *slot) bool {
	return f.kind != other.kind && (f.tellsNilFromZero() || f.own && f.omits) || f.own && f.omits && !other.own && !other.mirrors(f.shape)
}

// mirrors reports whether a struct has a like field for each of another's. That one then has no flag to say that it is set.
func (s *shape) mirrors(writer *shape) bool {
	return s.kind == kindStruct && writer.kind == kindStruct && !slices.ContainsFunc(writer.fields, func(w *slot) bool {
		own := namesake(w, writer, s)
		return own == nil || own.kind != w.kind
	})
}

// losesPointer reports whether a struct that is zero to its reader may have held a pointer to zero.
func losesPointer(writer, reader *shape) bool {
	return reader.kind == kindStruct && slices.ContainsFunc(writer.fields, func(w *slot) bool {
		own := reader.counterpart(w.name)
		return own != nil && (w.mayBeOptional(own) || w.kind == kindStruct && slices.Contains(reader.fields, own) && losesPointer(w.shape, own.shape))
	})
}

// omitsZero is [slot.omits] for a reader's field, and knows that omitempty leaves out no array.
func (f *slot) omitsZero() bool {
	return f.omits && (!f.isArray() || f.embedded || slices.Contains(strings.Split(f.tag.Get("json"), ",")[1:], "omitzero"))
}

// wouldOmit asks encoding/json.
func (f *slot) wouldOmit(value []byte) bool {
	holder := reflect.New(reflect.StructOf([]reflect.StructField{{Name: "V", Type: f.typ, Tag: f.tag}}))
	if json.Unmarshal(bytes.Clone(value), holder.Elem().Field(0).Addr().Interface()) != nil && !(f.quoted && empty(tree([]byte(unquote(value))))) {
		return false
	}
	written, _ := json.Marshal(holder.Interface())
	return string(written) == "{}"
}

var zeros = map[shapeKind]string{kindFlag: "false", kindNumber: "0", kindText: `""`, kindTime: `"0001-01-01T00:00:00Z"`}

// writesZeroLike reports whether the zero of this shape has the JSON that another's has. Null is like any.
func (s *shape) writesZeroLike(other *shape) bool {
	if s.nullable() {
		return true
	}
	written, _ := json.Marshal(reflect.New(s.typ).Interface())
	return string(written) == "null" || string(written) == zeros[other.kind]
}
