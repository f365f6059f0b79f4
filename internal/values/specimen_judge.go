package values

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
)

// Misreading is a specimen that is read as another value.
type Misreading struct {
	Misfit
	// Changed says that an unchanged program could not do that. A cipher may give nothing for what lies under a key that has been destroyed.
	Changed bool
}

// Misreads adds to [Compare] what only a sealed type's methods show. It takes the schema of some stored values, and its writer's specimens.
//
// It looks only for a silent misreading. An unmarshaler that returns an error loses nothing, and may rightly refuse what was made up.
func (c *Codec) Misreads(stored []byte, written Specimens) (misfits []Misreading) {
	if len(written) == 0 {
		return nil
	}
	key, _ := json.Marshal([]any{stored, written})
	if known, ok := c.misreads.Load(string(key)); ok {
		return known.([]Misreading)
	}
	r, err := c.readingFor(stored)
	if err != nil {
		return nil // which Compare reports
	}
	writer, _ := parseSchema(stored)
	leaves := map[string]*node{}
	writer.forms[0].eachLeaf(func(path string, leaf *node) { leaves[path] = leaf })
	for _, form := range r.chosen { // one that fits is enough
		misfits = nil
		c.forms[form].eachLeaf(func(path string, leaf *node) {
			if w := leaves[path]; w != nil && leaf.kind == kindSealed && len(resolve(w, leaf, path).misfits) == 0 {
				misfits = append(misfits, leaf.misreads(path, w.form, written[path])...)
			}
		})
		if misfits == nil {
			break
		}
	}
	c.misreads.Store(string(key), slices.Clip(misfits))
	return slices.Clip(misfits)
}

// misreads holds a form's own name to the very values. Under a new name the fields may mean something else, so it asks only that none is lost.
func (n *node) misreads(path, form string, specimens []Specimen) []Misreading {
	own := scalarsOf(n.typ)
	return attempt(n.typ, specimens, func(s Specimen) (Misreading, bool) {
		with, without, name := reflect.New(n.typ), reflect.New(n.typ), shortName(n.typ)+s.Field
		if n.unmarshal(s.With, with.UnsafePointer()) != nil || n.unmarshal(s.Without, without.UnsafePointer()) != nil {
			return Misreading{}, false
		}
		same := slices.IndexFunc(own, func(f scalar) bool { return f.path == s.Field })
		if form == n.form {
			if same < 0 || !own[same].takes(s.Value) || own[same].holds(with, s.Value) {
				return Misreading{}, false
			}
			read := own[same].in(with)
			got, _ := json.Marshal(read.Interface())
			changed := !s.Keyed || isPositive(read.Elem())
			why := fmt.Sprintf("has other methods, or another key, than when it was stored in the form %q: a %s of %s is now read as %.100s. "+
				"If that is meant, give the new form a new name, and list the old one in actor.ByMethods or convert", form, name, s.Value, got)
			return Misreading{Misfit{path, why, changed}, changed}, true
		}
		if _, letGo := notStored.Load(fieldOf{n.typ, strings.TrimPrefix(s.Field, ".")}); letGo || !reflect.DeepEqual(with.Interface(), without.Interface()) {
			return Misreading{}, false
		}
		// A field that is gone was dropped on purpose, unless a new one that could have its value stays empty.
		heir := slices.IndexFunc(own, func(f scalar) bool {
			isNew := !slices.ContainsFunc(specimens, func(old Specimen) bool { return old.Field == f.path })
			return (f.path == s.Field || same < 0 && isNew) && f.in(with).Elem().IsZero() &&
				slices.ContainsFunc(n.specimens(), func(now Specimen) bool { return now.Field == f.path && now.Value == s.Value })
		})
		looks, known := n.looksAt(s)
		if heir < 0 || looks {
			return Misreading{}, false
		}
		// Where the bytes do not show it, a field that is still there may be read through a table that lacks what was made up.
		refused := known || same < 0 || own[same].tag != s.Tag
		why := fmt.Sprintf("lists the form %q, but reads nothing of a %s of %s in it, and leaves %s empty: have its unmarshaler read that, or convert; "+
			"or if it is to be discarded, call actor.NotStored[%s](%q) in an init function",
			form, name, s.Value, cmp.Or(strings.TrimPrefix(own[heir].path, "."), "it"), shortName(n.typ), strings.TrimPrefix(s.Field, "."))
		return Misreading{Misfit{path, why, refused}, refused && !s.Keyed}, true
	})
}

func isPositive(v reflect.Value) bool {
	return v.CanInt() && v.Int() > 0 || v.CanUint() && v.Uint() > 0 || v.CanFloat() && v.Float() > 0
}

// looksAt reports whether the unmarshaler so much as looks at the member of JSON that has a specimen's field, if there is just one.
func (n *node) looksAt(s Specimen) (looks, known bool) {
	spoilt, known := spoil(s.With, s.Without)
	if !known || s.Keyed || string(spoilt) == fitsNothing {
		return false, false
	}
	return n.unmarshal(spoilt, reflect.New(n.typ).UnsafePointer()) != nil, true
}

const fitsNothing = "[[{}]]"

// spoil returns some JSON with [fitsNothing] for the one member in which another differs.
func spoil(data, other []byte) (_ []byte, ok bool) {
	var list, otherList []json.RawMessage
	if json.Unmarshal(data, &list) == nil && json.Unmarshal(other, &otherList) == nil && len(list) == 1 && len(otherList) == 1 {
		elem, ok := spoil(list[0], otherList[0])
		return fmt.Appendf(nil, "[%s]", elem), ok
	}
	var members, others map[string]json.RawMessage
	if json.Unmarshal(data, &members) != nil || json.Unmarshal(other, &others) != nil {
		return []byte(fitsNothing), true
	}
	differing := 0
	for name, member := range members {
		if string(member) != string(others[name]) {
			members[name], ok = spoil(member, others[name])
			differing++
		}
	}
	data, err := json.Marshal(members)
	return data, ok && differing == 1 && err == nil
}
