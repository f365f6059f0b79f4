package values

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// LeafType is what a schema does not say of a word or a sealed type. The gate records it, so its JSON is part of the disk format.
type LeafType struct {
	// Name is a word's Go type, or a sealed type's form.
	Name string `json:"name"`
	// Fields is a hash of its Go fields, with those within a generic type of the standard library.
	Fields string `json:"fields"`
	// Zero is what an enum writes for 0, if it has a name for that.
	Zero string `json:"zero,omitempty"`
}

// LeafTypes has, for each path, the types that releases with one schema have had there.
type LeafTypes map[string][]LeafType

// With returns the types of both.
func (l LeafTypes) With(other LeafTypes) LeafTypes {
	if len(l) == 0 {
		return other
	}
	all := maps.Clone(l)
	for path, types := range other {
		for _, t := range types {
			if !slices.Contains(all[path], t) {
				all[path] = append(slices.Clip(all[path]), t)
			}
		}
	}
	return all
}

// Has reports whether the other adds nothing.
func (l LeafTypes) Has(other LeafTypes) bool { return maps.EqualFunc(l, l.With(other), slices.Equal) }

// maxLeaves bounds the paths to a type's leaves, of which a type that shares its parts can have any number.
const maxLeaves = 1 << 10

func (n *node) eachLeaf(visit func(path string, leaf *node)) {
	n.each(func(n *node) bool { return n.kind == kindWord || n.kind == kindSealed }, visit)
}

// each visits the wanted nodes within one, the shallowest first. It does not enter a type within itself.
func (n *node) each(wanted func(*node) bool, visit func(path string, found *node)) {
	type place struct {
		*node
		path  string
		outer []*node
	}
	queue, leads := []place{{node: n}}, map[*node]bool{}
	for i, leaves := 0, 0; i < len(queue) && i < 16*maxLeaves && leaves < maxLeaves; i++ {
		at := queue[i]
		if wanted(at.node) {
			visit(at.path, at.node)
			leaves++
		}
		at.eachPart(at.path, func(path string, part *node) {
			if _, known := leads[part]; !known {
				leads[part] = slices.ContainsFunc(part.all(), wanted)
			}
			if outer := append(slices.Clip(at.outer), at.node); leads[part] && !slices.Contains(outer, part) {
				queue = append(queue, place{part, path, outer})
			}
		})
	}
}

// eachPart visits the nodes that lie directly within one, with the paths that a [Misfit] gives them.
func (n *node) eachPart(path string, visit func(string, *node)) {
	for _, f := range n.fields {
		visit(path+"."+f.name, f.node)
	}
	switch n.kind {
	case kindPointer:
		visit(path, n.elem)
	case kindList, kindArray:
		visit(path+"[]", n.elem)
	case kindMap:
		visit(path+"{key}", n.key)
		visit(path+"{}", n.elem)
	}
}

// findLeafType runs an enum's methods on its zero.
func (n *node) findLeafType() LeafType {
	var fields strings.Builder
	outline(&fields, n.typ, map[reflect.Type]int{}, true)
	sum := sha256.Sum256([]byte(fields.String()))
	t := LeafType{Name: n.form, Fields: hex.EncodeToString(sum[:8])}
	if n.kind == kindWord {
		t.Name, _ = genericName(n.typ)
	}
	if !n.isEnum() || !n.namesZero() {
		return t
	}
	zero := reflect.New(n.typ).UnsafePointer()
	if text, _ := n.marshal(zero); !n.varies(text, zero) { // as an encrypted number does
		t.Zero = string(text)
	}
	return t
}

// LeafTypes returns those of the type that the codec writes. It looks at every form, so that later comparisons run no method of the program.
func (c *Codec) LeafTypes() (types LeafTypes) {
	for _, f := range c.forms[1:] {
		f.eachLeaf(func(_ string, leaf *node) { leaf.leafType() })
	}
	c.forms[0].eachLeaf(func(path string, leaf *node) {
		if types == nil {
			types = LeafTypes{}
		}
		types[path] = []LeafType{leaf.leafType()}
	})
	return types
}

// HadLeaves reports whether the codec's own are among those that are recorded, at each path that has any.
func (c *Codec) HadLeaves(recorded LeafTypes) bool {
	had := true
	c.forms[0].eachLeaf(func(path string, leaf *node) {
		was, is := recorded[path], leaf.leafType()
		had = had && leaf.retyped(was, is) == "" && !is.hasNewZero(was)
	})
	return had
}

func (t LeafType) hasNewZero(was []LeafType) bool {
	return len(was) > 0 && !slices.ContainsFunc(was, func(other LeafType) bool { return other.Zero == t.Zero })
}

// CompareLeaves adds to [Compare] what only the types of leaves show. It takes the schema of some stored values,
// the types that have written it, and those that have written any schema of its place.
func (c *Codec) CompareLeaves(stored []byte, written, ever LeafTypes) (misfits []Misfit) {
	r, err := c.readingFor(stored)
	if err != nil {
		return nil // which Compare reports
	}
	for _, form := range r.chosen { // one that fits is enough
		misfits = nil
		c.forms[form].eachLeaf(func(path string, leaf *node) {
			is := leaf.leafType()
			if why := leaf.retyped(written[path], is); why != "" {
				misfits = append(misfits, Misfit{Path: path, Why: why, Refused: true})
			} else if was := ever[path]; slices.Contains(r.forms[form].unsetEnums, path) && is.hasNewZero(was) {
				misfits = append(misfits, Misfit{Path: path, Why: fmt.Sprintf("is not in such values, which so have its enum's 0. That was %#q, and is now %#q: keep it as it was, or convert", was[0].Zero, is.Zero), Refused: true})
			}
		})
		if misfits == nil {
			break
		}
	}
	return misfits
}

// Renumbered returns the first path to an enum whose 0 is none of those that have written a schema, if that or the
// codec's own leaves the 0 out of its JSON.
func (c *Codec) Renumbered(stored []byte, written LeafTypes) (path, was, is string) {
	s, err := parseSchema(stored)
	if err != nil {
		return "", "", "" // which Compare reports
	}
	omitted := slices.Concat(c.forms[0].omittedWords(), s.forms[0].omittedWords())
	c.forms[0].eachLeaf(func(at string, leaf *node) {
		own := leaf.leafType()
		if path != "" || !slices.Contains(omitted, at) || !own.hasNewZero(written[at]) {
			return
		}
		if i := slices.IndexFunc(written[at], leaf.renumbers); i >= 0 {
			path, was, is = at, written[at][i].Zero, own.Zero
		}
	})
	return path, was, is
}

// renumbers reports whether a word and an earlier type are both enums, with other values at 0.
func (n *node) renumbers(earlier LeafType) bool {
	zero := ZeroOfEnum(n.typ)
	wasEnum := strings.HasPrefix(earlier.Zero, `"`) || earlier.Zero == "" && earlier.Fields == n.leafType().Fields
	return zero != nil && wasEnum && zero.Renumbered(n.typ, EnumZero{Name: earlier.Zero, Unset: earlier.Zero == ""})
}

// omittedWords lists the paths to those whose zero a tag leaves out, by itself or with its struct.
func (n *node) omittedWords() (paths []string) {
	var omit func(path string, n *node)
	omit = func(path string, n *node) {
		if n.kind == kindWord {
			paths = append(paths, path)
		} else if n.kind == kindStruct || n.kind == kindArray || n.embedded != nil {
			n.eachPart(path, omit)
		}
	}
	n.each(func(n *node) bool { return n.kind == kindStruct }, func(path string, owner *node) {
		for _, f := range owner.fields {
			if f.omits {
				omit(path+"."+f.name, f.node)
			}
		}
	})
	return paths
}

// retyped says why a leaf is not of the type that it was, if so. A word may get another name or other fields, but not both at once.
func (n *node) retyped(was []LeafType, is LeafType) string {
	named := slices.ContainsFunc(was, func(t LeafType) bool { return t.Name == is.Name })
	switch alike := slices.ContainsFunc(was, func(t LeafType) bool { return t.Fields == is.Fields }); {
	case alike || len(was) == 0:
	case n.kind == kindWord && !named:
		return fmt.Sprintf("was stored as a %s, and is now a %s: convert", was[len(was)-1].Name, is.Name)
	case n.kind == kindSealed && named:
		return fmt.Sprintf(otherFields, is.Name)
	}
	return ""
}

// noteUnset lists the enums that are 0 for the reader, since the writer lacks the field that they lie in.
func (x *resolver) noteUnset(path string, n *node) {
	if n.typ != nil && n.isEnum() {
		x.unsetEnums = append(x.unsetEnums, path)
	} else if n.typ != nil && (n.kind == kindStruct || n.kind == kindArray && n.size > 0) || n.embedded != nil && n.elem.kind == kindWord {
		n.eachPart(path, x.noteUnset)
	}
}
