package pairs

import (
	"fmt"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/test/pairs/play"
)

// header follows the name of either package, and the main one's import of the other.
const header = `
import (
	"bytes"
	"database/sql"
	"encoding/gob"
	"encoding/json"
	"math/big"
	"net"
	"net/netip"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/test/pairs/play"
)

var _ = []any{sql.NullString{}, json.Valid, big.NewInt, net.IP{}, netip.Addr{}, time.Now, actor.Internal, play.Got}

func toGob(v any) ([]byte, error) {
	var b bytes.Buffer
	err := gob.NewEncoder(&b).Encode(v)
	return b.Bytes(), err
}

func fromGob(data []byte, v any) error { return gob.NewDecoder(bytes.NewReader(data)).Decode(v) }
`

// frozenPath is the package whose tests have the writer of old values.
const frozenPath = "github.com/keelhaul/keelhaul/internal/migrate/frozen"

// Program is the source of a program that plays some pairs: its main package, and [play.Library].
func Program(pairs []Pair) (main, library string) {
	var (
		s    source
		list strings.Builder
	)
	for _, p := range pairs {
		s.pair(p)
		fmt.Fprintf(&list, "pair%d, ", p.Seed)
	}
	return fmt.Sprintf("package main\nimport . %q\nimport frozen %q\n%s\n%s\nfunc main() { play.Main(frozen.EncodeAsVersion, %s) }\nvar _ Used\n", play.Library, frozenPath, header, &s.main, &list),
		fmt.Sprintf("package library\n%s\n%s\ntype Used int\n", header, &s.library)
}

// Source shows the pair's declarations.
func (p Pair) Source() string {
	var s source
	if s.pair(p); s.library.Len() > 0 {
		s.printf("// In the library:\n%s", &s.library)
	}
	return s.main.String()
}

// pair declares a pair's types, and a function that returns it as a [play.Pair].
func (s *source) pair(p Pair) {
	old, new := s.declare(p.old, fmt.Sprint("Old", p.Seed)), s.declare(p.new, fmt.Sprint("New", p.Seed))
	s.inLibrary = false
	release := func(own, other string, converts bool) string {
		declaration := ""
		if converts && p.Place == "State" {
			declaration = fmt.Sprintf("actor.Migrate(1, play.Convert[%s, %s])", other, own)
		} else if converts {
			declaration = fmt.Sprintf("actor.Convert(play.Convert[%s, %s])", other, own)
		}
		return s.release(p.Place, own, declaration)
	}
	only := func(edits ...string) bool {
		return !slices.ContainsFunc(p.Edits, func(e string) bool { return !slices.Contains(edits, e) })
	}
	appends, free := only("append", "move"), only("append", "move", "insert", "drop", "reorder", "omit", "quote", "embed", "methods", "rename in Go")
	// The author of a sealed type renames its form only for a field at its end, which the new methods can do without.
	sealed := p.isSealed()
	if sealed && appends {
		s.printf(`func init() { actor.ByMethods[%s]("first"); actor.ByMethods[%s]("second", "first") }`, old, new)
	} else if sealed {
		s.printf(`func init() { actor.ByMethods[%s]("first"); actor.ByMethods[%s]("first") }`, old, new)
	} else if p.old.form >= gob {
		s.printf("func init() { actor.ByFields[%s](); actor.ByFields[%s]() }", old, new)
	}
	if p.old.form >= gob {
		s.printf("func init() { actor.UnchangedMarshalers[%s](); actor.UnchangedMarshalers[%s]() }", old, new)
	}
	s.printf("func pair%d() play.Pair { return play.Pair{Seed: %[1]d, Old: %s, New: %s, Upgrades: %v, RollsBack: %v, Appends: %v, Sealed: %v, Free: %v, Carries: %v, Third: %s} }",
		p.Seed, release(old, new, p.rollsBack), release(new, old, p.upgrades), p.upgrades, p.rollsBack, appends, sealed, free, p.carries, s.third(p, old, new))
}

// release gives a type the handler that its place needs, and returns it as a [play.Release].
func (s *source) release(place, own, conversions string) string {
	switch place {
	case "Mail", "Timer":
		s.printf("func (m %s) Apply(*actor.Turn[play.Desk]) error { return play.Got(m) }", own)
	case "Sequel":
		s.printf("func (m %s) Resume(*actor.Turn[play.Desk], int, error) error { return play.Got(m) }", own)
	}
	return fmt.Sprintf("play.%s[%s](%s)", place, own, conversions)
}

type source struct {
	main, library strings.Builder
	inLibrary     bool // which of them is being written
}

func (s *source) printf(format string, args ...any) {
	to := &s.main
	if s.inLibrary {
		to = &s.library
	}
	fmt.Fprintf(to, format+"\n", args...)
}

// declare writes out the structs in a type, and returns how to refer to it.
func (s *source) declare(t *typ, name string) string {
	if t.leaf != "" {
		return t.leaf
	} else if t.elem != nil {
		return t.holder + s.declare(t.elem, name)
	}
	var own, embedded, wire, selectors []string
	for _, f := range t.fields {
		typeName, goName := s.declare(f.typ, fmt.Sprint(name, "_", f.id)), f.goName
		jsonTag, pairTag := f.tags()
		stored := ""
		wire = append(wire, fmt.Sprintf("\t%s %s `%s`\n", goName, typeName, jsonTag))
		if (t.form == hidden || t.form == packedHidden) && f.typ.leaf != dropped {
			goName, jsonTag, stored = unexported(goName), "", f.name
		}
		if f.typ.leaf == "any" || f.typ.elem != nil && f.typ.elem.leaf == "any" {
			stored += ",json"
		}
		if f.carried {
			stored += ",carry"
		}
		if stored != "" {
			jsonTag += fmt.Sprintf("store:%q ", stored)
		}
		selectors = append(selectors, goName)
		if line := fmt.Sprintf("\t%s %s `%s%s`\n", goName, typeName, jsonTag, pairTag); f.embedded {
			embedded = append(embedded, line)
		} else {
			own = append(own, line)
		}
	}
	if s.inLibrary = t.inLibrary; embedded != nil {
		s.printf("type %sBase struct {\n%s}", name, strings.Join(embedded, ""))
		own = append(own, "\t"+name+"Base\n")
	}
	s.printf("type %s struct {\n%s}", name, strings.Join(own, ""))
	if t.form != plain && t.form < gob {
		// The second is untrue of a type that is edited, which the stamp must then show.
		s.printf("func init() { actor.ByFields[%s](); actor.UnchangedMarshalers[%[1]s]() }", name)
	}
	if t.form == hidden {
		s.printf("type %sJSON struct {\n%s}", name, strings.Join(wire, ""))
		s.printf("func (v %s) MarshalJSON() ([]byte, error) { return json.Marshal(%[1]sJSON{v.%s}) }", name, strings.Join(selectors, ", v."))
		var from []string
		for _, f := range t.fields {
			from = append(from, "j."+f.goName)
		}
		s.printf("func (v *%s) UnmarshalJSON(data []byte) error { var j %[1]sJSON; err := json.Unmarshal(data, &j); *v = %[1]s{%s}; return err }", name, strings.Join(from, ", "))
	} else if t.form == packed || t.form == packedHidden {
		s.packedMethods(name, selectors)
	} else if t.form != plain {
		s.methods(t.form, name)
	}
	return name
}

// methods writes those that store a struct by way of a twin that has none.
func (s *source) methods(f form, name string) {
	s.printf("type bare%s %[1]s", name)
	if f == gob {
		s.printf("func (v %s) MarshalBinary() ([]byte, error) { return toGob(bare%[1]s(v)) }", name)
		s.printf("func (v *%s) UnmarshalBinary(data []byte) error { return fromGob(data, (*bare%[1]s)(v)) }", name)
		return
	}
	value := map[form]string{
		aliased: "bare%[1]s(v)",
		derived: "struct{ bare%[1]s; Kind string }{bare%[1]s(v), \"parcel\"}",
		clocked: "struct{ bare%[1]s; ShownAt int64 }{bare%[1]s(v), time.Now().UnixNano()}",
	}[f]
	s.printf("func (v %[1]s) MarshalJSON() ([]byte, error) { return json.Marshal("+value+") }", name)
	s.printf("func (v *%s) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, (*bare%[1]s)(v)) }", name)
	if f != aliased {
		s.printf("func (%s) Derives() {}", name)
	}
}

// tags returns the field's tag for encoding/json, and that for the oracle.
func (f *field) tags() (forJSON, forOracle string) {
	omit, quoted := f.omit, f.quoted && f.typ.leaf != dropped
	if f.typ.leaf == dropped || f.typ.leaf == optional {
		omit = "omitzero"
	}
	options := strings.TrimSuffix(f.name+","+omit, ",")
	if quoted {
		options += ",string"
	}
	return fmt.Sprintf("json:%q ", options), fmt.Sprintf(`pair:"%d,%s,%s,%v"`, f.id, f.name, omit, quoted)
}

func unexported(name string) string { return strings.ToLower(name[:1]) + name[1:] }
