package members

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
)

// Reading is an answer that a client has decoded, and that may have left a field zero whose value lies elsewhere.
//
// Where the JSON is encoding/json's own, it shows which fields are absent, and only those count. Beneath a MarshalJSON
// nothing says which member is which field, or which were left out, so doubt fails the read. There is doubt if each
// side has a Go field that the other lacks, and if a member has been passed over while some field there is zero.
type Reading struct {
	own   Outline
	data  []byte
	value reflect.Value
	// mayLack says that a field is absent, or that a marshaler may hide that.
	mayLack bool
	// shown and again are nil unless the reader's type writes other JSON than it has read.
	shown, again *names
	// known has the names in again, and those that the reader derives from fields which it does not get.
	known *names
}

// Read takes valid JSON and a pointer to what it has been decoded to. show gives the JSON of that, or nil if it has none.
// Read returns nil if the answer is sound whichever type wrote it.
func Read(data []byte, pointer any, show func(pointer any) []byte) *Reading {
	value := reflect.ValueOf(pointer).Elem()
	r := &Reading{own: Of(value.Type()), data: data, value: value}
	w := walk(data, r.own, nil)
	r.mayLack = w.absent || r.own.marshals()
	if !r.mayLack && !(w.hollow && w.surplus) {
		return nil
	}
	if again := show(pointer); !bytes.Equal(data, again) {
		r.shown, r.again = namesIn(data), namesIn(again)
		r.known = r.again
		if r.own.marshals() && !r.shown.within(r.again) {
			r.known = withDerived(namesIn(again), r.shown, value, show)
		}
	}
	return r
}

// Suspect reports whether the answer shows by itself that its writer has another type than its reader, and that this may matter.
func (r *Reading) Suspect() bool {
	return r.mayLack && !r.shown.within(r.known) || !r.again.within(r.shown)
}

// OmittedEnum names an enum that the answer has left out, or that a marshaler may have. The 0 that was
// read for it is right only if the writer had the same one.
func (r *Reading) OmittedEnum() string {
	if !slices.ContainsFunc(r.own, func(p Part) bool { return p.Zero != nil }) {
		return ""
	} else if name := walk(r.data, r.own, r.own).omitted; name != "" {
		return name
	}
	for _, at := range r.own.meetings(r.own) {
		if at.marshaled && r.own.part(at.mine).Zero != nil {
			return cmp.Or(at.name, "the whole")
		}
	}
	return ""
}

// ErrOtherWriter means that an outline does not account for the JSON. It may be another release's than the writer's.
var ErrOtherWriter = errors.New("it has a member that neither this program's type nor the node's has, and so a field that is " +
	"zero may have been renamed: build this program with the nodes' types, whose MarshalJSON must write the same members here as on a node")

// Check fails unless the outline of the answer's writer rules out that a zero is wrong.
func (r *Reading) Check(writer Outline) error {
	w := walk(r.data, r.own, writer)
	moved, renumbered, passedOver := w.moved, w.renumbered, !r.shown.within(r.known)
	if passedOver { // otherwise the reader shows no value there, and has missed none
		moved = cmp.Or(moved, w.vacated)
	}
	marshals := r.own.marshals() || writer.marshals()
	if marshals {
		moved = cmp.Or(moved, r.own.lackedBeneathMarshaler(writer))
		renumbered = cmp.Or(renumbered, r.own.renumberedBeneathMarshaler(writer))
	}
	isNew := func(f field) bool { return !f.dropped }
	switch {
	case renumbered != "":
		return fmt.Errorf("the node may leave out the field %q when it is 0, and its enum has another name for 0 than this program's: "+
			"build this program with the nodes' types", renumbered)
	case moved != "" && slices.ContainsFunc(writer.lackedBy(r.own), isNew):
		return fmt.Errorf("the node's type has no field %q, and has others that this program's lacks, so it may have moved: "+
			"build this program with the nodes' types", moved)
	case passedOver && w.foreign && (w.absent || w.hollow), passedOver && marshals && r.missesMember(writer, moved != ""):
		return ErrOtherWriter
	}
	return nil
}

func (o Outline) marshals() bool { return slices.ContainsFunc(o, Part.marshals) }

// lackedBeneathMarshaler names a field there that the writer lacks.
func (o Outline) lackedBeneathMarshaler(writer Outline) string {
	for _, f := range o.lackedBy(writer) {
		if f.marshaled {
			return f.name
		}
	}
	return ""
}

// renumberedBeneathMarshaler names an enum there that has another 0. No JSON shows whether a marshaler has written it.
func (o Outline) renumberedBeneathMarshaler(writer Outline) string {
	for _, at := range o.meetings(writer) {
		if at.marshaled && o.part(at.mine).renumbers(writer.part(at.theirs)) {
			return cmp.Or(at.name, "the whole")
		}
	}
	return ""
}
