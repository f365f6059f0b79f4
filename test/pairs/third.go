package pairs

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// third is a release that follows a pair's new one. It keeps every conversion of that.
type third struct {
	typ  *typ
	edit string
	// converts says that it has a conversion from the new release too.
	converts bool
}

// drawThird has its own source of chance, so that a seed stands for the pair that it always has.
func (p Pair) drawThird(lastID int) *third {
	g := &generator{Rand: rand.New(rand.NewPCG(p.Seed, 3)), gob: p.new.form >= gob, lastID: lastID}
	t := &third{typ: p.new.clone(), edit: pick(g, "append", "drop", "rename")}
	f := pick(g, t.typ.fields...)
	if p.Seed >= firstBinary || p.isSealed() || p.rollsBack || f.typ.leaf == dropped || !edits[slices.IndexFunc(edits, func(e edit) bool { return e.name == t.edit })].apply(g, t.typ, f) {
		return nil
	}
	t.converts = t.edit == "rename"
	return t
}

// isSealed is true of half of the binary states, which are stored by their methods.
func (p Pair) isSealed() bool { return p.old.form >= gob && p.Seed%2 == 0 }

// third declares a pair's, and returns it as a *[play.Third].
func (s *source) third(p Pair, old, new string) string {
	if p.third == nil {
		return "nil"
	}
	own := s.declare(p.third.typ, fmt.Sprint("Third", p.Seed))
	if p.old.form >= gob {
		s.printf("func init() { actor.ByFields[%s]() }", own)
	}
	var conversions []string
	add := func(function string) {
		if p.Place == "State" {
			conversions = append(conversions, fmt.Sprintf("actor.Migrate(%d, %s)", len(conversions)+1, function))
		} else {
			conversions = append(conversions, fmt.Sprintf("actor.Convert(%s)", function))
		}
	}
	if p.upgrades {
		add(fmt.Sprintf("play.ConvertVia[%s, %s, %s]", old, new, own))
	}
	if p.third.converts {
		add(fmt.Sprintf("play.Convert[%s, %s]", new, own))
	}
	return fmt.Sprintf("&play.Third{Release: %s, Converts: %v}", s.release(p.Place, own, strings.Join(conversions, ", ")), p.third.converts)
}
