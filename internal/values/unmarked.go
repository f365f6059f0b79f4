package values

import "slices"

// Cluster version 11 had no [toOmitted], so an omitted zero behind an embedded pointer has the schema and the bytes of a pointer to zero.
// Only the program that upgrades the cluster knows which it is. The gate records its answer.

// pointerFields has a form's fields that are stored as pointers, by path.
func (n *node) pointerFields() map[string]field {
	found := map[string]field{}
	isPointer := func(f field) bool { return f.kind == kindPointer }
	n.each(func(n *node) bool { return slices.ContainsFunc(n.fields, isPointer) }, func(path string, owner *node) {
		for _, f := range owner.fields {
			if isPointer(f) {
				found[path+"."+f.name] = f
			}
		}
	})
	return found
}

// isOwnPointer tells a field that is a pointer in Go from one that only lies behind an embedded one.
func (f field) isOwnPointer() bool { return f.embedded == nil || f.elem.kind == kindPointer }

// Unmarked returns the paths at which the codec takes a schema's pointer to zero for an omitted zero.
// It is nil only if the schema has no field that could be one.
func (c *Codec) Unmarked(stored []byte) (paths []string) {
	w, err := parseSchema(stored)
	if err != nil {
		return nil
	}
	own := c.pointerFieldsFor(stored)
	for path, f := range w.forms[0].pointerFields() {
		if !f.omits || f.elem.kind == kindPointer {
			continue
		} else if reader, has := own[path]; has && !reader.isOwnPointer() {
			paths = append(paths, path)
		} else if paths == nil {
			paths = []string{}
		}
	}
	slices.Sort(paths)
	return paths
}

// CompareUnmarked adds to [Compare] what only an earlier release's [Codec.Unmarked] shows.
func (c *Codec) CompareUnmarked(stored []byte, unmarked []string) (misfits []Misfit) {
	if len(unmarked) == 0 {
		return nil
	}
	own := c.pointerFieldsFor(stored)
	for _, path := range unmarked {
		if f, has := own[path]; has && f.isOwnPointer() {
			misfits = append(misfits, Misfit{Path: path, Why: "is now a pointer, and would take a zero that was omitted before cluster version 12 for a given one: give it a new name, and convert", Refused: true})
		}
	}
	return misfits
}

// pointerFieldsFor has those of the form that reads a schema's values.
func (c *Codec) pointerFieldsFor(stored []byte) map[string]field {
	r, err := c.readingFor(stored)
	if err != nil {
		return nil
	}
	return c.forms[r.chosen[0]].pointerFields()
}
