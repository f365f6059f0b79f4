package clientjson

import (
	"fmt"
	"slices"
)

// lost reports what a type that decodes itself has lost of a node's answer, which it has read
// as a value, and written again in another way.
func (f *fitting) lost(p *probe, value any, again []byte) error {
	var (
		varies      = variation{write: func() ([]byte, error) { return p.marshal(value) }, first: again}
		found, lost divergences
	)
	p.verdicts = &f.verdicts
	varies.learn(1) // which is cheaper than to probe a list that has only moved
	for first := true; first || len(lost) > 0 && varies.learn(maxWrites); first = false {
		found = nil
		found.find(p.given, varies.inOrderOf(p.given, tree(again)), nil)
		lost = p.withoutDerived(slices.DeleteFunc(p.losses(found), varies.excuses))
	}
	f.noteGaps(found)
	gainers := p.gainers(found)
	for _, d := range lost {
		if d.how == changed || gainers[d.at.parent().spot()] {
			return fmt.Errorf("the unmarshaler of %v reads the answer as another, as if a part were renamed or retyped", p.typ)
		}
	}
	return nil
}

// losses returns the divergences at which something that was given is no longer there.
func (p *probe) losses(found divergences) divergences {
	p.echo(found)
	gainers := p.gainers(found)
	return slices.DeleteFunc(slices.Clone(found), func(d divergence) bool {
		switch {
		case d.how != lacking:
			return d.how == gained
		case d.isDropped(p.typ), d.value == nil && !gainers[d.at.parent().spot()]: // unless it was renamed, a null has no value to lose
			return true
		}
		// Either omitempty has left it out, or the type does not know it, and it may be a pointer's false.
		return empty(d.value) && p.knows(d.at)
	})
}

// gainers are the objects that have gained a member, as one does by a rename.
func (p *probe) gainers(ds divergences) map[spot]bool {
	objects := map[spot]bool{}
	for _, d := range ds {
		if d.how == gained {
			objects[d.at.parent().spot()] = true
		}
	}
	return objects
}
