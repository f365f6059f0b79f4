package values

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// A value from before cluster version 11 is what its marshalers wrote, and nothing records what they meant by it.
// Two programs with the same Go fields can store the same bytes for different values, so no reader is right for both.
// Only the program's author knows whether the methods have changed, and the value is not read until they have said.

var unchanged sync.Map // by reflect.Type. Each instance of a generic type stores other types, and so needs its own word.

// DeclareUnchanged takes the program's word that a type's marshalers are those that wrote its values before cluster version 11.
func DeclareUnchanged(t reflect.Type) {
	for t.Kind() == reflect.Pointer && t.Name() == "" {
		t = t.Elem()
	}
	unchanged.Store(t, true)
}

// Marshalers are the types by whose methods a type's values from before cluster version 11 would be read.
// Of nested ones it has only the outermost. Words are left out: as in the present form, their text is their meaning.
type Marshalers struct {
	of    reflect.Type
	types []reflect.Type
	// unstored is set if such a value has a field that is now tagged as not stored, in a type that is not declared. The tag may be another library's.
	unstored error
}

// MarshalersOf takes the type of a whole value. Only a state's binary form was ever stored.
func MarshalersOf(t reflect.Type, state bool) Marshalers {
	m := Marshalers{of: t}
	if state && hasBinaryMethods(t) && builtIn[t] == 0 {
		m.types = append(m.types, t)
	} else {
		m.find(t, map[reflect.Type]bool{})
	}
	return m
}

func (m *Marshalers) find(t reflect.Type, seen map[reflect.Type]bool) {
	if seen[t] || builtIn[t] != 0 {
		return
	}
	seen[t] = true
	if hasJSONMethods(t) {
		if said, _ := declarationOf(t); !isWord(t) || said.forms != nil {
			m.types = append(m.types, t)
		}
		return
	}
	switch t.Kind() {
	case reflect.Map:
		m.find(t.Key(), seen)
		m.find(t.Elem(), seen)
	case reflect.Pointer, reflect.Slice, reflect.Array:
		m.find(t.Elem(), seen)
	case reflect.Struct:
		for f := range t.Fields() {
			if (f.IsExported() || f.Anonymous) && f.Tag.Get("json") != "-" {
				m.find(f.Type, seen)
				if _, isDeclared := declarationOf(t); !isDeclared && strings.Split(f.Tag.Get("store"), ",")[0] == "-" {
					m.unstored = Misfit{Why: fmt.Sprintf("would lose %v.%s, which was stored before cluster version 11, to its tag `store:\"-\"`: "+
						"remove the tag, or if that is meant, call actor.ByFields[%s]() in an init function", t, f.Name, shortName(t))}
				}
			}
		}
	}
}

// Stated returns an [Unstated] unless the program has answered for all of them.
// It returns a [Misfit] if a tag would lose a field.
func (m Marshalers) Stated() error {
	if err := Stated(m.of, m.types); err != nil {
		return err
	}
	return m.unstored
}

// Stated is the same for some types within a whole value's.
func Stated(whole reflect.Type, types []reflect.Type) error {
	missing := slices.DeleteFunc(slices.Clone(types), func(t reflect.Type) bool {
		_, ok := unchanged.Load(t)
		return ok
	})
	if len(missing) == 0 || ReadsOld(whole) {
		return nil
	}
	return Unstated(missing)
}

// Unstated lists types of which a program has not said whether their marshalers have changed.
type Unstated []reflect.Type

func (u Unstated) Error() string {
	var calls []string
	for _, t := range u {
		calls = append(calls, fmt.Sprintf("actor.UnchangedMarshalers[%s]()", shortName(t)))
	}
	slices.Sort(calls)
	return "a value from before cluster version 11 does not say what its marshalers meant, and would be misread if they have changed. " +
		"If neither they nor the types that they store have changed since the oldest such value was saved, call " + strings.Join(slices.Compact(calls), " and ") +
		` in an init function. If they have, see "Old values" in docs/upgrading.md`
}
