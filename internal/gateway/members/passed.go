package members

import (
	"bytes"
	"encoding"
	"encoding/json"
	"reflect"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/values"
)

// A reader has passed over a member if it does not write it again. Beneath a MarshalJSON, that is all that shows a rename.

// names has those of some JSON's members, at any depth and in lower case. The elements of a list count as one, since
// a marshaler may write them in another order. Nil has none.
type names struct {
	members map[string]*names
	elem    *names
	filled  bool // something here is no null, false, 0 or empty text
}

func namesIn(data []byte) *names { return new(names).with(parse(data)) }

func parse(data []byte) (parsed any) {
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.UseNumber()
	_ = dec.Decode(&parsed) // what is no JSON has no names
	return parsed
}

func (n *names) with(parsed any) *names {
	if n == nil {
		n = new(names)
	}
	switch v := parsed.(type) {
	case map[string]any:
		if n.members == nil {
			n.members = make(map[string]*names, len(v))
		}
		for name, member := range v {
			name = strings.ToLower(name)
			n.members[name] = n.members[name].with(member)
			n.filled = n.filled || n.members[name].filled
		}
	case []any:
		for _, elem := range v {
			n.elem, n.filled = n.elem.with(elem), true
		}
	default:
		n.filled = n.filled || v != nil && v != false && v != "" && v != json.Number("0")
	}
	return n
}

func (n *names) member(name string) *names {
	if n == nil {
		return nil
	}
	return n.members[name]
}

func (n *names) element() *names {
	if n == nil {
		return nil
	}
	return n.elem
}

// eachBeyond visits the outermost members that the other lacks.
func (n *names) eachBeyond(other *names, visit func(name string, member *names)) {
	if n == nil {
		return
	}
	for name, member := range n.members {
		if namesake := other.member(name); namesake == nil {
			visit(name, member)
		} else {
			member.eachBeyond(namesake, visit)
		}
	}
	n.elem.eachBeyond(other.element(), visit)
}

func (n *names) within(other *names) bool {
	within := true
	n.eachBeyond(other, func(string, *names) { within = false })
	return within
}

// missesMember reports whether a member beneath a MarshalJSON has been passed over, while a field there is zero or the
// writer lacks one elsewhere. A field that the writer has gained accounts for its member, so to add one stays free.
func (r *Reading) missesMember(writer Outline, lacksField bool) bool {
	gained, doubted := writer.lackedBy(r.own), map[reflect.Type]bool{}
	var enter func(shown, again *names, i, j int)
	enter = func(shown, again *names, i, j int) {
		mine, theirs := r.own.part(i), writer.part(j)
		if shown == nil || mine.typ == nil {
			return
		} else if mine.marshals() || theirs.marshals() {
			shown.eachBeyond(again, func(name string, member *names) {
				isGained := slices.ContainsFunc(gained, func(f field) bool { return f.name == name })
				if !isGained && (member.filled || !r.own.has(name)) { // an empty field need not be written again
					doubted[mine.typ] = true
				}
			})
			return
		}
		for name, member := range shown.members {
			myPart, _ := mine.within(name)
			theirPart, _ := theirs.within(name)
			enter(member, again.member(name), myPart, theirPart)
		}
		myPart, _ := mine.within("")
		theirPart, _ := theirs.within("")
		enter(shown.elem, again.element(), myPart, theirPart)
	}
	enter(r.shown, r.known, 0, 0)
	return len(doubted) > 0 && (lacksField || (&zeroSearch{within: doubted}).finds(r.value, false))
}

// has reports whether there is a field of some name, at any depth.
func (o Outline) has(name string) bool {
	return slices.ContainsFunc(o, func(p Part) bool { _, has := p.inner()[name]; return has })
}

// zeroSearch looks for a zero or empty field within the values of some types.
type zeroSearch struct {
	within map[reflect.Type]bool
	depth  int
}

// finds takes what is deeper than any JSON for a doubt. An unmarshaler has made a cycle there.
func (s *zeroSearch) finds(v reflect.Value, counts bool) bool {
	s.depth++
	defer func() { s.depth-- }()
	t, kind := v.Type(), v.Kind()
	counts = counts || s.within[t]
	switch {
	case t == reflect.TypeFor[values.Dropped](), t.PkgPath() == "sync":
		return false
	case s.depth > 4*api.MaxBodyDepth, counts && v.IsZero():
		return true
	case !s.within[t] && has[encoding.TextMarshaler](t): // it is read whole
		return false
	}
	switch kind {
	case reflect.Struct:
		for f, value := range v.Fields() {
			if isStored(f) && s.finds(value, counts) {
				return true
			}
		}
	case reflect.Interface, reflect.Pointer:
		return !v.IsNil() && s.finds(v.Elem(), counts)
	case reflect.Slice, reflect.Array, reflect.Map:
		for _, elem := range v.Seq2() {
			if !isScalar(t.Elem()) && s.finds(elem, counts) {
				return true
			}
		}
		return counts && v.Len() == 0
	}
	return false
}
