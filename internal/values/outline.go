package values

// Outline has the names in a schema, and next to nothing of its kinds. It tells a field that a writer lacked from one that it
// left at zero.
type Outline struct {
	// Fields is nil unless it is of a struct. It lacks those that are dropped.
	Fields map[string]*Outline
	// Elem is set for a list or a map. A pointer has the outline of what it points to.
	Elem *Outline
	// Omits has the fields that are left out if they are zero, and Pointers those whose zero is nil.
	Omits, Pointers map[string]bool
}

// OutlineOf outlines the type that writes a schema.
func OutlineOf(stored []byte) (*Outline, error) {
	s, err := parseSchema(stored)
	if err != nil {
		return nil, err
	}
	return s.forms[0].outlined(map[*node]*Outline{}), nil
}

func (n *node) outlined(done map[*node]*Outline) *Outline {
	if done[n] != nil {
		return done[n]
	}
	o := new(Outline)
	done[n] = o
	switch {
	case n.kind == kindPointer:
		done[n] = n.elem.outlined(done)
	case n.kind == kindStruct:
		o.Fields, o.Omits, o.Pointers = map[string]*Outline{}, map[string]bool{}, map[string]bool{}
		for _, f := range n.fields {
			if f.kind != kindDropped {
				o.Fields[f.name], o.Omits[f.name], o.Pointers[f.name] = f.outlined(done), f.omits, f.kind == kindPointer
			}
		}
	case n.elem != nil:
		o.Elem = n.elem.outlined(done)
	}
	return done[n]
}
