package clientjson

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/values"
)

// fit is one of the types that a body fits.
type fit struct {
	value      any                // a pointer
	conversion *values.Conversion // nil for the present type
	gaps       gaps
}

// DecodeAnyForm is [DecodeRequest] for a type that is converted from earlier ones. It reads the body as the type that it was
// written from. It never guesses: where several may have written it, they must agree. If none fits, the error is the likeliest one's.
func DecodeAnyForm(data []byte, into any, earlier []values.Conversion) error {
	if len(earlier) == 0 {
		return DecodeRequest(data, into)
	}
	t := reflect.TypeOf(into).Elem()
	fits, err := fitsOf(data, t, earlier)
	if len(fits) == 0 {
		return err
	}
	likeliest := slices.DeleteFunc(slices.Clone(fits), func(f fit) bool {
		return slices.ContainsFunc(fits, func(other fit) bool { return other.gaps.fewer(f.gaps) })
	})
	for i, f := range likeliest {
		value, err := f.value, error(nil)
		if f.conversion != nil {
			value = reflect.New(t).Interface()
			err = f.conversion.Apply(f.value, value)
		}
		switch {
		case i == 0 && err != nil:
			return fmt.Errorf("as a %v: %w", f.conversion.From, err)
		case i == 0:
			reflect.ValueOf(into).Elem().Set(reflect.ValueOf(value).Elem())
		case err != nil || !values.Equal(into, value):
			return errors.New("it could be in either of two forms that the message has had, which mean different things: leave no field out")
		}
	}
	return nil
}

func fitsOf(data []byte, t reflect.Type, earlier []values.Conversion) (fits []fit, err error) {
	for i := range len(earlier) + 1 {
		f := fit{gaps: gaps{}}
		if i > 0 {
			f.conversion, t = &earlier[i-1], earlier[i-1].From
		}
		f.value = reflect.New(t).Interface()
		switch misfit := schemaOf(t).decodeFully(data, f.value, request, f.gaps); {
		case misfit == nil:
			fits = append(fits, f)
		case errors.Is(misfit, ErrVastNumber): // it may be of this form, so no other may take it
			return nil, misfit
		case err == nil || countUnknown(misfit) < countUnknown(err):
			err = misfit // the client means this form, and can do more with its error
		}
	}
	return fits, err
}

func countUnknown(err error) int {
	if unknown, ok := errors.AsType[*UnknownField](err); ok {
		return 1 + unknown.Others
	}
	return 0
}
