package actor

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

// Dropped is the type of a field that is being removed, along with its values. It reads
// whatever is stored under its name, and with omitzero, which it must have, writes nothing:
//
//	Fax actor.Dropped `json:"fax,omitzero"`
//
// Keep it for as long as anything stored may have the field, or a client may send it.
// To remove a whole [Collection], keep it in [Holds] with Dropped as the type of its values.
type Dropped = values.Dropped

// Conversion reads an earlier form of a stored value. [Convert] makes one.
type Conversion struct{ conversion values.Conversion }

// Convert is [Migrate] for all that is not state. Give it to [On] or [OnQuestion] for
// a message, to [OnAnswer] for a sequel or its reply, to [Holds] for a collection's
// values, and to [Service.Provide] for a request. Old is the type as it was.
//
// These are stored without a version, so the fields must tell the two apart: whenever a field's
// meaning changes, give it a new name. A value is read as the type that wrote it. If none is just like that,
// it is read as the one that loses nothing of it, and if several do, as the earliest. So list the earliest first.
// Keep each one: an item is rewritten only by [Collection.Put], and a repeating timer keeps its message.
//
// Where nothing tells two forms apart, they must come to the same value, or the turn fails. That is so for a value that has just New's fields
// but is from before a field that the conversion folds in, and for a field that has changed from one enum or decimal to another. Give such a field a new name.
// [SameMeaning] or [EarlierMeaning] settles the first case.
//
// A client's body is read as the type that it fits. If it fits both, as when that field was left out, they must
// come to the same New, or it gets 400. To rule that out, do not tag the new field omitempty or omitzero.
func Convert[Old, New any](convert func(Old) (New, error)) Conversion {
	return Conversion{values.Conversion{From: reflect.TypeFor[Old](), To: reflect.TypeFor[New](), Apply: func(old, into any) (err error) {
		*into.(*New), err = convert(*old.(*Old))
		return err
	}}}
}

func (c Conversion) addTo(o *options) { o.conversions = append(o.conversions, c) }

// conversions are those given to one registration, in order.
type conversions []Conversion

// to returns those that give some type.
func (cs conversions) to(t reflect.Type) (found []values.Conversion) {
	for _, c := range cs {
		if c.conversion.To == t {
			found = append(found, c.conversion)
		}
	}
	return found
}

// check reports a conversion that would never run, given the types that are read.
func (cs conversions) check(read ...reflect.Type) error {
	for i, given := range cs {
		c := given.conversion
		if !slices.Contains(read, c.To) {
			return fmt.Errorf("its actor.Convert gives a %v, and nothing of that type is read here: convert to %v", c.To, read[0])
		}
		for _, before := range append([]values.Conversion{{From: c.To}}, cs[:i].to(c.To)...) {
			if !clientjson.Distinct(c.From, before.From) && !cs.settlesATie(c, before.From) {
				return fmt.Errorf("a stored %v would be read as a %v, and not converted: give the field that has changed a new name in JSON, and list the earliest type first", c.From, before.From)
			}
		}
	}
	return nil
}

// settlesATie reports whether a conversion's type has only some of the fields of another, and of both the present type and an
// earlier one. It may have come before both, or between them, and only a conversion of its own can say what its values mean.
func (cs conversions) settlesATie(c values.Conversion, other reflect.Type) bool {
	within := func(t reflect.Type) bool { return !clientjson.Distinct(c.From, t) && clientjson.Distinct(t, c.From) }
	return within(other) && within(c.To) && slices.ContainsFunc(cs.to(c.To), func(earlier values.Conversion) bool { return within(earlier.From) })
}
