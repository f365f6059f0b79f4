package schema

import (
	"fmt"
	"slices"
)

// moves is [fitting.looksRenamed] across the objects of a response. If one lacks a field that its struct always
// writes, and another has a member of that name for which it has no field, then a release may have moved it there.
type moves struct {
	missing []*field
	strays  map[string]bool
}

func (m *moves) miss(f *field) {
	if !slices.Contains(m.missing, f) {
		m.missing = append(m.missing, f)
	}
}

func (m *moves) stray(name string) {
	if m.strays == nil {
		m.strays = map[string]bool{}
	}
	m.strays[name] = true
}

func (m *moves) check() error {
	for _, f := range m.missing {
		if m.strays[f.name] {
			return fmt.Errorf("%s is not stored, and another struct has no field for the stored %q, as if it were moved", f.label, f.name)
		}
	}
	return nil
}
