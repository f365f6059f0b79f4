package frozen

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// stamp is what a stored value says of its writer. These are its parts, in the order of the disk format.
// A value that was saved before cluster version 7 has none, and is judged by its JSON alone.
type stamp struct {
	shape        []byte // of the type, unless the form is binary: see stamp_rules.go
	originals    []byte // see stamp_originals.go
	occupied     []byte // only if the form is binary: see binary_occupied.go
	unset        []byte // see stamp_unset.go
	formerZeros  []byte // see stamp_formerzeros.go
	quotes       []byte // see stamp_quotes.go
	predecessors []byte // from cluster version 8: see stamp_predecessors.go
	hidden       []byte // from cluster version 8, only if the form is binary: see binary_hidden.go
	zeroNames    []byte // from cluster version 8: see stamp_zeronames.go
	program      []byte // from cluster version 8, only if the form is binary: see binary_program.go
	details      []byte // from cluster version 10, only if the form is binary: see binary_details.go
	kinds        []byte // from cluster version 10: see stamp_kinds.go
	held         []byte // from cluster version 10, only if the form is binary: see binary_held.go
}

func (s stamp) on(value []byte) []byte {
	return app.Stamped(value, s.shape, s.originals, s.occupied, s.unset, s.formerZeros, s.quotes, s.predecessors, s.hidden, s.zeroNames, s.program, s.details, s.kinds, s.held)
}

func cutStamp(data []byte) ([]byte, stamp) {
	value, parts := app.CutStamp(data)
	var all [13][]byte
	copy(all[:], parts)
	return value, stamp{all[0], all[1], all[2], all[3], all[4], all[5], all[6], all[7], all[8], all[9], all[10], all[11], all[12]}
}

// writer returns the shape of the type that wrote the value, or nil if that is not known. If it is the reader's own, it is that very shape.
func (s stamp) writer(reader described) (*shape, error) {
	switch {
	case len(s.shape) == 0:
		return nil, nil
	case bytes.Equal(s.shape, reader.stored):
		return reader.shape, nil
	}
	return parseShape(s.shape)
}

// ShapeIn returns the stored shape of the type that wrote a value, or nil.
func ShapeIn(data []byte) []byte {
	_, st := cutStamp(data)
	return st.shape
}

// decodeStored reads a value with or without a stamp.
func (s *schema) decodeStored(data []byte, into any, gaps Gaps) error {
	data, st := cutStamp(data)
	reader := shapeOf(s.root.typ)
	writer, err := st.writer(reader)
	reshaped := writer != nil && writer != reader.shape
	if reshaped {
		err = cmp.Or(checkRules(data, st.formerZeros, writer, reader.shape), checkUnset(st, writer, reader.shape))
	}
	if err == nil && writer != nil {
		err = checkZeroNames(st.zeroNames, writer, reader.shape)
	}
	if _, waits := err.(*UnknownField); err != nil && !waits {
		return err
	}
	var shared sharing
	if gaps != nil || !s.plain() || !s.decodePlain(data, into, stored) {
		var misfit error
		shared, misfit = s.decodeFully(data, into, stored, gaps, writer)
		err = cmp.Or(misfit, err)
	}
	if err != nil {
		return err
	}
	read := reflect.ValueOf(into).Elem()
	if err := cmp.Or(reader.checkQuotes(st.quotes, data, read, shared), reader.checkKinds(st.kinds, read, shared)); err != nil {
		return err
	} else if !reshaped {
		return restoreOriginals(st.originals, read, scope{shared: shared})
	}
	return cmp.Or(reader.checkRetypedStrings(writer, data, read, shared), reader.restoreOriginalsOf(writer, st.originals, read, shared))
}

// restoreOriginalsOf also holds rule 4 against what comes of that: a struct may be zero, and so be omitted, only once its raw JSON is nil again.
func (d described) restoreOriginalsOf(writer *shape, originals []byte, v reflect.Value, shared sharing) error {
	if len(originals) == 0 {
		return nil
	}
	lostPointer := false
	eachPair(writer, d.shape, func(p pair) { lostPointer = lostPointer || p.is != nil && p.was.mayBeOptional(p.is) })
	if !lostPointer {
		return restoreOriginals(originals, v, scope{shared: shared})
	}
	before, _ := json.Marshal(v.Addr().Interface()) // if that fails, so does the next save
	if err := restoreOriginals(originals, v, scope{shared: shared}); err != nil {
		return err
	}
	after, _ := json.Marshal(v.Addr().Interface())
	var found divergences
	found.find(tree(before), tree(after), nil)
	for _, gone := range found {
		if _, object := gone.value.(map[string]any); object && gone.how == lacking {
			return &UnknownField{Name: gone.at.name(), In: d.typ, because: fmt.Sprintf(omitsExplicitZero, gone.at.name())}
		}
	}
	return nil
}
