package frozen

import (
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"
	"time"
	"unicode/utf8"
	"unsafe"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// This is the writer of cluster versions up to 10, as it was released. Package pairs compiles it too.

// EncodeState is [Encode] for a pointer to a value that may be [Binary]. Nothing is
// known of such a form, so it always makes the round trip.
func EncodeState(state any) ([]byte, error) {
	b, binary := state.(Binary)
	if !binary {
		return Encode(state)
	}
	data, _, err := encodeBinary(b, reflect.New(reflect.TypeOf(b).Elem()))
	return data, err
}

// EncodeStateStamped is to [EncodeState] what [EncodeStamped] is to [Encode].
func EncodeStateStamped(state any) ([]byte, error) {
	b, binary := state.(Binary)
	if !binary {
		return EncodeStamped(state)
	}
	back := reflect.New(reflect.TypeOf(b).Elem())
	data, in, err := encodeBinary(b, back)
	if err != nil {
		return nil, err
	}
	st := stamp{occupied: occupiedIn(back.Elem(), in)}
	st.originals, err = originalsOf(reflect.ValueOf(b).Elem(), back.Elem(), scope{true, in.shared}) // the form may be JSON
	return st.on(data), err
}

// encodeBinary also reads the form back, into what a pointer points to, and returns the sight in which that may be walked.
func encodeBinary(b Binary, back reflect.Value) (_ []byte, in sight, _ error) {
	data, err := marshalBinary(b)
	if err != nil {
		return nil, in, err
	}
	v := reflect.ValueOf(b).Elem()
	if err := decodeForm(data, back.Interface().(Binary)); err != nil {
		return nil, in, fmt.Errorf("it cannot be read back from its own binary form: %v", err)
	}
	if shown, err := Show(back.Interface()); err != nil {
		return nil, in, fmt.Errorf("readers could not be given it as JSON: %w", err)
	} else if len(shown) > limits.Answer {
		return nil, in, fmt.Errorf("readers could not be given its %d bytes of JSON: move what grows into an actor.Collection", len(shown))
	}
	in = sightOf(v.Type())
	in.shared = sharedBy(v, back.Elem())
	// The handler may hold a copy of what all readings share. No reader could check a digest of that.
	maps.Copy(in.shared, sharedIn(back.Elem(), data))
	return withDigests(data, v, back.Elem(), in), in, (&comparison{binary: true}).check(v, back.Elem())
}

// detailsOf returns that part of the stamp. The reading has its fields only if some may be hidden.
func detailsOf(form []byte, r reading) (list []byte) {
	if t := r.state.Type(); !mayHideFields(t) {
		d := digester{sight: programSight(t, r.shared)}
		for _, p := range partsOf(r.state, d.sight) {
			d.of(p, 0)
		}
		if !d.metOffset {
			return nil
		}
		r = readTwice(t, form)
	}
	r.fields.eachField(0, func(id uint32, f *hiddenField) {
		for kind, sums := range f.details {
			if sums.matters && (kind == offsetDetail || f.hidden) { // any other float has its digest
				list = append(list, byte(kind))
				for _, word := range [...]uint32{id, digestOfSum(sums.coarse), digestOfSum(sums.exact)} {
					list = binary.BigEndian.AppendUint32(list, word)
				}
			}
		}
	})
	return list
}

// entries appends the stored form of a column, and of those within it.
func (c *column) entries(to []byte, key uint32, depth int, in sight) []byte {
	if c.ignored || c.loose || depth > math.MaxUint8 {
		return to
	}
	entry := func(digest uint32) {
		to = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(to, byte(depth)), key), digest)
	}
	if in.program && c.hasNil {
		entry(wasNil)
	}
	if in.nilElements && c.holdsNil {
		entry(heldNil)
	}
	entry(c.digest())
	if c.vacancy && depth < math.MaxUint8 {
		to = append(to, vacancyEntry(depth)...)
	}
	for _, key := range slices.Sorted(maps.Keys(c.within)) {
		to = c.within[key].entries(to, key, depth+1, in)
	}
	return to
}

// loosenWhereUnlike takes the same column of the value that was read back.
func (c *column) loosenWhereUnlike(back *column) {
	if c.loose = c.loose || back == nil || back.ignored || back.loose || back.sum != c.sum; !c.loose {
		for key, inner := range c.within {
			inner.loosenWhereUnlike(back.within[key])
		}
	}
}

// noteVacancies finds the columns that are to have [vacancyKey].
func (c *column) noteVacancies(t reflect.Type, in sight, form []byte, index int) {
	c.vacancy = !c.loose && c.dynamic && !c.bare && derivedIn([]*column{c}, t, in, form, index, true, 0) != nil
	for _, inner := range c.within {
		if !c.loose && !c.vacancy {
			inner.noteVacancies(t, in, form, index)
		}
	}
}

// withDigests appends to a form the digests of the value that it was made from, and that it has been read back as.
func withDigests(form []byte, was, is reflect.Value, in sight) []byte {
	digests, _ := digestsOf(form, was, is, in)
	return append(binary.BigEndian.AppendUint16(append(form, digests...), uint16(len(digests)/digestEntry)), digestMagic...)
}

// digestsOf gives none to a field that might be read as something else later, by the very same code. Those beside it still get theirs.
// It reports whether it has left out a field for leading to what is shared, or for being too deep, as one with a cycle is.
func digestsOf(form []byte, was, is reflect.Value, in sight) (digests []byte, leftOut bool) {
	if comparesItself(was.Type()) {
		return nil, false
	}
	parts, back := partsOf(was, in), partsOf(is, in)
	for i, key := range keysOf(parts) {
		d := digester{sight: in, visited: map[unsafe.Pointer]bool{}}
		c := d.of(parts[i], key)
		d.second = true
		c.loosenWhereUnlike(d.of(back[i], key))
		if leftOut = leftOut || d.metShared || d.unsure; d.unsure {
			continue
		}
		c.noteVacancies(was.Type(), in, form, i)
		if more := c.entries(digests, key, 0, in); len(more)/digestEntry <= math.MaxUint16 {
			digests = more
		}
	}
	return digests, leftOut
}

// list returns that part of the stamp.
func (h heldStructs) list() (list []byte) {
	var keys []uint64
	for t, fields := range h {
		for name, listed := range fields {
			if listed {
				keys = append(keys, keyOfHeld(t, name))
			}
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		list = binary.BigEndian.AppendUint64(list, key)
	}
	return list
}

// WithHiddenFields returns what [EncodeStateStamped] has made of a state, with that list, and with the digests of binary_program.go.
// Each may take as long as the rest of a save, so it calls renew before each.
// From cluster version 9 those digests also note nil elements, and the list has every field if they leave one out that is shared or has a cycle.
// From version 10 it adds the lists of binary_details.go and binary_held.go.
func WithHiddenFields(data []byte, state any, version int, renew func()) []byte {
	t := reflect.TypeOf(state).Elem()
	if _, binary := state.(Binary); !binary {
		return data
	}
	renew()
	value, st := cutStamp(data)
	form, _ := cutDigests(value)
	r := reading{state: reflect.New(t).Elem(), twin: reflect.ValueOf(state).Elem(), fields: new(hiddenField)}
	if mayHideFields(t) {
		r = readTwice(t, form)
	} else if unmarshalBinary(bytes.Clone(form), r.state.Addr().Interface()) != nil {
		return data
	} else {
		r.shared = sharedBy(r.state, r.twin)
	}
	renew()
	if version >= 10 {
		st.details = detailsOf(form, r)
		if len(st.occupied) > 0 { // or else every field has a digest
			st.held = heldIn(r.state, r.shared).list()
		}
		renew()
	}
	var leftOut bool
	if st.program, leftOut = programDigests(form, r, version >= 9); leftOut && version >= 9 {
		r.fields, _ = fieldsOfTwins(r.state, r.twin, true)
	}
	st.hidden = r.fields.entries(0)
	return st.on(slices.Clip(value))
}

// entries lists the fields within f.
func (f *hiddenField) entries(depth int) (list []byte) {
	if depth > math.MaxUint8 {
		return nil
	}
	for _, key := range slices.Sorted(maps.Keys(f.within)) {
		inner := f.within[key]
		if rest := inner.entries(depth + 1); !inner.dropped && (inner.hidden || inner.lax && inner.sum == 0 || len(rest) > 0) {
			list = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(list, byte(depth)), key), digestOfSum(inner.sum))
			list = append(list, rest...)
		}
	}
	return list
}

var fieldHiders sync.Map

// mayHideFields reports whether a state of some type may have a hidden field.
func mayHideFields(state reflect.Type) bool {
	hides, known := fieldHiders.Load(state)
	if !known {
		hides, _ = fieldHiders.LoadOrStore(state, hidesFields(state, sightOf(state), map[reflect.Type]bool{}))
	}
	return hides.(bool) || mayHideKeys(state)
}

func hidesFields(t reflect.Type, own sight, seen map[reflect.Type]bool) bool {
	if seen[t] || t.ConvertibleTo(timeType) {
		return false
	}
	seen[t] = true
	switch t.Kind() {
	case reflect.Map:
		return hidesFields(t.Key(), own, seen) || hidesFields(t.Elem(), own, seen)
	case reflect.Pointer, reflect.Slice, reflect.Array:
		return guarded(t) || hidesFields(t.Elem(), own, seen)
	case reflect.Struct:
		for f := range t.Fields() {
			if mayHoldData(f) && (!own.sees(f) || comparesItself(t) || f.Tag.Get("json") == "-" || hidesFields(f.Type, own, seen)) {
				return true
			}
		}
	}
	return t.Kind() == reflect.Interface
}

// occupiedIn returns that list for a state.
func occupiedIn(state reflect.Value, in sight) (list []byte) {
	d := digester{sight: in, lax: comparesItself(state.Type())}
	parts := partsOf(state, d.sight)
	for i, key := range keysOf(parts) {
		entries, _ := d.of(parts[i], key).occupied(key, 0, len(parts), false)
		list = append(list, entries...)
	}
	return list
}

// programDigests returns that part of the stamp, and whether [digestsOf] has left a field out.
func programDigests(form []byte, r reading, nilElements bool) (_ []byte, leftOut bool) {
	in := programSight(r.state.Type(), r.shared)
	in.nilElements = nilElements
	digests, leftOut := digestsOf(form, r.twin, r.state, in)
	return append(layoutOf(r.state.Type()), digests...), leftOut
}

func (c *comparison) check(was, is reflect.Value) error {
	if d := c.compare(was, is); d != nil {
		return fmt.Errorf("%s would not be read back as it is: %s", cmp.Or(d.label, was.Type().String()), d.what)
	}
	return nil
}

// decode also returns what any other reading would share with this one.
func (s *schema) decode(data []byte, into any, from source) (sharing, error) {
	if s.plain() && s.decodePlain(data, into, from) {
		return nil, nil
	}
	return s.decodeFully(data, into, from, nil, nil)
}

// Encode returns the JSON of a value, or of what a pointer points to, provided that
// [Decode] would give an equal value back.
func Encode(value any) ([]byte, error) {
	v, err := addressable(value)
	if err != nil {
		return nil, err
	}
	s := schemaOf(v.Type())
	data, back, shared, err := s.encode(v)
	if err != nil {
		return nil, err
	}
	return s.mark(data, back, shared), nil
}

// Show is [Encode] for JSON that goes to a client, and that the program will not read
// back. It must only be fit for any client to read, and say what the value says.
func Show(value any) ([]byte, error) {
	v, err := addressable(value)
	if err != nil {
		return nil, err
	}
	return schemaOf(v.Type()).show(v)
}

// addressable lets encoding go through a pointer, as decoding does. Given a bare value,
// encoding/json would pass over the marshalers of pointers, and write a big.Int as {}.
func addressable(value any) (reflect.Value, error) {
	v := reflect.ValueOf(value)
	if v.Kind() == reflect.Pointer {
		v = v.Elem()
	}
	if !v.IsValid() {
		return v, errors.New("it is nil")
	}
	return withAddress(v), nil
}

// encode also returns the value as it will be read back, and what all such readings share.
func (s *schema) encode(v reflect.Value) ([]byte, reflect.Value, sharing, error) {
	if s.lossy != nil {
		return nil, v, nil, s.lossy
	}
	data, err := s.show(v)
	if err != nil || !s.needsRoundTrip() {
		return data, v, nil, err
	}
	back := reflect.New(v.Type())
	shared, err := s.decode(data, back.Interface(), stored)
	if _, lacks := err.(*UnknownField); lacks && (&comparison{}).check(v, back.Elem()) == nil {
		// An empty slice has come back as nil, say, so that omitzero now leaves out the struct around it, which
		// a reader would take for a lost member. What has come back is equal, and can be stored instead.
		if data, err = s.show(back.Elem()); err == nil {
			back = reflect.New(v.Type())
			shared, err = s.decode(data, back.Interface(), stored)
		}
	}
	if err != nil {
		// Not wrapped, or it could pass for a sign of a later release.
		return nil, v, nil, fmt.Errorf("it cannot be read back from its own JSON: %v", err)
	}
	return data, back.Elem(), shared, (&comparison{}).check(v, back.Elem())
}

// errTooDeep has the limit on clients' bodies. That leaves room for the levels that
// batches, pages and histories add, within the limits of the clients' decoders.
var errTooDeep = fmt.Errorf("it has a cycle, or nests more than %d levels deep: keep the parts in a slice, a map or a collection, and link them by index or key", api.MaxBodyDepth)

func (s *schema) show(v reflect.Value) ([]byte, error) {
	// This comes first, because encoding/json recurses without limit, and a stack overflow is fatal.
	inspected := s.unbounded || s.times
	if inspected {
		if err := s.inspect(v); err != nil {
			return nil, err
		}
	}
	data, err := json.Marshal(v.Addr().Interface())
	switch {
	case err != nil:
		return nil, err
	case (s.unbounded || s.custom) && api.TooDeep(data):
		return nil, errTooDeep
	case (s.dynamic || s.custom) && !utf8.Valid(data):
		return nil, errors.New("a MarshalJSON or a json.RawMessage in it gave invalid UTF-8")
	case !inspected && hasReplacement(data):
		return data, s.inspect(v)
	}
	return data, nil
}

// hasReplacement looks for U+FFFD, which encoding/json writes for invalid UTF-8:
// escaped or not, depending on the version of Go.
func hasReplacement(data []byte) bool {
	return bytes.Contains(data, []byte(`\ufffd`)) || bytes.Contains(data, []byte("\ufffd"))
}

// inspection visits the parts of a value that encoding/json would.
type inspection struct {
	// budget is how many more it may visit. Parts that are shared are written once
	// for each path to them, so a small value can have JSON of any size.
	budget int
}

func (s *schema) inspect(v reflect.Value) error {
	return (&inspection{budget: limits.Output}).visit(s.root, v, s.root.typ.String(), maxSteps)
}

func (in *inspection) visit(n *node, v reflect.Value, label string, steps int) error {
	if steps--; steps < 0 {
		return errTooDeep
	}
	if in.budget--; in.budget < 0 {
		return fmt.Errorf("it has more than %d parts, which no turn can write: move what grows into an actor.Collection", limits.Output)
	}
	if n.form == timestamp {
		return inspectTime(v, label)
	} else if n.form != structural {
		return nil
	}
	switch v.Kind() {
	case reflect.String:
		return inspectText(v, label)
	case reflect.Pointer:
		if !v.IsNil() {
			return in.visit(n.elem, v.Elem(), label, steps)
		}
	case reflect.Interface:
		if !v.IsNil() {
			return in.visit(schemaOf(v.Elem().Type()).root, v.Elem(), label, steps)
		}
	case reflect.Slice, reflect.Array:
		for i := 0; i < v.Len() && n.elem.typ.Kind() != reflect.Uint8; i++ {
			if err := in.visit(n.elem, v.Index(i), label, steps); err != nil {
				return err
			}
		}
	case reflect.Map:
		for key, value := range v.Seq2() {
			if err := inspectText(key, label); err != nil {
				return err
			} else if err := in.visit(n.elem, value, label, steps); err != nil {
				return err
			}
		}
	case reflect.Struct:
		for _, f := range n.fields {
			value, err := v.FieldByIndexErr(f.index)
			if err != nil {
				continue // it is in an embedded struct that is nil
			}
			if err := in.visit(f.node, value, f.label, steps); err != nil {
				return err
			}
		}
	}
	return nil
}

func inspectText(v reflect.Value, label string) error {
	if v.Kind() == reflect.String && !utf8.ValidString(v.String()) {
		return fmt.Errorf("%s has a string that is not UTF-8, which JSON would change: use []byte for bytes, and cut text between characters", label)
	}
	return nil
}

// inspectTime finds a zone that RFC 3339 cannot express, as many were before 1972.
// Go rounds the offset and keeps the clock reading, which makes it another instant.
func inspectTime(v reflect.Value, label string) error {
	t, _ := reflect.TypeAssert[time.Time](v)
	if _, offset := t.Zone(); offset%60 != 0 {
		return fmt.Errorf("%s is in a time zone whose offset is not whole minutes, which JSON would change: convert it to UTC", label)
	}
	return nil
}

// mark returns JSON, which must be compact, with marks. It is read as the given value.
func (s *schema) mark(data []byte, value reflect.Value, shared sharing) []byte {
	var members map[int]string
	if s.root.lends {
		members = s.marksOfMembers(data, shared)
	}
	marked := s.markWith(members, data, value, shared)
	if len(members) > 0 && overLimit(data, marked) {
		marked = s.markWith(nil, data, value, shared)
	}
	if overLimit(data, marked) {
		return data
	}
	return marked
}

// overLimit is for the rule that what is within its limit as JSON must stay so.
func overLimit(data, marked []byte) bool {
	return len(data) <= limits.Item && len(marked) > limits.Item || len(data) <= limits.Body && len(marked) > limits.Body
}

// markWith marks the strings, and also puts in the marks of members, by their offsets.
func (s *schema) markWith(members map[int]string, data []byte, value reflect.Value, shared sharing) []byte {
	var (
		marked []byte
		copied int
		kinds  map[int]byte // by offset; nil if every string is text
		held   holdings
	)
	for start, end := nextString(data, 0); start >= 0; start, end = nextString(data, end) {
		if mark := members[end]; mark != "" {
			if marked == nil {
				marked = make([]byte, 0, len(data)+len(data)/32+2*len(members))
			}
			marked, copied = append(append(marked, data[copied:end]...), mark...), end
		}
		if end < len(data) && data[end] == ':' || !mayBeBase64(data[start+1:end-1]) {
			continue
		}
		if kinds == nil && (s.bytes || s.custom) {
			kinds = s.kindsOfStrings(data)
		}
		mark := byte(textMark)
		if kinds != nil {
			mark = kinds[start]
		}
		if mark == 0 && s.custom { // a marshaler's
			if held == nil {
				held = holdingsOf(value, shared)
			}
			mark = held.markOf(data[start:end])
		}
		if mark == 0 {
			continue
		}
		if marked == nil {
			marked = make([]byte, 0, len(data)+len(data)/32+1)
		}
		marked, copied = append(append(marked, data[copied:start]...), mark), start
	}
	if marked == nil {
		return data
	}
	return append(marked, data[copied:]...)
}

func (s *schema) kindsOfStrings(data []byte) map[int]byte {
	f := &fitting{from: stored, data: data, input: *bytes.NewBuffer(data), kinds: map[int]byte{}, rewritten: true}
	f.dec.Reset(&f.input, syntaxOnly...)
	_ = f.value(s.root, "") // it was written from this type
	return f.kinds
}

// markOf returns the mark for a JSON string, or 0 unless the value holds it in just one way.
func (h holdings) markOf(quoted []byte) byte {
	text := unquote(quoted)
	switch asText, asBytes := h[holding{text, textMark}] > 0, h[holding{text, bytesMark}] > 0; {
	case asText == asBytes:
		return 0
	case asText:
		return textMark
	}
	return bytesMark
}

func (s *schema) marksOfMembers(data []byte, shared sharing) map[int]string {
	j := &judgement{limit: min(256<<10+4*len(data), probeBytes)}
	f := &fitting{from: stored, data: data, shared: shared, input: *bytes.NewBuffer(data), judgement: j, rewritten: true}
	f.dec.Reset(&f.input, syntaxOnly...)
	_ = f.value(s.root, "") // it was written from this type
	return f.judgement.marks
}

func (t traits) needsRoundTrip() bool { return t.custom || t.dynamic || t.ambiguous }

// Check reports a part of t that would not survive a trip through JSON, whatever its value.
func Check(t reflect.Type) error { return schemaOf(t).lossy }

// EncodeStamped is [Encode] with a stamp, which only a cluster of version 7 can read.
func EncodeStamped(value any) ([]byte, error) {
	v, err := addressable(value)
	if err != nil {
		return nil, err
	}
	s := schemaOf(v.Type())
	data, back, shared, err := s.encode(v)
	if err != nil {
		return nil, err
	}
	own := shapeOf(v.Type())
	data, st := s.mark(data, back, shared), stamp{shape: own.stored, unset: own.unsetIn(back, shared)}
	if s.root.lends {
		st.quotes = own.quotesIn(data, back, shared)
	}
	if shared != nil {
		maps.Copy(shared, sharedBy(v, back)) // the handler may have attached a table of its own
	}
	if s.custom {
		st.originals, err = originalsOf(v, back, scope{shared: shared})
	}
	return st.on(data), err
}

// WithoutShape returns a stored value without that part of its stamp, for a turn that has no room for it.
func WithoutShape(data []byte) []byte {
	value, st := cutStamp(data)
	st.shape, st.unset, st.formerZeros, st.quotes, st.predecessors, st.zeroNames, st.kinds = nil, nil, nil, nil, nil, nil, nil
	return st.on(value)
}

// Replacing returns a value of some type, fresh from its encoding, with what its stamp inherits from the stored value that it replaces.
func Replacing(old, data []byte, t reflect.Type) []byte {
	own := shapeOf(t)
	data = own.withoutFormerZeros(old, data)
	oldValue, was := cutStamp(old)
	if len(was.shape) == 0 || len(was.formerZeros) == 0 && bytes.Equal(was.shape, own.stored) {
		return data
	}
	value, st := cutStamp(data)
	writer, err := was.writer(own)
	if err != nil || len(st.shape) == 0 {
		return data
	}
	s := succession{vouched: map[*slot]bool{}}
	s.inherited, _ = listedIn(was.formerZeros, writer) // if that is damaged, it vouches for nothing
	concerned := false
	eachPair(writer, own.shape, func(p pair) { concerned = concerned || p.is != nil && s.follows(p.was, p.is) })
	if !concerned {
		return data
	}
	s.within(writer, own.shape, tree(oldValue), tree(value))
	s.doubtUnseen(own, old, data)
	st.formerZeros = own.list(s.vouched)
	return st.on(value)
}

type succession struct {
	inherited map[*slot]bool // the old value's list
	vouched   map[*slot]bool // false once one nil has been found that was no zero
}

// follows reports whether a field's omitted nil would stand for the zero that an old field has omitted.
func (s *succession) follows(old, f *slot) bool {
	return old != nil && old.omits && f.kind == kindPointer && f.omits && (s.inherited[old] || old.kind == f.elem.kind && !old.nullable())
}

// doubtUnseen is for the nils that the JSON need not show, as beneath a marshaler. Each must have been at the same place in the old Go value.
func (s *succession) doubtUnseen(own described, old, data []byte) {
	if !slices.ContainsFunc(own.allFields, func(f *slot) bool { return s.vouched[f] && f.mayBeUnsetUnseen() }) {
		return
	}
	before, oldErr := own.placesUnset(old)
	after, err := own.placesUnset(data)
	if oldErr != nil || err != nil { // as when the old value took a conversion
		maps.DeleteFunc(s.vouched, func(f *slot, _ bool) bool { return f.mayBeUnsetUnseen() })
	}
	for place, f := range after {
		if before[place] != f {
			delete(s.vouched, f)
		}
	}
}

// placesUnset reads a stored value, and returns the fields that [described.unsetIn] would list, by their places in it.
func (d described) placesUnset(data []byte) (map[string]*slot, error) {
	value, places := reflect.New(d.typ), map[string]*slot{}
	if err := Decode(data, value.Interface()); err != nil {
		return nil, err
	}
	data, _ = cutStamp(data)
	w := newWalker(schemaOf(d.typ).sharedWith(value.Elem(), data, stored), false)
	w.at = []string{}
	w.visit = func(f *slot, _ *shape, v reflect.Value) bool {
		unset := f.isUnsetUnseen(v)
		if unset {
			places[fmt.Sprintf("%q", append(w.at, f.name))] = f
		}
		return !unset
	}
	w.within(&slot{}, d.shape, value.Elem(), maxSteps)
	return places, nil
}

// within reads the new JSON beside the old. Where nothing stood before, oldShape is [unknownShape].
func (s *succession) within(oldShape, newShape *shape, old, value any) {
	oldMembers, _ := old.(map[string]any)
	oldList, _ := old.([]any)
	inner := func(name string) *shape {
		shape, f := oldShape.step(name)
		if oldMembers[name] == nil && (f == nil || f.kind != kindStruct) { // an omitted struct is all zeros
			return unknownShape
		}
		return shape
	}
	switch value := value.(type) {
	case []any:
		for i, element := range value {
			was, _ := oldShape.step("")
			is, _ := newShape.step("")
			if i < len(oldList) && oldList[i] != nil {
				s.within(was, is, oldList[i], element)
			} else {
				s.within(unknownShape, is, nil, element)
			}
		}
	case map[string]any:
		for name, member := range value {
			is, _ := newShape.step(name)
			s.within(inner(name), is, oldMembers[name], member)
		}
		for _, f := range newShape.bare().fields {
			if _, written := value[f.name]; written || f.hidden {
				continue
			} else if f.kind == kindStruct {
				s.within(inner(f.name), f.shape, oldMembers[f.name], map[string]any{})
			}
			_, was := oldShape.step(f.name)
			_, had := oldMembers[f.name]
			soFar, met := s.vouched[f]
			s.vouched[f] = (soFar || !met) && !had && s.follows(was, f)
		}
	}
}

func listOfKinds(entries []kindEntry) []byte {
	var each [][]byte
	for _, e := range entries {
		if len(e.pointsToZero)+len(e.zeroNames)+len(e.nils) > 0 {
			var entry []byte
			for _, part := range e.parts() {
				entry = append(binary.AppendUvarint(entry, uint64(len(*part))), *part...)
			}
			each = append(each, entry)
		}
	}
	slices.SortFunc(each, slices.Compare)
	return slices.Concat(each...)
}

func (s *shape) isUnion() bool { return s.kind == kindAny && s.code }

// WithKinds takes a value and its stamped form, and returns that with the list.
func WithKinds(data []byte, value any) []byte {
	if len(ShapeIn(data)) == 0 {
		return data
	}
	v, _ := addressable(value) // it has been encoded
	own := shapeOf(v.Type())
	if own.complete || !own.contains((*shape).isUnion, map[*shape]bool{}) {
		return data
	}
	data, st := cutStamp(data)
	var entries []kindEntry
	for t, k := range own.kindsIn(v, schemaOf(v.Type()).sharedWith(v, data, stored)) {
		entries = append(entries, kindEntry{[]byte(t.String()), k.stored, k.list(k.pointsToZero), k.zeroNamesOf(k.omittedZeros), k.list(k.nils)})
	}
	st.kinds = listOfKinds(entries)
	return st.on(data)
}

// withoutFormerZeros does for the kinds what stamp_formerzeros.go does for the rest. It takes a field off the list of nils
// if the value that is replaced had each of them in the same place, and did not list them: to its writer they were zeros.
func (d described) withoutFormerZeros(old, data []byte) []byte {
	value, st := cutStamp(data)
	entries, _ := parseKinds(st.kinds) // it has just been made
	if len(old) == 0 || len(entries) == 0 {
		return data
	}
	_, was := cutStamp(old)
	listed := namesOfNils(was.kinds)
	if now := namesOfNils(st.kinds); !slices.ContainsFunc(now, func(n nilInKind) bool { return !slices.Contains(listed, n) }) {
		return data
	}
	before, known := d.kindsWithPlaces(old), map[string]bool{}
	for t := range before {
		known[t.String()] = true
	}
	for t, k := range d.kindsWithPlaces(data) {
		wasListed := func(f *slot) bool { // a kind that the old value is no longer read with may have been renamed to this one
			return slices.ContainsFunc(listed, func(n nilInKind) bool { return n.field == f.name && (n.kind == t.String() || !known[n.kind]) })
		}
		nils := map[*slot]bool{}
		for place, f := range k.placesOfNils {
			nils[f] = nils[f] || before[t] == nil || before[t].placesOfNils[place] != f || wasListed(f)
		}
		for i, e := range entries {
			if string(e.name) == t.String() && bytes.Equal(e.shape, k.stored) {
				entries[i].nils = k.list(nils)
			}
		}
	}
	st.kinds = listOfKinds(entries)
	return st.on(value)
}

// nilInKind is a listed field, by its names.
type nilInKind struct{ kind, field string }

func namesOfNils(list []byte) (names []nilInKind) {
	entries, _ := parseKinds(list) // if it were damaged, the turn would have failed
	for _, e := range entries {
		if writer, err := parseShape(e.shape); err == nil {
			nils, _ := listedIn(e.nils, writer)
			for f := range nils {
				names = append(names, nilInKind{string(e.name), f.name})
			}
		}
	}
	return names
}

// kindsWithPlaces returns those of a stored value, or nil if it cannot be read. The turn has checked that value already.
func (d described) kindsWithPlaces(data []byte) map[reflect.Type]*kindNotes {
	value := reflect.New(d.typ)
	data, _ = cutStamp(data)
	if schemaOf(d.typ).unmarshal(bytes.Clone(app.Unmarked(data)), value.Interface(), stored) != nil {
		return nil
	}
	w := newWalker(schemaOf(d.typ).sharedWith(value.Elem(), data, stored), true)
	w.at = []string{}
	return d.walkKinds(value.Elem(), w)
}

// originalsOf returns that part of the stamp, and gives the originals to the value that was read back.
func originalsOf(was, back reflect.Value, in scope) (stored []byte, err error) {
	originals, altered := map[uint64]original{}, false
	eachAltered(was, in, func(v reflect.Value, place uint64) bool {
		text, written := textAndJSON(v)
		originals[place], altered = original{text: text, json: written}, altered || !bytes.Equal(text, written)
		return false
	})
	if altered {
		stored = packEntries(entriesFor(originals, back, in))
	}
	if err := restoreOriginals(stored, back, in); err != nil || len(originals) == 0 {
		return nil, err
	}
	return stored, (&comparison{binary: in.binaryForm, exact: true}).check(was, back)
}

// original is what one part of a value held, and how it came back.
type original struct {
	text, json, back []byte
	place            uint64
}

// entriesFor takes the originals by their places, and returns edits by their keys.
func entriesFor(originals map[uint64]original, back reflect.Value, in scope) map[uint64][]byte {
	twins := map[uint64][]original{}
	eachAltered(back, in, func(v reflect.Value, place uint64) bool {
		text, written := textAndJSON(v)
		o := original{text, written, text, place}
		if was, found := originals[place]; found && bytes.Equal(was.json, written) {
			o.text = was.text
		}
		if key := keyOf(v, written); len(o.text) > 0 || len(o.back) > 0 {
			twins[key] = append(twins[key], o)
		}
		return false
	})
	entries := map[uint64][]byte{}
	for key, all := range twins {
		switch {
		case !slices.ContainsFunc(all, func(o original) bool { return !bytes.Equal(o.text, o.back) }):
		case !slices.ContainsFunc(all, func(o original) bool { return !bytes.Equal(o.text, all[0].text) || len(o.back) == 0 }):
			entries[key] = editsFor(all[0].json, all[0].text)
		default:
			entries[key] = []byte(byPlace)
			for _, o := range all {
				entries[mix(o.place, key)] = editsFor(o.json, o.text)
			}
		}
	}
	return entries
}

// editsFor returns those that turn the JSON of a text into that text.
func editsFor(written, text []byte) (edits []byte) {
	for len(text) > 0 {
		same := 0
		for same < min(len(text), len(written)) && text[same] == written[same] {
			same++
		}
		text, written = text[same:], written[same:]
		skip, put := 0, len(text)-len(bytes.TrimLeft(text, " \t\r\n"))
		if put == 0 { // a character has been escaped
			_, put = utf8.DecodeRune(text)
			skip = min(len(`\u0026`), len(written))
		}
		for _, n := range []int{same, skip, put} {
			edits = binary.AppendUvarint(edits, uint64(n))
		}
		edits, text, written = append(edits, text[:put]...), text[put:], written[skip:]
	}
	return edits
}

var deflaters = sync.Pool{New: func() any {
	w, _ := flate.NewWriter(nil, flate.BestSpeed) // the level is valid
	return w
}}

func packEntries(entries map[uint64][]byte) []byte {
	if len(entries) == 0 {
		return nil
	}
	plain := []byte{isPlain}
	for _, key := range slices.Sorted(maps.Keys(entries)) { // an unchanged state must be written in the same bytes
		plain = append(binary.AppendUvarint(binary.BigEndian.AppendUint64(plain, key), uint64(len(entries[key]))), entries[key]...)
	}
	if len(plain) < deflateFrom {
		return plain
	}
	return deflate(plain)
}

func deflate(plain []byte) []byte {
	deflated, w := bytes.NewBuffer([]byte{isDeflated}), deflaters.Get().(*flate.Writer)
	defer deflaters.Put(w)
	w.Reset(deflated)
	_, _ = w.Write(plain[1:]) // a buffer takes anything
	_ = w.Close()
	return deflated.Bytes()
}

// WithPredecessors returns a stamped value with that list.
func WithPredecessors(data []byte, forms []reflect.Type) []byte {
	value, st := cutStamp(data)
	for _, t := range forms {
		if !HasShapeOf(data, t) { // two types with methods may have one shape
			st.predecessors = append(st.predecessors, digestOfShape(t)...)
		}
	}
	return st.on(value)
}

// mayBeUnsetUnseen is for a field of this program's.
func (f *slot) mayBeUnsetUnseen() bool {
	return f.embedded || f.zeroIsUnset()
}

func (f *slot) zeroIsUnset() bool {
	return f.code && (f.kind == kindPointer || f.kind == kindAny || f.optional)
}

// unsetIn returns that part of the stamp.
func (d described) unsetIn(v reflect.Value, shared sharing) []byte {
	if !slices.ContainsFunc(d.allFields, (*slot).mayBeUnsetUnseen) {
		return nil
	}
	unset := map[*slot]bool{}
	d.walk(v, shared, false, func(f *slot, _ *shape, v reflect.Value) bool {
		if f.isUnsetUnseen(v) {
			unset[f] = true
			return false
		}
		return true
	})
	return d.list(unset)
}

func (f *slot) isUnsetUnseen(v reflect.Value) bool {
	return !v.IsValid() || f.zeroIsUnset() && v.IsZero()
}

func (d described) list(fields map[*slot]bool) (list []byte) {
	for i, f := range d.allFields {
		if fields[f] {
			list = binary.AppendUvarint(list, uint64(i))
		}
	}
	return list
}

// Covers reports whether a type can read every value that has a stored shape. No shape shows that of a type with methods.
func Covers(t reflect.Type, storedShape []byte) bool {
	reader := shapeOf(t)
	writer, err := stamp{shape: storedShape}.writer(reader)
	if err != nil || writer == nil || !reader.complete || writer.contains((*shape).hasMethods, map[*shape]bool{}) {
		return false
	}
	requoted := false
	eachPair(writer, reader.shape, func(p pair) {
		requoted = requoted || p.is != nil && p.is.kind != kindDropped && p.was.quoted != p.is.quoted
	})
	return !requoted && covers(reader.shape, writer, map[[2]*shape]bool{})
}

// WithZeroNames takes a value and its stamped form, and returns that with those names.
func WithZeroNames(data []byte, value any) []byte {
	v, _ := addressable(value) // it has been encoded
	own := shapeOf(v.Type())
	if own.complete || len(ShapeIn(data)) == 0 || !slices.ContainsFunc(own.allFields, (*slot).omitsNamedZero) {
		return data
	}
	data, st := cutStamp(data)
	omitted := map[*slot]bool{}
	own.walk(v, schemaOf(v.Type()).sharedWith(v, data, stored), false, func(f *slot, _ *shape, v reflect.Value) bool {
		if f.omitsNamedZero() && v.IsValid() && v.IsZero() {
			maps.Copy(omitted, f.zerosWithin())
		}
		return !f.cache // which other goroutines may use
	})
	st.zeroNames = own.zeroNamesOf(omitted)
	return st.on(data)
}

// zeroNamesOf returns that list for some enums.
func (d described) zeroNamesOf(omitted map[*slot]bool) (list []byte) {
	for i, f := range d.allFields {
		if omitted[f] {
			list = append(append(binary.AppendUvarint(list, uint64(i)), byte(len(f.zeroName()))), f.zeroName()...)
		}
	}
	return list
}

// AsOfVersion3 returns what [EncodeState] has written, without what cluster version 4 added to that.
func AsOfVersion3(data []byte) []byte {
	form, digests := cutDigests(data)
	if len(form) == len(data) {
		return withoutMemberMarks(data)
	}
	data = bytes.Clone(form)
	for entry := range slices.Chunk(digests, digestEntry) {
		if !bytes.Equal(entry[1:], vacancyEntry(0)[1:]) {
			data = append(data, entry...)
		}
	}
	return append(binary.BigEndian.AppendUint16(data, uint16((len(data)-len(form))/digestEntry)), digestMagic...)
}

// withoutMemberMarks returns stored JSON without the tabs that follow the names of members. No string can have a bare tab.
func withoutMemberMarks(data []byte) []byte {
	for bytes.Contains(data, []byte("\t:")) {
		data = bytes.ReplaceAll(data, []byte("\t:"), []byte(":"))
	}
	return data
}

// EncodeAsVersion writes what a pointer points to as a turn did at some cluster version, given the types that it is converted from.
func EncodeAsVersion(version int, value any, state bool, earlier []reflect.Type) ([]byte, error) {
	encode := map[[2]bool]func(any) ([]byte, error){
		{false, false}: Encode, {false, true}: EncodeStamped, {true, false}: EncodeState, {true, true}: EncodeStateStamped,
	}[[2]bool{state, version >= 7}]
	data, err := encode(value)
	if err != nil || version < 8 {
		return data, err
	}
	if data = WithZeroNames(data, value); state {
		data = WithHiddenFields(data, value, version, func() {})
	}
	if version >= 10 {
		data = WithKinds(data, value)
	}
	if len(earlier) > 0 {
		data = WithPredecessors(data, earlier)
	}
	return data, nil
}
