package actor

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/app"
	"github.com/keelhaul/keelhaul/internal/schema"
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
// These are stored without a version. So each is read as New if that loses nothing, and
// otherwise as the first Old that loses nothing. The JSON must tell the two apart:
// whenever a field's meaning changes, give it a new name.
//
// A client's body is read as an Old if that knows more of its fields than New does.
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
			if before.to == c.to && !schema.Distinct(c.from, before.from) {
				return fmt.Errorf("a stored %v would be read as a %v, and not converted: give the field that has changed a new name in JSON, and list the earliest type first", c.from, before.from)
			}
		}
	}
	return nil
}

// decode reads a stored value. For errors, what names it and where names the function that takes its conversions.
func (cs conversions) decode(data []byte, into any, what, where string) error {
	err := schema.Decode(data, into)
	if err == nil {
		return nil
	}
	t := reflect.TypeOf(into).Elem()
	for _, c := range cs {
		if old := reflect.New(c.from).Interface(); c.to == t && schema.Decode(data, old) == nil {
			if err := c.apply(old, into); err != nil {
				return fmt.Errorf("cannot convert %s from %v to %v: %w", what, c.from, t, err)
			}
			return nil
		}
	}
	return fmt.Errorf("cannot read %s as %v; if the type has changed, keep the old one and give %s an actor.Convert(func(Old) (%s, error)), %s: %w",
		what, t, where, t.Name(), orDrop, perhapsNewer(err))
}

// decodeRequest reads a client's body, as whichever type ignores the fewest of its fields.
func (cs conversions) decodeRequest(body []byte, into any) error {
	err := schema.DecodeRequest(body, into)
	if len(cs) == 0 {
		return err
	}
	fewest := schema.CountUnknown(body, reflect.TypeOf(into).Elem())
	var convert func() error
	for _, c := range cs {
		unknown := schema.CountUnknown(body, c.from)
		if unknown > fewest || unknown == fewest && err == nil {
			continue
		}
		old := reflect.New(c.from).Interface()
		if oldErr := schema.DecodeRequest(body, old); oldErr == nil || unknown < fewest {
			fewest, err, convert = unknown, oldErr, func() error { return c.apply(old, into) }
		}
	}
	if err != nil || convert == nil {
		return err
	}
	return convert()
}

const orDrop = "or to discard a field give it the type actor.Dropped"

// perhapsNewer marks an error that an upgrade may end by itself, so that clients retry.
func perhapsNewer(err error) error {
	if unknown, ok := errors.AsType[*schema.UnknownField](err); ok {
		return fmt.Errorf("%v; if a later release added it, %w, or to roll back declare it here too", unknown, app.ErrNewer)
	}
	return err
}
