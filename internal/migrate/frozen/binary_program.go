package frozen

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/binary"
	"math/big"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
)

// The digests that follow a form leave out the unexported fields of the program's other packages, and the values of libraries' types,
// and do not tell an unexported nil from a zero, nor an integer from a float with its bits or a list with its length.
// Earlier builds hold a state to every one of those digests, so they cannot gain more.
// From cluster version 8 the stamp holds a second set, made in the sight of the whole program:
//
//	layout (4) | entries, as in binary_digest.go
//
// They bind only a reader of another layout, so that no program is stopped by what it has always been able to read.
// A reader may lack one of these fields, which binary_hidden.go then judges.

// checkProgramDigests reports a field that has not been read as it was stored. It also takes the digests that follow the form.
func checkProgramDigests(state Binary, form, first []byte, st stamp) error {
	t := reflect.TypeOf(state).Elem()
	own, part := layoutOf(t), st.program
	if len(part) == 0 || bytes.HasPrefix(part, own) {
		return nil
	} else if len(part)%digestEntry != len(own) {
		return errBadStamp
	}
	r := readTwice(t, form)
	in, stored := programSight(t, r.shared), storedFields(part[len(own):], first, st.occupied, st.hidden)
	in.unwritable = true
	in.formerKeys = stored.formerKeys(r.state, in)
	if err := checkDigests(state, in, form, part[len(own):]); err != nil {
		return err
	}
	return checkGained(r.state, in, form, part[:len(own)], stored)
}

// renamedPart returns the index of a state's only new field, if it also lacks just one, and otherwise -1. That is taken
// for a rename, and held to the other's digests: those of a state's own fields do not depend on their names.
func renamedPart(parts []part, in sight, digests []byte) int {
	lacking := map[uint32]bool{}
	for entry := range slices.Chunk(digests, digestEntry) {
		if entry[0] == 0 {
			lacking[binary.BigEndian.Uint32(entry[1:])] = true
		}
	}
	var gained []int
	for i, key := range keysOf(parts) {
		if d := (digester{sight: in}); !lacking[key] {
			if c := d.of(parts[i], key); !c.ignored && !c.loose && !d.unsure { // or else its writer may have had it, and stored no digest
				gained = append(gained, i)
			}
		}
		delete(lacking, key)
	}
	if len(lacking) != 1 || len(gained) != 1 {
		return -1
	}
	return gained[0]
}

// programSight sees no unexported field in a key, so that those may be renamed or moved.
func programSight(state reflect.Type, shared sharing) sight {
	return sight{pkg: state.PkgPath(), program: true, shared: shared, keys: &sight{}}
}

var layouts sync.Map // of []byte, by reflect.Type

// layoutOf sums up the names, kinds and order of a state's fields, at any depth.
func layoutOf(state reflect.Type) []byte {
	layout, known := layouts.Load(state)
	if !known {
		own, _ := layoutWithout(state, nil)
		layout, _ = layouts.LoadOrStore(state, own)
	}
	return bytes.Clone(layout.([]byte))
}

// typeField is a struct's field, by the name of its [part].
type typeField struct {
	of   reflect.Type
	name string
}

// layoutWithout returns the layout that a state had before it gained some fields, if nothing else has changed, and the structs whose fields are in it.
func layoutWithout(state reflect.Type, gained map[typeField]bool) ([]byte, []reflect.Type) {
	w := layoutWalk{in: programSight(state, nil), seen: map[reflect.Type]uint64{}, without: gained}
	w.walk(state)
	return binary.BigEndian.AppendUint32(nil, uint32(w.sum)), w.structs
}

type layoutWalk struct {
	sum     uint64
	in      sight
	seen    map[reflect.Type]uint64 // the sum as it was then, which stands for the type from there on
	without map[typeField]bool
	structs []reflect.Type
}

func (w *layoutWalk) walk(t reflect.Type) {
	if first, seen := w.seen[t]; seen {
		w.sum = mix(w.sum, first)
		return
	}
	w.sum = mix(w.sum, uint64(t.Kind()))
	w.seen[t] = w.sum
	if digestedByText(t) {
		w.sum = mix(w.sum, digestOfBytes([]byte(t.Name())))
		return
	}
	switch t.Kind() {
	case reflect.Map:
		w.walk(t.Key())
		w.walk(t.Elem())
	case reflect.Pointer, reflect.Slice, reflect.Array:
		w.walk(t.Elem())
	case reflect.Struct:
		for f := range t.Fields() {
			name, _, _ := strings.Cut(f.Tag.Get("json"), ",")
			if w.in.sees(f) && f.Tag.Get("json") != "-" && !w.without[typeField{t, cmp.Or(name, f.Name)}] {
				w.sum, w.structs = mix(w.sum, digestOfBytes([]byte(f.Name))), append(w.structs, t)
				w.walk(f.Type)
			}
		}
	}
}

var buildInfo = sync.OnceValue(func() *debug.BuildInfo {
	if info, ok := debug.ReadBuildInfo(); ok {
		return info
	}
	return new(debug.BuildInfo)
})

var programPackages sync.Map // of bool, by path

// inProgram reports whether a package is the program's own: neither of the standard library, nor of a module that is required at a version.
// A type may pass from one to the other between two releases. A reader then lacks the fields, or the text, that its writer saw.
func inProgram(pkg string) bool {
	if own, known := programPackages.Load(pkg); known {
		return own.(bool)
	}
	host, _, _ := strings.Cut(pkg, "/")
	own, longest := pkg == "main" || strings.Contains(host, "."), 0
	for _, m := range append([]*debug.Module{&buildInfo().Main}, buildInfo().Deps...) {
		if len(m.Path) > longest && strings.HasPrefix(pkg+"/", m.Path+"/") {
			own, longest = m == &buildInfo().Main || m.Version == "(devel)" || m.Replace != nil && m.Replace.Version == "(devel)", len(m.Path)
		}
	}
	programPackages.Store(pkg, own)
	return own
}

var textualTypes sync.Map // of bool, by reflect.Type

// digestedByText reports whether a type is a library's, has no digest otherwise, and has a text. A big.Int and a net.IP are such.
func digestedByText(t reflect.Type) bool {
	if t.PkgPath() == "" {
		return false
	}
	textual, known := textualTypes.Load(t)
	if !known {
		opaque := comparesItself(t) || t.Kind() == reflect.Struct && len(partsOf(reflect.New(t).Elem(), sight{})) == 0
		writes := reflect.PointerTo(t).Implements(reflect.TypeFor[encoding.TextMarshaler]())
		textual, _ = textualTypes.LoadOrStore(t, opaque && writes && !t.ConvertibleTo(timeType) && !inProgram(t.PkgPath()))
	}
	return textual.(bool)
}

// maxTextBits bounds the exponent and the precision of a big.Float that has a digest. The time to write it out grows with their squares.
const maxTextBits = 1 << 13

// hasVastText takes an addressable value of such a type.
func hasVastText(v reflect.Value) bool {
	f, is := v.Addr().Interface().(*big.Float)
	return is && (f.Prec() > maxTextBits || max(f.MantExp(nil), -f.MantExp(nil)) > maxTextBits)
}

// digestOfText is that of an addressable value of such a type. It is 0 for one that is written as the zero value is.
// Stray bytes are often read as a value that cannot be written, such as a net.IP of one byte. A reader must not take that for a zero.
func digestOfText(v reflect.Value, in sight) uint64 {
	of := func(pointer reflect.Value) (digest uint64, written bool) {
		defer func() { _ = recover() }()                                        // not every type can write its zero value
		text, err := pointer.Interface().(encoding.TextMarshaler).MarshalText() // nor need one that is not shown be fit to
		return digestOfBytes(text), err == nil
	}
	digest, written := of(v.Addr())
	if zero, zeroWritten := of(reflect.New(v.Type())); digest != zero {
		return digest
	} else if in.unwritable && !written && zeroWritten {
		return 1
	}
	return 0
}
