package frozen

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/values"
)

// Forms are a type, and those that it is converted from. They are numbered from 0, for the type itself.
type Forms struct {
	Type    reflect.Type
	Earlier []values.Conversion
	// Unchecked is for a call's request. Its writer did not know the provider's conversions, and so has not made sure that none could take it.
	Unchecked bool
}

// fit is one of the types that some JSON fits.
type fit struct {
	value any // a pointer
	form  int
	gaps  Gaps
}

func (fs Forms) typeOf(form int) reflect.Type {
	if form == 0 {
		return fs.Type
	}
	return fs.Earlier[form-1].From
}

// Read decodes JSON as the type that it was written from, and converts it. It never guesses:
// where several may have written it, they must agree. If no type fits, the error is the present one's.
func (fs Forms) Read(data []byte, into any) (fits bool, err error) {
	if len(fs.Earlier) == 0 {
		return false, Decode(data, into)
	}

	readings, err := fs.readings(data)
	var first fit
	for _, r := range fs.likeliest(readings, data) {
		value, err := r.value, error(nil)
		if r.form > 0 {
			value = reflect.New(fs.Type).Interface()
			err = fs.Earlier[r.form-1].Apply(r.value, value)
		}
		switch {
		case first.value == nil && r.form > 0 && err != nil:
			return true, fmt.Errorf("as a %v: %w", fs.typeOf(r.form), err)
		case first.value == nil:
			first = r
			reflect.ValueOf(into).Elem().Set(reflect.ValueOf(value).Elem())
		case err != nil || !Equal(into, value):
			return true, fs.errAmbiguous(first.form, r.form)
		}
	}
	if first.value == nil {
		return false, err
	}
	// If the present type fits, and the stamp is of neither, an earlier form's fewer gaps are no proof, and the two must agree.
	if fs.Unchecked && len(ShapeIn(data)) > 0 && len(readings) >= 2 && readings[0].form == 0 && !Equal(into, readings[0].value) &&
		first.form > 0 && !HasShapeOf(data, fs.typeOf(first.form)) {
		return true, fs.errAmbiguous(0, first.form)
	}
	return true, nil
}

// Judge fails unless some form can read a value.
func (fs Forms) Judge(data []byte) error {
	if SurelyFits(data, fs.Type) {
		return nil
	} else if len(fs.Earlier) == 0 {
		return Decode(data, reflect.New(fs.Type).Interface())
	} else if readings, err := fs.readings(data); len(readings) == 0 {
		return err
	}
	return nil
}

// AsWritten returns the form that [Forms.Read] reads a value as, and a pointer to it before its conversion.
func (fs Forms) AsWritten(data []byte) (form int, value any, err error) {
	if len(fs.Earlier) == 0 {
		value = reflect.New(fs.Type).Interface()
		return 0, value, Decode(data, value)
	}
	readings, err := fs.readings(data)
	if len(readings) == 0 {
		return 0, nil, err
	} else if len(readings) > 1 {
		if _, err := fs.Read(data, reflect.New(fs.Type).Interface()); err != nil {
			return 0, nil, err
		}
	}
	first := fs.likeliest(readings, data)[0]
	return first.form, first.value, nil
}

// likeliest returns the readings that have the fewest gaps. Of those, a form that the value's writer converted from gives way to any other.
func (fs Forms) likeliest(readings []fit, data []byte) []fit {
	tied := slices.DeleteFunc(slices.Clone(readings), func(r fit) bool {
		return slices.ContainsFunc(readings, func(other fit) bool { return other.gaps.Fewer(r.gaps) })
	})
	superseded := func(r fit) bool { return r.form > 0 && Supersedes(data, fs.typeOf(r.form)) }
	if slices.ContainsFunc(tied, func(r fit) bool { return !superseded(r) }) {
		return slices.DeleteFunc(tied, superseded)
	}
	return tied
}

// readings returns those of the types that may have written some JSON, and that it fits. The error is the likeliest one's.
func (fs Forms) readings(data []byte) (readings []fit, err error) {
	types := []reflect.Type{fs.Type}
	for _, c := range fs.Earlier {
		types = append(types, c.From)
	}
	for i, may := range Writers(data, types) {
		if !may {
			continue
		}
		value := reflect.New(types[i]).Interface()
		switch gaps, misfit := Weigh(data, value); {
		case misfit == nil && (i == 0 || !swallows(fs.Earlier[i-1], data, err)):
			readings = append(readings, fit{value, i, gaps})
		case misfit == nil:
		case err == nil:
			err = misfit
		}
	}
	return readings, err
}

// swallows reports whether a conversion would drop a field that the present type lacks, and that the earlier one takes
// only because it takes any name, as a map does. That may be a later release's field. misfit is the present type's error.
func swallows(c values.Conversion, data []byte, misfit error) bool {
	unknown, ok := errors.AsType[*UnknownField](misfit)
	if !ok || HasShapeOf(data, c.From) || !TakesOnlyAsKey(c.From, unknown.Name) {
		return false
	}
	converted := func(data []byte) any {
		old, value := reflect.New(c.From).Interface(), reflect.New(c.To).Interface()
		if Decode(data, old) != nil || c.Apply(old, value) != nil {
			return nil
		}
		return value
	}
	with, without := converted(data), converted(WithoutMember(data, unknown.Name))
	return with != nil && without != nil && Equal(with, without)
}

func (fs Forms) errAmbiguous(one, other int) error {
	return fmt.Errorf("its JSON could be that of a %v or of a %v, and actor.Convert makes them differ: if it was written by neither, add a Convert from the type that wrote it; or else have the newer type always write its new field, without omitempty or omitzero", fs.typeOf(one), fs.typeOf(other))
}

// LateVersion returns the index of the next of a state's types, one for each version, that has the very shape of a value's writer, or 0.
// The first type is that of the value's own version, and has failed to read it. A release that had forgotten its Migrate saved its new actors in the new type, but under the old version.
//
// That must have been a change which takes a Migrate. A field may be added, or a number widened, within a version, and such a state is still owed its own.
func LateVersion(data []byte, types []reflect.Type, misfit error) int {
	if _, lacks := errors.AsType[*UnknownField](misfit); lacks || HasShapeOf(data, types[0]) {
		return 0
	}
	return 1 + slices.IndexFunc(types[1:], func(t reflect.Type) bool { return HasShapeOf(data, t) && Distinct(types[0], t) })
}
