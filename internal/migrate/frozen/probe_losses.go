package frozen

import (
	"fmt"
	"slices"
)

// lost reports what a type that decodes itself has lost of some stored JSON, which it has read
// as a value, and written again in another way.
func (f *fitting) lost(p *probe, value any, again []byte) error {
	var (
		varies      = variation{write: func() ([]byte, error) { return p.marshal(value) }, first: again}
		found, lost divergences
	)
	p.stamp, p.verdicts = f.witnessFor(p), &f.verdicts
	varies.learn(1) // which is cheaper than to probe a list that has only moved
	for first := true; first || len(lost) > 0 && varies.learn(maxWrites); first = false {
		found = nil
		found.find(p.given, varies.inOrderOf(p.given, tree(again)), nil)
		lost = p.withoutDerived(slices.DeleteFunc(p.losses(found), func(d divergence) bool { return varies.excuses(d) && !p.stamp.mayHideField(d.at) }))
	}
	f.noteGaps(found)
	gainers := p.gainers(found)
	for _, d := range lost {
		if varies.excuses(d) {
			return &UnknownField{In: p.typ, because: "lacks or has retyped a field that its writer had, which may lie in a part that it writes differently each time"}
		} else if d.how == changed || gainers[d.at.parent().spot()] {
			return fmt.Errorf("the unmarshaler of %v reads the stored value as another, as if a part were renamed or retyped", p.typ)
		}
		if f.unknown.add(d.at.name(), p.typ); f.unknown.count == 1 && p.unchecked[d.at.spot()] {
			f.unknown.first.because = fmt.Sprintf("does not write the stored %.64q where it is empty, and those are too many to check that it reads them: if it does, have it write them", d.at.name())
		}
	}
	if i := slices.IndexFunc(found, p.stamp.fillsIn); i >= 0 {
		return &UnknownField{Name: found[i].at.name(), In: p.typ, because: fmt.Sprintf(writesValueForNone, found[i].at.name())}
	}
	return nil
}

// losses returns the divergences at which something that was stored is no longer there.
func (p *probe) losses(found divergences) divergences {
	p.echo(found)
	p.unchecked = map[spot]bool{}
	gainers := p.gainers(found)
	return slices.DeleteFunc(slices.Clone(found), func(d divergence) bool {
		switch {
		case d.how == gained:
			return true
		case d.how == changed:
			return p.markedDerived(d.at) && d.at.in(p.typ) == nil
		case p.markedDerived(d.at) || d.isDropped(p.typ):
			return true
		case d.value == nil && !gainers[d.at.parent().spot()] && !p.stamp.nullMayCount(d.at): // unless it was renamed, it has no value to lose
			return true
		}
		// Either omitempty has left it out, or the type does not know it, and it may be a pointer's false.
		if p.stamp.mayEraseZero(d.at) {
			return false
		} else if !empty(d.value) {
			return p.stamp.readsAsZero(d) && p.knows(d.at)
		}
		spent := p.spent()
		known := p.knows(d.at)
		if spent && !known {
			p.unchecked[d.at.spot()] = true
		}
		return known
	})
}

// markedDerived reports whether a path leads to, or through, a member that its writer has found to be derived.
func (e evidence) markedDerived(at path) bool {
	for ; len(e.derived) > 0 && len(at) > 0; at = at.parent() {
		if e.derived[at.spot()] {
			return true
		}
	}
	return false
}

// gainers are the objects that have gained a member, as one does by a rename.
func (p *probe) gainers(ds divergences) map[spot]bool {
	objects := map[spot]bool{}
	for _, d := range ds {
		if d.how == gained && !p.stamp.writerDropped(d.at) {
			objects[d.at.parent().spot()] = true
		}
	}
	return objects
}
