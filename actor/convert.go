package actor

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values/schema"
)

// Dropped is the type of a field that is being removed, along with its values. It reads
// whatever is stored under its name, and with omitzero, which it must have, writes nothing:
//
//	Fax actor.Dropped `json:"fax,omitzero"`
//
// Keep it for as long as anything stored may have the field.
type Dropped = schema.Dropped

// Conversion reads an earlier form of a stored value. [Convert] makes one.
type Conversion struct {
	from, to reflect.Type
	apply    func(old, into any) error // takes pointers
}

// Convert is [Migrate] for all that is not state. Give it to [On] or [OnQuestion] for
// a message, to [OnAnswer] for a sequel or its reply, to [Holds] for a collection's
// values, and to [Service.Provide] for a request. Old is the type as it was.
//
// These are stored without a version, so the fields must tell the two apart: whenever a field's
// meaning changes, give it a new name. A value is read as the type that wrote it. If neither is just like
// that, it is read as the one that loses nothing of it. If both do, as when that field was left out, it is
// read as the one that would have written just these fields. If both would, they must come to the same
// New, or the turn fails. To rule that out, do not tag the new field omitempty or omitzero.
//
// A client's body is read in the same way.
func Convert[Old, New any](convert func(Old) (New, error)) Conversion {
	return Conversion{reflect.TypeFor[Old](), reflect.TypeFor[New](), func(old, into any) (err error) {
		*into.(*New), err = convert(*old.(*Old))
		return err
	}}
}

func (c Conversion) addTo(o *options) { o.conversions = append(o.conversions, c) }

// conversions are those given to one registration, in order.
type conversions []Conversion

// check reports a conversion that would never run, given the types that are read.
func (cs conversions) check(read ...reflect.Type) error {
	for i, c := range cs {
		if !slices.Contains(read, c.to) {
			return fmt.Errorf("its actor.Convert gives a %v, and nothing of that type is read here: convert to %v", c.to, read[0])
		} else if err := schema.Check(c.from); err != nil {
			return err
		}
		for _, before := range slices.Concat(conversions{{from: c.to, to: c.to}}, cs[:i]) {
			if before.to == c.to && !schema.Distinct(c.from, before.from) && !cs.settlesATie(c, before) {
				return fmt.Errorf("a stored %v would be read as a %v, and not converted: give the field that has changed a new name in JSON, and list the earliest type first", c.from, before.from)
			}
		}
	}
	return nil
}

// settlesATie reports whether a conversion's type has only some of the fields of another, and of both the present type and an
// earlier one. It may have come before both, or between them, and only a conversion of its own can say what its values mean.
func (cs conversions) settlesATie(c, other Conversion) bool {
	within := func(t reflect.Type) bool { return !schema.Distinct(c.from, t) && schema.Distinct(t, c.from) }
	return within(other.from) && within(c.to) && slices.ContainsFunc(cs, func(earlier Conversion) bool { return earlier.to == c.to && within(earlier.from) })
}

// decode reads a stored value. For errors, what names it and where names the function that takes its conversions.
func (cs conversions) decode(data []byte, into any, what, where string) error {
	t := reflect.TypeOf(into).Elem()
	switch fits, err := cs.read(data, into, false); {
	case err == nil:
		return nil
	case fits:
		return fmt.Errorf("cannot convert %s to %v: %w", what, t, err)
	default:
		return errMisfit(t, what, where, err)
	}
}

// decodeUnchecked is [conversions.decode] for a call's request. Its writer does not know the provider's conversions, and so
// has not made sure that none could take it: see [conversions.encode]. So if the present type fits, and the stamp is of
// neither, an earlier form's fewer gaps are no proof, and the two must agree.
func (cs conversions) decodeUnchecked(data []byte, into any) error {
	err := cs.decode(data, into, "the stored request", "Provide")
	if err != nil || len(cs) == 0 || len(schema.ShapeIn(data)) == 0 {
		return err
	}
	t := reflect.TypeOf(into).Elem()
	readings, _ := cs.readings(data, t, false)
	if len(readings) < 2 || readings[0].conversion != nil || schema.Equal(into, readings[0].value) {
		return nil
	}
	if c := likeliest(readings, data)[0].conversion; c != nil && !schema.HasShapeOf(data, c.from) {
		return fmt.Errorf("cannot convert the stored request to %v: %w", t, errAmbiguous(t, c.from, false))
	}
	return nil
}

// judge is [conversions.decode] for a value that is only to be replaced. One that fits an earlier form need not convert.
func (cs conversions) judge(data []byte, t reflect.Type, what, where string) error {
	if len(cs) == 0 {
		return cs.decode(data, reflect.New(t).Interface(), what, where)
	} else if readings, err := cs.readings(data, t, false); len(readings) == 0 {
		return errMisfit(t, what, where, err)
	}
	return nil
}

func errMisfit(t reflect.Type, what, where string, err error) error {
	return fmt.Errorf("cannot read %s as %v; if the type has changed, keep the old one and give %s an actor.Convert(func(Old) (%s, error)), %s: %w",
		what, t, where, t.Name(), orDrop, perhapsNewer(err))
}

// reading is one of the types that some JSON fits.
type reading struct {
	value      any         // a pointer
	conversion *Conversion // nil for the present type
	gaps       schema.Gaps
}

// read decodes JSON as the type that it was written from, and converts it. It never guesses:
// where several may have written it, they must agree. If no type fits, the error is the present one's.
func (cs conversions) read(data []byte, into any, fromClient bool) (fits bool, err error) {
	t := reflect.TypeOf(into).Elem()
	if !slices.ContainsFunc(cs, func(c Conversion) bool { return c.to == t }) {
		if fromClient {
			return false, schema.DecodeRequest(data, into)
		}
		return false, schema.Decode(data, into)
	}

	readings, err := cs.readings(data, t, fromClient)
	var first reading
	for _, r := range likeliest(readings, data) {
		value, err := r.value, error(nil)
		if r.conversion != nil {
			value = reflect.New(t).Interface()
			err = r.conversion.apply(r.value, value)
		}
		switch {
		case first.value == nil && r.conversion != nil && err != nil:
			return true, fmt.Errorf("as a %v: %w", r.conversion.from, err)
		case first.value == nil:
			first = r
			reflect.ValueOf(into).Elem().Set(reflect.ValueOf(value).Elem())
		case err != nil || !schema.Equal(into, value):
			return true, errAmbiguous(reflect.TypeOf(first.value).Elem(), r.conversion.from, fromClient)
		}
	}
	if first.value == nil {
		return false, err
	}
	return true, nil
}

// likeliest returns the readings that have the fewest gaps. Of those, a form that the value's writer converted from gives way to any other.
func likeliest(readings []reading, data []byte) []reading {
	tied := slices.DeleteFunc(slices.Clone(readings), func(r reading) bool {
		return slices.ContainsFunc(readings, func(other reading) bool { return other.gaps.Fewer(r.gaps) })
	})
	superseded := func(r reading) bool { return r.conversion != nil && schema.Supersedes(data, r.conversion.from) }
	if slices.ContainsFunc(tied, func(r reading) bool { return !superseded(r) }) {
		return slices.DeleteFunc(tied, superseded)
	}
	return tied
}

// readings returns those of the types that may have written some JSON, and that it fits. The error is the likeliest one's.
func (cs conversions) readings(data []byte, t reflect.Type, fromClient bool) (readings []reading, err error) {
	forms, types := []*Conversion{nil}, []reflect.Type{t}
	for i, c := range cs {
		if c.to == t {
			forms, types = append(forms, &cs[i]), append(types, c.from)
		}
	}
	for i, may := range schema.Writers(data, types) {
		if !may {
			continue
		}
		value := reflect.New(types[i]).Interface()
		switch gaps, misfit := schema.Weigh(data, value, fromClient); {
		case misfit == nil && (i == 0 || fromClient || !forms[i].swallows(data, err)):
			readings = append(readings, reading{value, forms[i], gaps})
		case misfit == nil:
		case errors.Is(misfit, schema.ErrVastNumber): // it may be of this form, so no other may take it
			return nil, misfit
		case err == nil:
			err = misfit
		case fromClient && unknownFields(misfit) < unknownFields(err):
			err = misfit // the client means this form, and can do more with its error
		}
	}
	return readings, err
}

// swallows reports whether the conversion would drop a field that the present type lacks, and that the earlier one takes
// only because it takes any name, as a map does. That may be a later release's field. misfit is the present type's error.
func (c Conversion) swallows(data []byte, misfit error) bool {
	unknown, ok := errors.AsType[*schema.UnknownField](misfit)
	if !ok || schema.HasShapeOf(data, c.from) || !schema.TakesOnlyAsKey(c.from, unknown.Name) {
		return false
	}
	converted := func(data []byte) any {
		old, value := reflect.New(c.from).Interface(), reflect.New(c.to).Interface()
		if schema.Decode(data, old) != nil || c.apply(old, value) != nil {
			return nil
		}
		return value
	}
	with, without := converted(data), converted(schema.WithoutMember(data, unknown.Name))
	return with != nil && without != nil && schema.Equal(with, without)
}

// forms returns the types that [conversions.read] tries.
func (cs conversions) forms(t reflect.Type) []reflect.Type {
	types := []reflect.Type{t}
	for _, c := range cs {
		if c.to == t {
			types = append(types, c.from)
		}
	}
	return types
}

// decodedSize is [schema.DecodedSize] for all of those.
func (cs conversions) decodedSize(t reflect.Type, data []byte) (size int) {
	for _, form := range cs.forms(t) {
		size += schema.DecodedSize(form, data)
	}
	return size
}

func unknownFields(err error) int {
	if unknown, ok := errors.AsType[*schema.UnknownField](err); ok {
		return 1 + unknown.Others
	}
	return 0
}

func errAmbiguous(one, other reflect.Type, fromClient bool) error {
	if fromClient {
		return errors.New("it could be in either of two forms that the message has had, which mean different things: leave no field out")
	}
	return fmt.Errorf("its JSON could be that of a %v or of a %v, and actor.Convert makes them differ: if it was written by neither, add a Convert from the type that wrote it; or else have the newer type always write its new field, without omitempty or omitzero", one, other)
}

// stamping is what the cluster's version allows: see [app.Input].
type stamping struct{ shape, full, details bool }

// encode is [schema.Encode] for a value that will be read by these conversions. It fails if they would not give it back.
// That must not depend on its stamp, which a later release may match no better than it does an earlier form.
func (cs conversions) encode(value any, stamp stamping) ([]byte, error) {
	encode := schema.Encode
	if stamp.shape {
		encode = schema.EncodeStamped
	}
	data, err := encode(value)
	if err == nil && stamp.full {
		data = schema.WithZeroNames(data, value)
	}
	if err == nil && stamp.details {
		data = schema.WithKinds(data, value)
	}
	if err != nil || len(cs) == 0 {
		return data, err
	}
	t := app.TypeOf(value)
	if _, err = cs.read(app.Unstamped(data), reflect.New(t).Interface(), false); stamp.full {
		data = schema.WithPredecessors(data, cs.forms(t)[1:])
	}
	return data, err
}

const orDrop = "or to discard a field give it the type actor.Dropped"

// perhapsNewer marks an error that an upgrade may end by itself, so that clients retry.
func perhapsNewer(err error) error {
	if unknown, ok := errors.AsType[*schema.UnknownField](err); ok {
		return fmt.Errorf("%v; if a later release added it, %w, or to roll back declare it here too", unknown, app.ErrNewer)
	}
	return err
}
