package members

import (
	"maps"
	"slices"
)

// meeting is a place that two outlines both have.
type meeting struct {
	mine, theirs int
	name         string // of the nearest field
	marshaled    bool   // either has a MarshalJSON here, or on the way
}

// meetings lists those, the shallowest first.
func (o Outline) meetings(other Outline) []meeting {
	var found []meeting
	seen := map[meeting]bool{}
	add := func(m meeting) {
		m.marshaled = m.marshaled || o.part(m.mine).marshals() || other.part(m.theirs).marshals()
		if !seen[m] {
			seen[m], found = true, append(found, m)
		}
	}
	add(meeting{})
	for i := 0; i < len(found); i++ {
		at := found[i]
		own, others := o.part(at.mine).inner(), other.part(at.theirs).inner()
		for _, name := range slices.Sorted(maps.Keys(own)) {
			if namesake, has := others[name]; has && name == "" {
				add(meeting{own[name], namesake, at.name, at.marshaled})
			} else if has {
				add(meeting{own[name], namesake, name, at.marshaled})
			}
		}
	}
	return found
}

// field is a Go field that one type has, and another lacks or drops.
type field struct {
	name      string
	marshaled bool // as its [meeting]
	dropped   bool
}

// lackedBy lists those, the shallowest first. Nothing is lacking of a part that the other does not look into.
func (o Outline) lackedBy(other Outline) (lacked []field) {
	for _, at := range o.meetings(other) {
		theirs := other.part(at.theirs)
		if theirs.Members == nil && theirs.Elem == nil && !theirs.marshals() {
			continue
		}
		own, others := o.part(at.mine).inner(), theirs.inner()
		for _, name := range slices.Sorted(maps.Keys(own)) {
			namesake, has := others[name]
			if name != "" && !o.part(own[name]).Dropped && (!has || other.part(namesake).Dropped) {
				lacked = append(lacked, field{name, at.marshaled, has})
			}
		}
	}
	return lacked
}

// inner has all that lies directly within a part. An element has no name.
func (p Part) inner() map[string]int {
	parts := map[string]int{}
	for _, some := range []map[string]int{p.Hidden, p.Fields, p.Members} {
		maps.Copy(parts, some)
	}
	if p.Elem != nil {
		parts[""] = *p.Elem
	}
	return parts
}

// renumbers reports whether a reader's enum has another 0 than a writer's.
func (p Part) renumbers(writer Part) bool {
	return p.Zero != nil && writer.Zero != nil && p.Zero.Renumbered(p.typ, *writer.Zero)
}
