// Package pairs generates pairs of releases of a program: a type, and that type after an edit or two. Most have a third release too.
// Types with methods cannot be made by reflection, so it writes Go source, which the test compiles and runs. Package play has the oracle.
//
//	go test ./test/pairs -v -timeout 0 -pairs 20000 -first 1000   # many
//	go test ./test/pairs -v -pairs 1 -first 417                   # one again
//	go test ./test/pairs -v -pairs 900 -first 1000000              # binary states with handwritten forms, in two packages
//	go test ./test/pairs -v -version 8                            # written at an earlier cluster version, and read without a sweep
package pairs

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/keelhaul/keelhaul/test/pairs/play"
)

// typ is a Go type: a leaf, something that holds an elem, or else a struct.
type typ struct {
	leaf   string
	holder string // "*", "[]" or "map[string]"
	elem   *typ
	fields []*field
	form   form
	// inLibrary says that a struct is declared in a second package.
	inLibrary bool
}

// form is how a struct is stored.
type form int

const (
	plain        form = iota
	aliased           // by JSON methods that change nothing
	derived           // by JSON methods that add a member for readers
	clocked           // the same, with a member from the clock
	hidden            // by JSON methods, from unexported fields
	gob               // by gob; only in a binary state
	packed            // by a handwritten binary form
	packedHidden      // the same, from unexported fields
)

type field struct {
	id           int // stays through every edit
	goName, name string
	omit         string
	quoted       bool // has the option "string"
	embedded     bool // lies in an embedded struct
	carried      bool // is tagged so
	typ          *typ
}

const (
	dropped  = "actor.Dropped"
	optional = "play.Optional"
)

func (t *typ) clone() *typ {
	if t == nil {
		return nil
	}
	c := *t
	c.elem, c.fields = t.elem.clone(), nil
	for _, f := range t.fields {
		g := *f
		g.typ = f.typ.clone()
		c.fields = append(c.fields, &g)
	}
	return &c
}

// structs lists those in a type, outermost first.
func (t *typ) structs() (all []*typ) {
	if t.elem != nil {
		return t.elem.structs()
	} else if t.leaf == "" {
		all = append(all, t)
	}
	for _, f := range t.fields {
		all = append(all, f.typ.structs()...)
	}
	return all
}

// generator draws the types of one pair.
type generator struct {
	*rand.Rand
	gob    bool // the state is binary
	forms  bool // so are the structs in it: see [firstBinary]
	lastID int
}

func pick[T any](g *generator, from ...T) T { return from[g.IntN(len(from))] }

func (g *generator) newStruct(depth int) *typ {
	t := &typ{}
	if g.forms {
		g.newBinaryForm(t)
	} else if !g.gob {
		t.form = pick(g, plain, plain, plain, plain, plain, aliased, derived, clocked, hidden)
	}
	for range 2 + g.IntN(3) {
		t.fields = append(t.fields, g.newField(depth))
	}
	return t
}

func (g *generator) newField(depth int) *field {
	f := &field{omit: pick(g, "", "", "omitempty", "omitzero"), typ: g.newLeaf()}
	if depth < 2 && (g.IntN(5) == 0 || g.forms && g.IntN(5) == 0) {
		f.typ = g.newStruct(depth + 1)
	}
	holder := pick(g, "", "", "", "", "*", "*", "[]", "map[string]")
	if holder != "" && f.typ.leaf != optional && (holder != "*" || f.typ.mayBePointedTo()) {
		f.typ = &typ{holder: holder, elem: f.typ}
	}
	g.name(f)
	f.id = g.lastID
	return f
}

// mayBePointedTo rules out a pointer to nil, which cannot be saved.
func (t *typ) mayBePointedTo() bool {
	return t.elem == nil && !slices.Contains([]string{"[]byte", "json.RawMessage", "*big.Int", "net.IP", "any", optional, dropped}, t.leaf)
}

// name gives a field names that no other has had.
func (g *generator) name(f *field) {
	g.lastID++
	f.goName = fmt.Sprint(pick(g, "Fee", "Port", "Paid", "Note", "Due", "Weight"), g.lastID)
	f.name = pick(g, f.goName, unexported(f.goName), unexported(f.goName), fmt.Sprint("the_", unexported(f.goName)))
}

func (g *generator) newLeaf() *typ {
	for {
		l := pick(g, play.Leaves...)
		if g.IntN(2) == 0 {
			l = pick(g, play.Leaves[:3]...) // most fields are texts, integers and flags
		}
		if g.canStore(l.Source) {
			return &typ{leaf: l.Source}
		}
	}
}

func (g *generator) canStore(leaf string) bool { return !g.gob || leafNamed(leaf).Gob }

func leafNamed(source string) play.Leaf {
	return play.Leaves[slices.IndexFunc(play.Leaves, func(l play.Leaf) bool { return l.Source == source })]
}
