package schema

import (
	"bytes"
	"encoding/binary"
	"reflect"
	"runtime/debug"
	"strings"
	"sync"
)

// The digests that follow a form leave out the unexported fields of the program's other packages, and do not tell an unexported
// nil from a zero. Earlier builds hold a state to every one of those digests, so they cannot gain more.
// From cluster version 8 the stamp of a state that has such fields holds a second set, made in the sight of the whole program:
//
//	layout (4) | entries, as in binary_digest.go
//
// They bind only a reader of another [layout], so that no program is stopped by what it has always been able to read.
// A reader may lack one of these fields, which binary_hidden.go then judges.

// programDigests returns that part of the stamp, or nil.
func programDigests(form []byte, was, is reflect.Value) []byte {
	l := layoutOf(was.Type())
	if !l.needsDigests {
		return nil
	}
	return append(l.stored(), digestsOf(form, was, is, programSight(was.Type()))...)
}

// checkProgramDigests reports a field that has not been read as it was stored.
func checkProgramDigests(state Binary, form, part []byte) error {
	t := reflect.TypeOf(state).Elem()
	own := layoutOf(t).stored()
	if len(part) == 0 || bytes.HasPrefix(part, own) {
		return nil
	} else if len(part)%digestEntry != len(own) {
		return errBadStamp
	}
	return checkDigests(state, programSight(t), form, part[len(own):])
}

// programSight sees no unexported field in a key, so that those may be renamed or moved.
func programSight(state reflect.Type) sight {
	return sight{pkg: state.PkgPath(), program: true, keys: &sight{}}
}

// layout sums up the names, kinds and order of the program's unexported fields in a state, of those beside them, and of those within them.
type layout struct {
	sum          uint64
	needsDigests bool // one of them is another package's, or has a pointer
}

func (l layout) stored() []byte { return binary.BigEndian.AppendUint32(nil, uint32(l.sum)) }

var layouts sync.Map // of layout, by reflect.Type

func layoutOf(state reflect.Type) layout {
	l, known := layouts.Load(state)
	if !known {
		w := layoutWalk{in: programSight(state), seen: map[layoutVisit]uint64{}}
		w.walk(state, false)
		l, _ = layouts.LoadOrStore(state, w.layout)
	}
	return l.(layout)
}

type layoutWalk struct {
	layout
	in   sight
	seen map[layoutVisit]uint64 // the sum as it was then, which stands for the type from there on
}

type layoutVisit struct {
	typ    reflect.Type
	counts bool
}

func (w *layoutWalk) walk(t reflect.Type, counts bool) {
	if counts {
		w.sum = mix(w.sum, uint64(t.Kind()))
		w.needsDigests = w.needsDigests || t.Kind() == reflect.Pointer
	}
	if first, seen := w.seen[layoutVisit{t, counts}]; seen {
		if counts {
			w.sum = mix(w.sum, first)
		}
		return
	}
	w.seen[layoutVisit{t, counts}] = w.sum
	switch t.Kind() {
	case reflect.Map:
		w.walk(t.Key(), counts)
		w.walk(t.Elem(), counts)
	case reflect.Pointer, reflect.Slice, reflect.Array:
		w.walk(t.Elem(), counts)
	case reflect.Struct:
		for f := range t.Fields() {
			if !f.IsExported() && w.in.sees(f) {
				counts, w.needsDigests = true, w.needsDigests || f.PkgPath != w.in.pkg
			}
		}
		for f := range t.Fields() {
			if !w.in.sees(f) || f.Tag.Get("json") == "-" {
				continue
			} else if counts {
				w.sum = mix(w.sum, digestOfBytes([]byte(f.Name)))
			}
			w.walk(f.Type, counts)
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
// Nothing stored depends on the answer staying the same.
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
