package values

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// Codec writes values of one Go type, and reads them as that type or as one that it is converted from. Those are its forms,
// which are numbered from 0 for the type itself. It is safe for concurrent use.
type Codec struct {
	schema
	stored   []byte
	own      *reading
	readings sync.Map // of *reading, by the writer's stored schema
	carries  bool
}

// For returns the codec of a type, given those that it is converted from, earliest first. Its error says what the program must change.
func For(t reflect.Type, earlier ...reflect.Type) (*Codec, error) {
	return newCodec(schema{}, false, append([]reflect.Type{t}, earlier...))
}

// ForState is [For] for an actor's state, whose binary methods count too.
func ForState(t reflect.Type) (*Codec, error) { return newCodec(schema{}, true, []reflect.Type{t}) }

// ForUnknownReader is [For] for a writer that does not know which conversions its reader has.
func ForUnknownReader(t reflect.Type) (*Codec, error) {
	return newCodec(schema{blind: true}, false, []reflect.Type{t})
}

func newCodec(s schema, state bool, types []reflect.Type) (*Codec, error) {
	var errs []error
	for _, t := range types {
		f, err := describe(t, state)
		s.forms, errs = append(s.forms, f), append(errs, err)
	}
	if err := errors.Join(errs...); err != nil {
		return nil, err
	}
	c := &Codec{schema: s, stored: s.bytes(), own: s.reading(s)}
	if len(c.stored) > limits.Schema {
		return nil, fmt.Errorf("%v has so many fields that its schema takes %d bytes, over the limit of %d", types[0], len(c.stored), limits.Schema)
	} else if _, err := parseSchema(c.stored); err != nil { // the writer itself never parses it, so only a later release would find out
		return nil, fmt.Errorf("the schema of %v nests too deeply to be read back", types[0])
	}
	return c, nil
}

// Schema returns what each of the codec's values says of its writer. It must not be changed.
func (c *Codec) Schema() []byte { return c.stored }

// ID identifies the form that a schema's values are written in.
func ID(stored []byte) (id [16]byte) {
	if s, err := parseSchema(stored); err == nil {
		sum := sha256.Sum256(s.forms[0].stored)
		copy(id[:], sum[:])
	}
	return id
}

// address guards the unsafe code from a pointer to another type.
func (f form) address(pointer any) unsafe.Pointer {
	v := reflect.ValueOf(pointer)
	if v.Type().Elem() != f.typ || v.IsNil() {
		panic(fmt.Sprintf("values: the codec of %v was given a %T, or nil", f.typ, pointer))
	}
	return v.UnsafePointer()
}

var (
	encoders = sync.Pool{New: func() any { return &encoder{b: make([]byte, 0, 4<<10)} }}
	decoders = sync.Pool{New: func() any { return new(decoder) }}
)

// encode takes an encoder's settings, and lends use one that has written the fields of a value.
func (c *Codec) encode(pointer any, settings encoder, use func(*encoder)) (err error) {
	e := encoders.Get().(*encoder)
	settings.b = e.b[:0]
	*e = settings
	defer encoders.Put(e)
	defer catch(&err)
	e.value(c.forms[0].node, c.forms[0].address(pointer), 0)
	use(e)
	return nil
}

// Encode returns the stored form of what a pointer points to, with some JSON to be kept beside that, which may be nil.
func (c *Codec) Encode(json []byte, pointer any) (data []byte, err error) {
	size := 0
	keep := func(e *encoder) { data, size = frame(json, e.b, c.stored), len(e.b) }
	if err = c.encode(pointer, encoder{}, keep); err == nil && json != nil && size > limits.Fields {
		err = c.encode(pointer, encoder{lean: true}, keep)
	}
	return data, err
}

// EncodeReusing gives just what [Codec.Encode] does without JSON, and with any fields that are carried. It also reports whether the value has a zero
// that its own methods reject, and that is not omitted. Then it may have no JSON.
func (c *Codec) EncodeReusing(reuse *Reuse, pointer any) (data []byte, rejected bool, err error) {
	err = c.encode(pointer, encoder{reuse: reuse}, func(e *encoder) {
		rejected = e.rejected
		if reuse != nil && reuse.cargo.carrier != nil {
			data = reuse.cargo.frame(e.b)
		} else {
			data = frame(nil, e.b, c.stored)
		}
	})
	return data, rejected, err
}

// Forms returns the form that is to read a stored value. It looks only at the schema. If it returns a second, the schema
// does not say which of the two is meant. If both can read the value, they must come to the same. The result must not be changed.
func (c *Codec) Forms(data []byte) ([]int, error) {
	r, _, err := c.readingOf(data)
	if err != nil {
		return nil, err
	}
	return c.settle(r), nil
}

// Decode reads a stored value as one of the forms, into the zero that a pointer points to. If that would lose something, the error is a [Misfit].
func (c *Codec) Decode(data []byte, form int, pointer any) error {
	_, err := c.decode(data, form, pointer, false)
	return err
}

// DecodeForReuse is [Codec.Decode] for a value of the type itself that is about to be encoded again. The notes refer to data.
func (c *Codec) DecodeForReuse(data []byte, pointer any) (*Reuse, error) {
	return c.decode(data, 0, pointer, true)
}

func (c *Codec) decode(data []byte, form int, pointer any, notes bool) (reuse *Reuse, err error) {
	r, v, err := c.readingOf(data)
	if err != nil {
		return nil, err
	}
	defer catch(&err)
	d, p := decoders.Get().(*decoder), c.forms[form].address(pointer)
	d.b, d.notes, d.carries = fieldsOf(v), notes, r.carrier != nil
	r.forms[form].read(d, p)
	d.end()
	if notes && r.carrier != nil {
		d.reuse = d.reuse.withCargo(r.carrier, d.b)
	}
	reuse, *d = d.reuse, decoder{}
	decoders.Put(d)
	c.forms[form].load(p)
	return reuse, nil
}

// Fits fails for a stored value that the table lets no form read. It runs no method of the program, and so passes every word and sealed type.
func (c *Codec) Fits(data []byte) error {
	r, v, err := c.readingOf(data)
	if err != nil {
		return err
	}
	fits := func(form int) (err error) {
		defer catch(&err)
		d := &decoder{b: fieldsOf(v), inert: true, carries: r.carrier != nil}
		r.forms[form].read(d, reflect.New(c.forms[form].typ).UnsafePointer())
		d.end()
		return nil
	}
	if err = fits(r.chosen[0]); err != nil && len(r.chosen) > 1 {
		return fits(r.chosen[1])
	}
	return err
}

// HasWords reports whether a schema has a word in any of its forms, or a sealed type, which may hold one.
// No schema says which texts a word reads: an enum may have gained a name.
func HasWords(stored []byte) bool {
	s, _ := parseSchema(stored)
	return slices.ContainsFunc(s.forms, func(f form) bool { return f.hasLeaves() })
}

// Loaded calls the methods of that name within a value of the type itself, which has not come from [Codec.Decode].
func (c *Codec) Loaded(pointer any) {
	if f := c.forms[0]; f.loads {
		f.load(f.address(pointer))
	}
}

// ReadsAll reports whether the codec can read every value that has some schema. It cannot know that of a word or a sealed type.
func (c *Codec) ReadsAll(stored []byte) bool {
	r, err := c.readingFor(stored)
	return err == nil && r.total
}

func (c *Codec) readingOf(data []byte) (*reading, app.Value, error) {
	v, whole := app.CutValue(data)
	if !whole {
		return nil, v, fmt.Errorf("%w, or lacks its schema", errDamaged)
	}
	r, err := c.readingFor(v.Schema)
	return r, v, err
}

func (c *Codec) readingFor(stored []byte) (*reading, error) {
	if bytes.Equal(stored, c.stored) {
		return c.own, nil
	} else if r, known := c.readings.Load(string(stored)); known {
		return r.(*reading), nil
	}
	writer, err := parseSchema(stored)
	if err != nil {
		return nil, err
	}
	r := c.reading(writer)
	if c.carries {
		r.carrier = newCarrier(writer.forms[0].node, c.forms[0].node)
	}
	c.readings.Store(string(stored), r)
	return r, nil
}

// Compare judges a release by the very rules that it would read by. It takes the schema of some stored values, and the release's own for their place.
func Compare(written, reader []byte) ([]Misfit, error) {
	w, err := parseSchema(written)
	if err != nil {
		return nil, err
	}
	s, err := parseSchema(reader)
	if err != nil {
		return nil, err
	}
	r := s.reading(w)
	return r.forms[r.chosen[0]].misfits, nil
}

// Discards lists the paths at which a reader has [Dropped], and a writer has values. It takes their schemas.
func Discards(written, reader []byte) []string {
	w, err1 := parseSchema(written)
	s, err2 := parseSchema(reader)
	if err1 != nil || err2 != nil { // which [Compare] reports
		return nil
	}
	r := s.reading(w)
	if r.later { // so it reads none of them
		return nil
	}
	return r.forms[r.chosen[0]].drops
}

// reading is how a reader's forms read one writer's values.
type reading struct {
	forms  []resolution
	chosen []int
	total  bool // no value can fail
	// folds has the forms that leave the choice open, if the present one keeps all the writer's fields.
	folds []int
	grown bool // the present form is not just like the writer's
	later bool // the writer converts from the present form, which therefore refuses its values
	blind bool // as the writer's schema says

	carrier *carrier // nil unless the reader carries some of the writer's fields
}

func (s schema) reading(writer schema) *reading {
	w := writer.forms[0]
	r := &reading{forms: s.resolutions(w)}
	if r.chosen = s.choose(writer, r.forms); r.chosen[0] == 0 && writer.convertsFrom(s) {
		r.later = true
		r.forms[0].refuse("was saved by a release that converts from this one's type: keep every actor.Convert")
	} else if i := r.chosen[0]; i > 0 && len(r.chosen) == 1 && s.mayRepeat(i, writer, r.forms) {
		r.forms[i].refuse("may have been converted already, from a type that has since changed or gone: keep every actor.Convert, and each struct within its old type as it was")
	}
	r.blind, r.grown = writer.blind, !s.forms[0].is(w)
	if i := r.chosen[0]; i > 0 && !s.forms[i].is(w) && (!r.grown || r.forms[0].distance()[0] == 0 && r.forms[0].drops == nil && !writer.convertsFrom(s)) {
		r.folds = s.foldsAfter(writer, r.forms)
	}
	r.total = len(r.forms[r.chosen[0]].misfits) == 0 && !s.forms[r.chosen[0]].hasLeaves() && !w.has(kindWord)
	return r
}

// resolutions says how each form reads a writer's.
func (s schema) resolutions(w form) (reads []resolution) {
	for _, f := range s.forms {
		if f.is(w) {
			reads = append(reads, resolve(f.node, f.node, "")) // which need not visit the fields that were left out
		} else {
			reads = append(reads, resolve(w.node, f.node, ""))
		}
	}
	return reads
}

// convertsFrom reports whether another release's values are plainly of one of the earlier forms. That release must not read
// the present form even if the fields fit, as an int fits a *int: the conversion may have given them another meaning.
func (s schema) convertsFrom(other schema) bool {
	if len(s.forms) == 1 {
		return false
	}
	reads := s.resolutions(other.forms[0])
	i := s.choose(other, reads)[0]
	// A later release, which has deleted the conversion, is no nearer to the earlier form, and has all the present fields.
	return i > 0 && (s.forms[i].is(other.forms[0]) || reads[i].distance()[0] < reads[0].distance()[0] || reads[0].gained > 0)
}

// choose returns the form that is just like the writer's. Failing that, it is the one with the fewest misfits, but never one that
// the writer itself converted from. If several lose nothing, the writer had only the fields that they share, and so came
// before the earliest. If all lose something, it came later, and the present one is nearest.
func (s schema) choose(writer schema, reads []resolution) []int {
	superseded, _ := s.supersededBy(writer, reads)
	isWriter := func(i int) bool { return s.forms[i].is(writer.forms[0]) }
	best := 0
	for i := 1; i < len(s.forms) && (best == 0 || !isWriter(best)); i++ {
		distance := reads[i].distance()
		order := slices.Compare(distance[:2], reads[best].distance()[:2])
		if !superseded[i] && (isWriter(i) || !isWriter(best) && (order < 0 || order == 0 && best == 0 && distance[0] == 0)) {
			best = i
		}
	}
	// A writer that did not know of the conversion may have come after it. So may one whose schema fits both, if they differ only in a word's type.
	if best != 0 && reads[0].distance()[0] == 0 && (writer.blind && (!isWriter(best) || isWriter(0)) || resolve(s.forms[best].node, s.forms[0].node, "").retypesWord) {
		return []int{best, 0}
	}
	if best == 0 && isWriter(0) {
		if folds := s.foldsAfter(writer, reads); folds != nil {
			return []int{folds[0], 0}
		}
	}
	return []int{best}
}

// foldsAfter is for a writer whose fields the present form has. If it lacks a conversion, it may be from before a field that the conversion folds in.
func (s schema) foldsAfter(writer schema, reads []resolution) (folds []int) {
	superseded, _ := s.supersededBy(writer, reads)
	for i := 1; i < len(s.forms); i++ {
		if !superseded[i] && reads[i].distance()[0] == 0 {
			folds = append(folds, i)
		}
	}
	return folds
}

// mayRepeat reports whether an earlier form could be one that the writer converted from, changed past recognition.
// One that is just like the writer's is in doubt only if it could have grown into that, and the present form fits too.
func (s schema) mayRepeat(i int, writer schema, reads []resolution) bool {
	_, unmatched := s.supersededBy(writer, reads)
	return slices.ContainsFunc(unmatched, func(from form) bool {
		return !s.forms[i].is(writer.forms[0]) ||
			reads[0].distance()[0] == 0 && resolve(from.node, s.forms[i].node, "").distance()[0] == 0
	})
}

// supersededBy finds the forms that a writer converted from. An earlier form changes too, when a type within it gains a
// field. So each is known by being the nearest, and at least as near as the writer itself. One that is just like
// the writer's is that, and no changed earlier one. It also returns the writer's that match none of the forms.
func (s schema) supersededBy(writer schema, reads []resolution) (superseded []bool, unmatched []form) {
	superseded = make([]bool, len(s.forms))
	for _, from := range writer.forms[1:] {
		nearest, least := 0, []int(nil)
		for i := 1; i < len(s.forms); i++ {
			if s.forms[i].is(writer.forms[0]) && !s.forms[i].is(from) {
				continue
			}
			distance := resolve(from.node, s.forms[i].node, "").distance()
			if !superseded[i] && slices.Compare(distance, reads[i].distance()) <= 0 && (least == nil || slices.Compare(distance, least) < 0) {
				nearest, least = i, distance
			}
		}
		goesBack := s.forms[0].is(from) && slices.ContainsFunc(s.forms[1:], writer.forms[0].is)
		if superseded[nearest] = nearest > 0; nearest == 0 && !goesBack {
			unmatched = append(unmatched, from)
		}
	}
	return superseded, unmatched
}

// distance is the number of refusals, of warnings and of new fields.
func (r resolution) distance() []int {
	refusals := 0
	for _, m := range r.misfits {
		if m.Refused {
			refusals++
		}
	}
	return []int{refusals, len(r.misfits) - refusals, r.gained}
}

// Conversion makes a value of one type from one of an earlier type.
type Conversion struct {
	From, To reflect.Type
	Apply    func(old, into any) error // takes pointers
}
