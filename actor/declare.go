package actor

import (
	"reflect"

	"github.com/keelhaul/keelhaul/internal/values"
)

// ByFields declares that the marshalers of T are only for clients, and that T is stored by its fields as a plain struct is.
// A struct, a slice or a map that has marshalers needs this or [ByMethods], unless it has both MarshalText and UnmarshalText. So does a state with a binary form.
// Call it from an init function. One call holds for all instances of a generic type.
//
// As anywhere, a field that is unexported or tagged `json:"-"` must be tagged `store:"name"` or `store:"-"`. Within T, an interface needs [Kinds].
//
// A stored T does not pass through its unmarshaler. To fill in what is not stored, give *T a method Loaded(). It is called
// on each T that a handler or a reader is given, also within the zero state. It may be called twice, and must change no stored field.
func ByFields[T any]() { values.ByFields(reflect.TypeFor[T]()) }

// ByMethods declares that T is stored as what its marshaler writes, as a cipher or a protocol buffer must be. Call it from an init function.
//
// The runtime cannot see into those bytes, so form is a name for their meaning. They are given only to a type with the same form and the same Go fields,
// or to one that lists that form as earlier. Whenever the fields change, or what the methods write or how they read it, choose a new name:
//
//	actor.ByMethods[Card]("card-2", "card-1") // Card's unmarshaler still reads card-1
//
// A state's binary methods come before its JSON methods. Of any other type's, those for JSON come first.
func ByMethods[T any](form string, earlier ...string) {
	values.ByMethods(reflect.TypeFor[T](), form, earlier...)
}

// NotStored stands for the tag `store:"-"` on a field of T that is tagged `json:"-"`, where T is a library's struct that you cannot change.
// The field is zero at each turn. Call it from an init function.
func NotStored[T any](field string) { values.DeclareNotStored(reflect.TypeFor[T](), field) }

// UnsetName declares that a name of the enum T, such as "unspecified", means that it is not set. A zero that was saved while 0 had no name
// is then read as 0, as long as 0 has this one. Otherwise it waits, since 0 may have become a real value. Call it from an init function.
func UnsetName[T any](name string) { values.DeclareUnsetName(reflect.TypeFor[T](), name) }

// SameMeaning declares that the [Convert] from Old to New gives no stored field another meaning: whichever release saved a value
// with just New's fields meant by them what New does. The runtime cannot check it. Call it from an init function.
//
// It is needed only if an earlier release had those very fields. Then the deploy is refused without it, and says so.
// If a meaning does change, give that field a new stored name instead. Keep it for as long as the Convert: it also holds once New has gained fields.
func SameMeaning[Old, New any]() {
	values.DeclareSameMeaning(reflect.TypeFor[Old](), reflect.TypeFor[New]())
}

// EarlierMeaning declares the opposite of [SameMeaning]: whichever release saved a value with just New's fields, and lacked
// the [Convert] from Old to New, came before it. Such a value is converted, with the fields that it lacks at zero.
// That is untrue if a release has ever deleted the Convert, and the runtime cannot check it. Call it from an init function.
//
// It is only for a Convert that an earlier Keelhaul has admitted, and lets no new one pass.
func EarlierMeaning[Old, New any]() {
	values.DeclareEarlierMeaning(reflect.TypeFor[Old](), reflect.TypeFor[New]())
}

// UnchangedMarshalers declares that the marshalers of T, and the types that they store, have not changed since the oldest value
// that is left from before cluster version 11 was saved. That is also so of a type that never wrote one. The runtime cannot check it.
//
// Each type that needs [ByFields] or [ByMethods] needs this too, or [ReadsOldValues], to read such values. Without either, a node
// does not convert an earlier release's folder, and restored values wait. Call it from an init function.
// So does an enum whose zero was omitted before cluster version 8, or those values wait.
// One call holds for the types within T. Each instance of a generic type needs its own.
func UnchangedMarshalers[T any]() { values.DeclareUnchanged(reflect.TypeFor[T]()) }

// ReadsOldValues declares that T rightly reads its values from before cluster version 11, although a type with marshalers, which is T or lies within it,
// has had other Go fields or other methods. Without this, or a [Migrate] or [Convert] from the type as it was, those values wait, and their error names T.
//
// Declare it only if the marshalers still give each stored part its old meaning, as when a field has been added under a new JSON name.
// The runtime cannot check that. Call it from an init function, with the type of the whole state, message or item.
func ReadsOldValues[T any]() { values.DeclareReadsOld(reflect.TypeFor[T]()) }

// Kinds lists what the interface I may hold, by the names under which that is stored. Call it from an init function:
//
//	actor.Kinds(map[string]Event{"scan": Scan{}, "hold": &Hold{}})
//
// A kind may be added at any time. To remove or rename one takes a [Migrate] or a [Convert].
func Kinds[I any](kinds map[string]I) {
	types := map[string]reflect.Type{}
	for name, kind := range kinds {
		types[name] = reflect.TypeOf(kind)
	}
	values.Kinds(reflect.TypeFor[I](), types)
}
