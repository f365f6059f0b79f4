package frozen

import (
	"encoding/binary"
	"fmt"
)

// A marshaler may copy its fields into a struct of its own, whose names and tags no shape knows. An absent member then does not
// show which pointer was nil. Nor does any member show a nil that is embedded. So the stamp lists the fields that are unset
// somewhere in the value, by their places in [shape.slots], as uvarints. Rule 3 of the [rules] is held against those.

// slots returns the fields at every depth. Their order is part of the disk format.
func (s *shape) slots(seen map[*shape]bool) (all []*slot) {
	if s == nil || seen[s] {
		return nil
	}
	seen[s] = true
	for _, f := range s.fields {
		all = append(append(all, f), f.slots(seen)...)
	}
	return append(all, s.elem.slots(seen)...)
}

// listedIn undoes [described.list].
func listedIn(list []byte, writer *shape) (map[*slot]bool, error) {
	if len(list) == 0 {
		return nil, nil
	}
	fields, listed := writer.slots(map[*shape]bool{}), map[*slot]bool{}
	for len(list) > 0 {
		i, n := binary.Uvarint(list)
		if n <= 0 || i >= uint64(len(fields)) {
			return nil, errBadStamp
		}
		listed[fields[i]], list = true, list[n:]
	}
	return listed, nil
}

// checkUnset reports a listed field in which the reader would find a zero.
func checkUnset(st stamp, writer, reader *shape) error {
	unset, err := listedIn(st.unset, writer)
	if len(unset) == 0 {
		return err
	}
	formerZeros, err := listedIn(st.formerZeros, writer)
	eachPair(writer, reader, func(p pair) {
		switch gained := p.reader.bare().gainedOver(p.writer); {
		case !unset[p.was] || err != nil:
		case p.is == nil && p.was.omits && !p.was.hidden && gained != nil:
			err = errRenamed(p.reader.typ, p.was, gained)
		case p.is != nil && formerZeros[p.was] && p.is.omitsZeroOf(p.was):
		case p.is != nil && !p.is.embedded && p.is.takesUnsetForZero(p.was) && !p.reader.keepsUnset(p.was, p.writer):
			err = &UnknownField{Name: p.was.name, In: reader.typ, because: fmt.Sprintf(readsNilAsZero, p.was.name)}
		}
	})
	return err
}

// takesUnsetForZero reports whether a field of this program's has no way to be unset. A struct in the place of a marshaler's
// pointer to something else may well be one, as an sql.NullInt64 is, and so may what lies too deep to have a shape.
func (f *slot) takesUnsetForZero(writer *slot) bool {
	return !f.nullable() && !f.isOptionalFor(writer) && f.kind != kindDropped && f.kind != kindUnknown && (f.kind != kindStruct || writer.pointee().kind == kindStruct) &&
		!f.keepsZeroAsNull()
}
