package values

import (
	"fmt"
	"reflect"
	"slices"
	"sync"
)

// A conversion may leave stored fields that earlier values have too, as when it folds a tax into a price. Whether
// those fields then mean what they did is in no schema, so the program must say so, or give them new names.

var sameMeanings sync.Map // by the old and the new reflect.Type

// DeclareSameMeaning takes the program's word that a conversion gives no stored field another meaning.
func DeclareSameMeaning(from, to reflect.Type) { sameMeanings.Store([2]reflect.Type{from, to}, true) }

// SameMeaning reports whether that has been declared.
func SameMeaning(from, to reflect.Type) bool {
	_, ok := sameMeanings.Load([2]reflect.Type{from, to})
	return ok
}

// AskMeaning is the remedy where it has not.
func AskMeaning(from, to reflect.Type) string {
	return fmt.Sprintf("give each field whose meaning changes a new stored name, or if none does, call actor.SameMeaning[%s, %s]() in an init function", shortName(from), shortName(to))
}

var earlierMeanings sync.Map // as sameMeanings

// DeclareEarlierMeaning takes the program's word that a value with just a conversion's new fields, whose writer lacked the conversion, came before it.
func DeclareEarlierMeaning(from, to reflect.Type) {
	earlierMeanings.Store([2]reflect.Type{from, to}, true)
}

// settle returns the forms for a value, by what the program has said of the folds that it may be from before.
// Once the present form has grown, the schemas alone do not tell a fold from the rename of a later field. See [Codec.Refolds].
func (c *Codec) settle(r *reading) []int {
	if r.folds == nil || r.grown && !SameMeaning(c.forms[r.folds[0]].typ, c.forms[0].typ) {
		return r.chosen
	}
	for _, i := range r.folds {
		types := [2]reflect.Type{c.forms[i].typ, c.forms[0].typ}
		_, earlier := earlierMeanings.Load(types)
		if same := SameMeaning(types[0], types[1]); earlier && !same && !r.blind {
			return []int{i}
		} else if !earlier && !same && c.takesLater(r, i) {
			return []int{i}
		} else if earlier || !same || resolve(c.forms[i].node, c.forms[0].node, "").retypesWord { // only the old type may read its word
			return []int{i, 0}
		}
	}
	return []int{0}
}

// takesLater reports whether a form alone reads a value that is like those from after the folds before it, as it reads those.
func (c *Codec) takesLater(r *reading, i int) bool {
	return r.grown && len(r.chosen) == 1 && len(r.forms[r.chosen[0]].misfits) == 0 && len(r.forms[i].misfits) == 0 &&
		!resolve(c.forms[i].node, c.forms[0].node, "").retypesWord
}

// ConvertsLater reports whether an earlier schema's values skip a fold that has [SameMeaning], and go through a later conversion.
func (c *Codec) ConvertsLater(earlier []byte) bool {
	r, err := c.readingFor(earlier)
	if err != nil || !r.grown {
		return false
	}
	forms := c.settle(r)
	return len(forms) == 1 && forms[0] != 0 && forms[0] != r.chosen[0]
}

// Refolds returns the types of a conversion that the codec would apply to an earlier schema's values, without [DeclareEarlierMeaning],
// though a converting schema had it too and did not take them for its own. Same says that its program had declared [SameMeaning].
func (c *Codec) Refolds(earlier, converting []byte, same bool) (from, to reflect.Type, refolds bool) {
	w, err := parseSchema(earlier)
	s, otherErr := parseSchema(converting)
	if err != nil || otherErr != nil {
		return nil, nil, false
	}
	r, _ := c.readingFor(earlier)
	forms := c.settle(r)
	i := forms[0]
	if len(forms) > 1 || i == 0 || c.forms[i].is(w.forms[0]) || r.forms[i].distance()[0] > 0 {
		return nil, nil, false
	}
	from, to = c.forms[i].typ, c.forms[0].typ
	_, declared := earlierMeanings.Load([2]reflect.Type{from, to})
	had, _ := c.supersededBy(s, c.resolutions(s.forms[0]))
	then := s.reading(w)
	return from, to, !declared && had[i] && then.folds != nil && (same || !then.grown)
}

// AskRefold is the remedy for that.
func AskRefold(from, to reflect.Type) string {
	types := fmt.Sprintf("[%s, %s]()", shortName(from), shortName(to))
	keep := "call actor.SameMeaning" + types
	if SameMeaning(from, to) {
		keep = "add an actor.Convert from the type that wrote them"
	}
	return fmt.Sprintf("to keep them as they are, %s; to convert them, call only actor.EarlierMeaning%s in an init function", keep, types)
}

// Precedes reports whether a schema converts from the codec's type, which therefore refuses each of its values.
func (c *Codec) Precedes(stored []byte) bool {
	r, err := c.readingFor(stored)
	return err == nil && r.later
}

// Overlap says how near a conversion's result is to the earlier values that it takes.
type Overlap int

const (
	// Apart values are not converted, or could not be read unconverted.
	Apart Overlap = iota
	// Readable ones would be read as they are, if the conversion were deleted.
	Readable
	// Alike ones would too, and the release that wrote them cannot be told from one that has deleted it.
	Alike
)

// overlap also returns the form that takes the earlier values.
func (s schema) overlap(earlier schema) (_ Overlap, form int) {
	reads := s.resolutions(earlier.forms[0])
	switch form = s.choose(earlier, reads)[0]; {
	case form == 0 || reads[0].distance()[0] > 0:
		return Apart, form
	case s.forms[0].is(earlier.forms[0]) || !s.convertsFrom(earlier):
		return Alike, form
	}
	return Readable, form
}

// Skipped is the [Overlap] of a converting schema with an earlier one, if a reader takes the values of both in one way. Otherwise it is Apart.
func Skipped(earlier, converting []byte, reader *Codec) Overlap {
	w, err := parseSchema(earlier)
	s, otherErr := parseSchema(converting)
	if err != nil || otherErr != nil || len(s.forms) == 1 {
		return Apart
	}
	before, _ := reader.readingFor(earlier)
	after, _ := reader.readingFor(converting)
	if !slices.Equal(before.chosen, after.chosen) {
		return Apart
	}
	if overlap, _ := s.overlap(w); overlap == Alike || before.chosen[0] == 0 { // a way back converts both
		return overlap
	}
	return Apart
}

// Converts returns the codec's [Overlap] with an earlier schema and, unless that is Apart, the types of the conversion.
// One that retypes a word and folds nothing in does not count: [LeafTypes] tell its two sides apart.
func (c *Codec) Converts(earlier []byte) (_ Overlap, from, to reflect.Type) {
	if len(c.forms) == 1 {
		return Apart, nil, nil
	}
	if w, err := parseSchema(earlier); err == nil {
		if overlap, i := c.overlap(w); overlap != Apart && !c.retypes(i, w.forms[0]) {
			return overlap, c.forms[i].typ, c.forms[0].typ
		}
	}
	return Apart, nil, nil
}

// retypes reports whether a form has other words than the present one, and just its fields or a writer's.
func (c *Codec) retypes(i int, writer form) bool {
	from, to := c.forms[i], c.forms[0]
	return (from.is(to) || from.is(writer)) && resolve(from.node, to.node, "").retypesWord
}

// Continues reports whether a schema has conversions, and the codec reads its values as its own.
func (c *Codec) Continues(stored []byte) bool {
	r, err := c.readingFor(stored)
	return err == nil && len(c.forms) > 1 && r.chosen[0] == 0 && len(IDs(stored)) > 1
}
