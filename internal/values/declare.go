package values

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
)

// Dropped is the type of a field whose stored values are to be discarded.
type Dropped struct{}

// UnmarshalJSON accepts anything.
func (*Dropped) UnmarshalJSON([]byte) error { return nil }

// declaration is what a program has said of one type. If it has neither forms nor kinds, the type is stored by its fields.
type declaration struct {
	forms []string // the present one first
	kinds map[string]reflect.Type
	// err is a mistake in it. That is reported where the type is used, along with the program's others.
	err error
}

// declared has the process's declarations. They belong to types, as methods do, and so not to one program's definitions.
var declared = struct {
	sync.Mutex
	exact   map[reflect.Type]declaration
	generic map[string]declaration // for the instances that have none of their own
}{exact: map[reflect.Type]declaration{}, generic: map[string]declaration{}}

// ByFields declares that a type's marshalers are only for clients.
func ByFields(t reflect.Type) { declare(t, declaration{}) }

// ByMethods declares that a type is stored as what its marshaler writes, which is called form, and that it also reads some earlier forms.
func ByMethods(t reflect.Type, form string, earlier ...string) {
	d := declaration{forms: append([]string{form}, earlier...)}
	if slices.Contains(d.forms, "") || slices.Contains(earlier, form) {
		d.err = errors.New("give each form of its actor.ByMethods a name of its own")
	}
	declare(t, d)
}

// IsByMethods reports whether that has been declared.
func IsByMethods(t reflect.Type) bool { d, _ := declarationOf(t); return d.forms != nil }

// KindsOf returns those that have been declared for an interface.
func KindsOf(union reflect.Type) map[string]reflect.Type {
	d, _ := declarationOf(union)
	return d.kinds
}

// Kinds declares what an interface may hold, by the names under which that is stored.
func Kinds(union reflect.Type, kinds map[string]reflect.Type) {
	d := declaration{kinds: maps.Clone(kinds)}
	types := map[reflect.Type]bool{}
	for name, t := range kinds {
		if name == "" || t == nil || types[t] {
			d.err = errors.New("give each of its actor.Kinds a name, and a value of a type of its own")
		}
		types[t] = true
	}
	if union.Kind() != reflect.Interface || len(kinds) == 0 {
		d.err = errors.New("actor.Kinds takes an interface, and at least one kind")
	}
	declare(union, d)
}

var readersOfOld sync.Map // by reflect.Type

// DeclareReadsOld takes the program's word that a type reads the values from before cluster version 11 which other Go fields have written.
func DeclareReadsOld(t reflect.Type) { readersOfOld.Store(t, true) }

// ReadsOld reports whether that has been declared.
func ReadsOld(t reflect.Type) bool { _, ok := readersOfOld.Load(t); return ok }

var notStored sync.Map // by fieldOf

type fieldOf struct {
	owner reflect.Type
	name  string
}

// DeclareNotStored takes the program's word that a struct's field, which is tagged `json:"-"`, need not be stored.
func DeclareNotStored(t reflect.Type, field string) { notStored.Store(fieldOf{t, field}, true) }

// isLetGo reports whether that has been declared of a field that has no tag store.
func isLetGo(t reflect.Type, f reflect.StructField) bool {
	if f.Tag.Get("json") != "-" || f.Tag.Get("store") != "" {
		return false
	}
	_, ok := notStored.Load(fieldOf{t, f.Name})
	return ok
}

var unsetNames sync.Map // by reflect.Type

// DeclareUnsetName takes the program's word that one of an enum's names means that it is not set.
func DeclareUnsetName(t reflect.Type, name string) {
	text, _ := json.Marshal(name)
	unsetNames.Store(t, text)
}

// zeroMeansUnset reports whether an enum's 0 has the name that was so declared.
func (n *node) zeroMeansUnset() bool {
	text, ok := unsetNames.Load(n.typ)
	return ok && n.isZeroText(text.([]byte))
}

func declare(t reflect.Type, d declaration) {
	declared.Lock()
	defer declared.Unlock()
	for t.Kind() == reflect.Pointer && t.Name() == "" { // the methods are often a pointer's
		t = t.Elem()
	}
	if t.Name() == "" {
		d.err = errors.New("only a type with a name can be declared: give it one")
	}
	declared.exact[t] = d.merged(declared.exact[t], hasKey(declared.exact, t))
	if name, generic := genericName(t); generic && d.kinds == nil {
		declared.generic[name] = d.merged(declared.generic[name], hasKey(declared.generic, name))
	}
}

func hasKey[K comparable](m map[K]declaration, key K) bool { _, ok := m[key]; return ok }

func (d declaration) merged(before declaration, was bool) declaration {
	if was && (before.err != nil || !slices.Equal(d.forms, before.forms) || !maps.Equal(d.kinds, before.kinds)) {
		d.err = errors.New("it is declared in two ways: declare it once")
	}
	return d
}

func declarationOf(t reflect.Type) (declaration, bool) {
	declared.Lock()
	defer declared.Unlock()
	d, ok := declared.exact[t]
	if name, generic := genericName(t); !ok && generic {
		d, ok = declared.generic[name]
	}
	return d, ok
}

func genericName(t reflect.Type) (string, bool) {
	name, _, generic := strings.Cut(t.Name(), "[")
	return fmt.Sprint(t.PkgPath(), ".", name), generic
}
