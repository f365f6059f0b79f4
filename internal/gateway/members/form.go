package members

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// Form is the JSON of a message or a reply, as one release has it. The gate records it, so it is part of the disk format.
type Form struct {
	Outline Outline `json:"outline"`
	// Omitted has the enums whose 0 a tag leaves out, each as the index of its struct and its name there.
	Omitted map[int][]string `json:"omitted,omitempty"`
}

// FormOf runs the methods of each enum on its 0.
func FormOf(t reflect.Type) Form {
	f := Form{Outline: describe(t)}
	seen := map[int]bool{}
	// omit notes the enums that are absent if a field is. Those behind a pointer, or in a list, are then not there at all.
	var omit func(owner int, name string)
	omit = func(owner int, name string) {
		i := f.Outline[owner].Members[name]
		for f.Outline[i].isArray() && f.Outline[i].Elem != nil {
			i = *f.Outline[i].Elem
		}
		switch p := f.Outline[i]; {
		case f.Outline[owner].tags[name].pointer:
		case p.Zero != nil && f.Omitted == nil:
			f.Omitted = map[int][]string{owner: {name}}
		case p.Zero != nil && !slices.Contains(f.Omitted[owner], name):
			f.Omitted[owner] = append(f.Omitted[owner], name)
		case !seen[i]:
			seen[i] = true
			for _, inner := range slices.Sorted(maps.Keys(p.Members)) {
				omit(i, inner)
			}
		}
	}
	for i, p := range f.Outline {
		for _, name := range slices.Sorted(maps.Keys(p.Members)) {
			if p.tags[name].omits {
				omit(i, name)
			}
		}
	}
	return f
}

// Renumbered is an enum that has another 0 in each of two forms, and that either may leave out.
type Renumbered struct{ Field, Was, Is string }

// Renumbers returns the first such, or nil. The receiver must come from [FormOf]. A MarshalJSON may leave out any field.
func (f Form) Renumbers(earlier Form) *Renumbered {
	for _, at := range f.Outline.meetings(earlier.Outline) {
		mine, theirs := f.Outline.part(at.mine), earlier.Outline.part(at.theirs)
		if at.marshaled && mine.renumbers(theirs) {
			return &Renumbered{cmp.Or(at.name, "the whole"), theirs.Zero.Name, mine.Zero.Name}
		}
		for _, name := range slices.Concat(f.Omitted[at.mine], earlier.Omitted[at.theirs]) {
			if is, was := f.Outline.enumAt(mine, name), earlier.Outline.enumAt(theirs, name); is.renumbers(was) {
				return &Renumbered{name, was.Zero.Name, is.Zero.Name}
			}
		}
	}
	return nil
}

// enumAt returns the part of a struct's field, or of the elements of that.
func (o Outline) enumAt(owner Part, name string) Part {
	i, _ := owner.within(name)
	for range o { // a list may have itself for its element
		if o.part(i).Elem != nil {
			i = *o.part(i).Elem
		}
	}
	return o.part(i)
}

// LackedBy names a field that the other form lacks or drops, if there is one.
func (f Form) LackedBy(other Form) string {
	if lacked := f.Outline.lackedBy(other.Outline); len(lacked) > 0 {
		return lacked[0].name
	}
	return ""
}

// String spells the form out for a person, on one line. An enum has the name of its 0, and a ? if that may be left out.
func (f Form) String() string {
	var text strings.Builder
	given := map[int]bool{}
	var write func(i int)
	write = func(i int) {
		p := f.Outline.part(i)
		inner := p.inner()
		switch {
		case p.Dropped:
			text.WriteString("=Dropped")
		case p.Zero != nil:
			text.WriteString("=" + cmp.Or(p.Zero.Name, "unset"))
		case given[i]:
			text.WriteString("{...}")
		case len(inner) > 0:
			given[i] = true
			separator := "{"
			for _, name := range slices.Sorted(maps.Keys(inner)) {
				text.WriteString(separator + cmp.Or(name, "*"))
				if slices.Contains(f.Omitted[i], name) {
					text.WriteString("?")
				}
				write(inner[name])
				separator = ", "
			}
			text.WriteString("}")
		}
	}
	write(0)
	return cmp.Or(text.String(), "no fields")
}
