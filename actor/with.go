package actor

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// With returns a definition with more parts, for a program that decides on those as it starts.
func With[S any](d Definition, more ...Part[S]) Definition {
	if parts, ok := d.parts.([]Part[S]); ok {
		d.parts = slices.Concat(parts, more)
	} else if compile := d.compile; compile != nil {
		d.compile = func(whole *program, parts any) (*app.Type, error) {
			t, err := compile(whole, parts)
			return t, errors.Join(err, fmt.Errorf("actor type %q: actor.With gives it parts for the state %v, and its own is %v", t.Name, reflect.TypeFor[S](), t.State))
		}
	}
	return d
}
