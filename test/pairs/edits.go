package pairs

import (
	"math/rand/v2"
	"slices"
	"strings"
)

// Pair is two releases of a type, and the place where its values are kept.
type Pair struct {
	Seed  uint64
	Place string   // a function of package play
	Edits []string // by name

	old, new            *typ
	upgrades, rollsBack bool   // there is a Migrate or a Convert in that direction
	third               *third // if any
	carries             bool   // the new release only adds fields to a state, which it tags so
}

// Generate returns the pair that a seed stands for.
func Generate(seed uint64) Pair {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	p := Pair{Seed: seed, Place: pick(g, "State", "State", "State", "Item", "Item", "Mail", "Timer", "Sequel", "Reply", "Request", "Result")}
	g.gob = p.Place == "State" && g.IntN(3) == 0
	from := edits
	if seed >= firstBinary {
		p.Place, g.gob, g.forms, from = "State", true, true, binaryEdits
	}
	if p.old = g.newStruct(0); g.forms {
		p.old.inLibrary = g.IntN(8) == 0
	} else if g.gob {
		p.old.form = gob
	}
	p.old.settle()
	p.new = p.old.clone()
	declared := g.IntN(3) == 0
	edited := map[*field]bool{}
	for n := 1 + g.IntN(2); len(p.Edits) < n; {
		e, in := pick(g, from...), pick(g, p.new.structs()...)
		f := pick(g, in.fields...)
		if edited[f] || f.typ.leaf == dropped || !e.apply(g, in, f) {
			continue
		}
		p.Edits, edited[f] = append(p.Edits, e.name), true
		if declared && e.needsConversion {
			p.upgrades = true
			if p.Place != "State" {
				g.name(f) // "give a field a new name whenever its meaning changes"
			}
		}
		if len(edited) == len(p.new.fields) {
			break
		}
	}
	p.new.settle()
	// An edit may have gone with the field that it was in, and then there is nothing to convert.
	p.upgrades = p.upgrades && (p.Place == "State" || renames(p.old, p.new))
	// A type with a Dropped field fits its predecessor's JSON, so it cannot be converted back as well.
	p.rollsBack = p.upgrades && p.Place != "State" && !slices.Contains(p.Edits, "drop") && g.IntN(2) == 0
	p.third = p.drawThird(g.lastID)
	return p
}

// GenerateCarried returns a pair of states, of which the new one has added fields that the old one is to carry.
func GenerateCarried(seed uint64) Pair {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	p := Pair{Seed: seed, Place: "State", Edits: []string{"insert"}, carries: true, old: g.newStruct(0)}
	p.old.settle()
	p.new = p.old.clone()
	for range 1 + g.IntN(6) {
		f := g.newField(1)
		f.carried = true
		p.new.fields = slices.Insert(p.new.fields, g.IntN(len(p.new.fields)+1), f)
	}
	p.new.settle()
	return p
}

func renames(old, new *typ) bool {
	names := map[int]string{}
	for _, s := range old.structs() {
		for _, f := range s.fields {
			names[f.id] = f.name
		}
	}
	return slices.ContainsFunc(new.structs(), func(s *typ) bool {
		return slices.ContainsFunc(s.fields, func(f *field) bool { return names[f.id] != "" && names[f.id] != f.name })
	})
}

// edit is one change to a struct, or to one of its fields. It reports false if it does not apply there.
type edit struct {
	name            string
	needsConversion bool
	apply           func(g *generator, in *typ, f *field) bool
}

var edits = []edit{
	{"append", false, func(g *generator, in *typ, _ *field) bool {
		in.fields = append(in.fields, g.newField(1))
		return true
	}},
	{"insert", false, func(g *generator, in *typ, f *field) bool {
		in.fields = slices.Insert(in.fields, slices.Index(in.fields, f), g.newField(1))
		return true
	}},
	{"remove", false, func(_ *generator, in *typ, f *field) bool {
		if len(in.fields) == 1 {
			return false
		}
		in.fields = slices.DeleteFunc(in.fields, func(other *field) bool { return other == f })
		return true
	}},
	{"drop", false, func(g *generator, _ *typ, f *field) bool {
		if !g.gob {
			f.typ = &typ{leaf: dropped}
		}
		return !g.gob
	}},
	{"rename", true, func(g *generator, _ *typ, f *field) bool {
		g.name(f)
		return true
	}},
	{"change case", true, func(_ *generator, _ *typ, f *field) bool {
		f.name = strings.ToUpper(f.name)
		return true
	}},
	{"nest", false, func(g *generator, in *typ, f *field) bool {
		outer := g.newField(2)
		outer.typ = &typ{fields: []*field{f}}
		in.fields[slices.Index(in.fields, f)] = outer
		return true
	}},
	{"rename in Go", false, func(g *generator, _ *typ, f *field) bool {
		name := f.name
		g.name(f)
		f.name = name
		return true
	}},
	{"retype", true, retype},
	{"retype", true, retype},
	{"pointer", true, togglePointer},
	{"pointer", true, togglePointer},
	{"to list", true, func(_ *generator, _ *typ, f *field) bool {
		if f.typ.elem != nil || slices.Contains([]string{optional, "json.RawMessage", "any"}, f.typ.leaf) { // the last two hold a list as it is
			return false
		}
		f.typ = &typ{holder: "[]", elem: f.typ}
		return true
	}},
	{"omit", false, func(g *generator, _ *typ, f *field) bool {
		was := f.omit
		f.omit = pick(g, "", "omitempty", "omitzero")
		return f.omit != was
	}},
	{"quote", true, func(_ *generator, _ *typ, f *field) bool {
		f.quoted = f.typ.leaf == "int64" || f.typ.leaf == "string"
		return f.quoted
	}},
	{"reorder", false, func(_ *generator, in *typ, _ *field) bool {
		slices.Reverse(in.fields)
		return true
	}},
	{"embed", false, func(_ *generator, in *typ, f *field) bool {
		f.embedded = in.form != hidden
		return f.embedded
	}},
	{"methods", false, func(g *generator, in *typ, _ *field) bool {
		if g.gob || slices.ContainsFunc(in.fields, func(f *field) bool { return f.embedded }) {
			return false
		}
		was := in.form
		in.form = pick(g, plain, aliased, derived, hidden)
		if was == clocked && in.form == derived {
			in.form = was // that would be two edits: one member goes, and another comes
		}
		return in.form != was
	}},
}

func retype(g *generator, _ *typ, f *field) bool {
	t := f.typ
	if t.elem != nil {
		t = t.elem
	}
	if t.leaf == "" {
		return false
	}
	to := &typ{leaf: pick(g, leafNamed(t.leaf).Becomes...)}
	if !g.canStore(to.leaf) || f.typ.holder == "*" && !to.mayBePointedTo() || to.leaf == optional && f.typ.elem != nil {
		return false
	}
	if g.forms && slices.Contains(byteStrings, t.leaf) && slices.Contains(byteStrings, to.leaf) {
		return false
	}
	*t = *to
	return true
}

func togglePointer(_ *generator, _ *typ, f *field) bool {
	switch {
	case f.typ.holder == "*":
		f.typ = f.typ.elem
	case f.typ.mayBePointedTo():
		f.typ = &typ{holder: "*", elem: f.typ}
	default:
		return false
	}
	return true
}
