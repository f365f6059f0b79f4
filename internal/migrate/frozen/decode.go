package frozen

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"math"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/base/app"
)

// source is who wrote some JSON, which decides how closely it must fit a type.
type source uint8

const (
	stored   source = iota // some release of this program: everything must fit
	response               // a node, for a client: it may have fields that were added since
	request                // a client: everything must fit, but it may spell names in any case, and round fractions
)

// Decode reads JSON that some release of the program stored, into what a pointer points
// to. It fails unless all of it has a place there. If the only trouble is fields that a
// later release may have added, the error is an [*UnknownField].
func Decode(data []byte, into any) error { return targetOf(into).decodeStored(data, into, nil) }

// UnknownField is a stored field that its type lacks, where the type lacks nothing else.
// Either this release has removed it, or a later one has added it. In a client's body it
// is any field that the type lacks.
type UnknownField struct {
	Name string
	In   reflect.Type
	// Others counts the further ones in a client's body.
	Others int
	// because, if not empty, says what the type would lose, where that is more than a name can say.
	because string
}

func (u *UnknownField) Error() string {
	if u.because != "" {
		return fmt.Sprint(u.In, " ", u.because)
	}
	return fmt.Sprintf("%v has no field for the stored %.64q", u.In, u.Name)
}

func targetOf(pointer any) *schema { return schemaOf(reflect.TypeOf(pointer).Elem()) }

// decodeFully takes the shape of the writer, if that is known.
func (s *schema) decodeFully(data []byte, into any, from source, gaps Gaps, writer *shape) (sharing, error) {
	lent := data
	if s.custom || s.dynamic {
		// If an unmarshaler kept the host's bytes, the handler would change the state that its turn began from.
		if from == stored {
			lent = app.Unmarked(data)
		}
		lent = bytes.Clone(lent)
	}
	refused := s.unmarshal(lent, into, from)
	if refused != nil && (from != request || gaps == nil || refused == errSlowNumbers) {
		return nil, refused
	}
	(&clipping{input: lent}).within(s.root, reflect.ValueOf(into).Elem())
	shared := s.sharedWith(reflect.ValueOf(into).Elem(), data, from)
	unknown, err := s.fit(data, into, shared, from, gaps, writer, refused == nil && from != request && s.root.lends && rewrites(into, data))
	if err = cmp.Or(refused, err); err == nil && s.custom && len(lent) < len(data) {
		err = checkMarks(data, reflect.ValueOf(into).Elem(), shared)
	}
	if err == nil && from == stored && unknown.count > 0 {
		return shared, unknown.first
	} else if from == request && unknown.count > 0 {
		unknown.first.Others = unknown.count - 1
		return shared, unknown.first
	}
	return shared, err
}

// rewrites reports whether a value is written just as it was read. No unmarshaler in it
// has then lost anything, and none need be run again to find out.
func rewrites(value any, data []byte) bool {
	var compact bytes.Buffer
	again, err := json.Marshal(value)
	return err == nil && (bytes.Equal(again, data) || json.Compact(&compact, data) == nil && bytes.Equal(again, compact.Bytes()))
}

// fitting reads JSON beside the nodes of a type, for what encoding/json would lose
// without an error. What that would refuse, such as a string for a number, it passes over.
type fitting struct {
	from    source
	data    []byte
	shared  sharing // by the readings of that
	input   bytes.Buffer
	dec     jsontext.Decoder
	unknown unknownFields
	gaps    Gaps         // nil unless they are wanted
	kinds   map[int]byte // if not nil, the walk is only to fill it: see [schema.kindsOfStrings]
	// judgement, if not nil, is all that the walk is for: see [schema.marksOfMembers].
	judgement *judgement
	// rewritten says that the value is known to be written as this very JSON.
	rewritten bool
	quoted    bool // the field that is being read has the option "string"

	writer   *shape // from the value's stamp, or nil
	reshaped bool   // and that is not the reader's
	verdicts verdicts
}

type unknownFields struct {
	first *UnknownField
	count int
}

func (u *unknownFields) add(name string, in reflect.Type) {
	u.first, u.count = cmp.Or(u.first, &UnknownField{Name: name, In: in}), u.count+1
}

var (
	fittings   = sync.Pool{New: func() any { return new(fitting) }}
	syntaxOnly = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}
	namesOnce  = []jsontext.Options{jsontext.AllowInvalidUTF8(true)}
)

// fit takes some JSON, and a pointer to what has been read from it.
func (s *schema) fit(data []byte, read any, shared sharing, from source, gaps Gaps, writer *shape, rewritten bool) (unknownFields, error) {
	f := fittings.Get().(*fitting)
	defer fittings.Put(f)
	f.from, f.data, f.input, f.unknown, f.gaps, f.quoted = from, data, *bytes.NewBuffer(data), unknownFields{}, gaps, false
	f.rewritten, f.writer, f.verdicts = rewritten, writer, verdicts{}
	f.reshaped, f.shared = writer != nil && writer.typ == nil, shared
	if from == request { // of two members with one name, only the last would count
		f.dec.Reset(&f.input, namesOnce...)
	} else {
		f.dec.Reset(&f.input, syntaxOnly...)
	}
	err := f.value(s.root, s.root.typ.String())
	f.shared = nil
	return f.unknown, err
}

func (f *fitting) value(n *node, label string) error {
	next, kind := f.dec.PeekKind(), n.typ.Kind()
	switch {
	case f.judgement != nil && (n.form == opaque || n.unmarshals):
		return f.judge(n)
	case n.form == dropped, f.rewritten && (n.form == opaque || n.unmarshals):
	case (n.form == opaque || n.unmarshals) && (next != 'n' || f.from != request || n.readsNull()):
		return f.opaque(n)
	case next == 'n':
		return f.null(n, label)
	case n.form == timestamp:
	case kind == reflect.Pointer:
		return f.value(n.elem, label)
	case next == '"' && f.from == stored && (kind == reflect.String || kind == reflect.Slice || kind == reflect.Interface):
		return f.text(n, label)
	case next == '"' && f.from == stored && kind >= reflect.Int && kind <= reflect.Float64:
		return f.quotedNumber(n, label)
	case next == '{' && kind == reflect.Struct:
		return f.object(n)
	case next == '{' && (kind == reflect.Map || kind == reflect.Interface):
		return f.entries(n, label)
	case next == '[' && (kind == reflect.Slice || kind == reflect.Array || kind == reflect.Interface):
		return f.elements(n, label)
	case next == '0' && kind == reflect.Interface:
		return f.float(n.typ, 64, label)
	case (kind == reflect.Float32 || kind == reflect.Float64) && f.from != request:
		return f.float(n.typ, n.typ.Bits(), label)
	}
	return f.dec.SkipValue()
}

// null judges the null that is next.
func (f *fitting) null(n *node, label string) error {
	if !nullable(n.typ) && f.from == request {
		return fmt.Errorf("the value at %.100q is null, which would be taken for zero: give it a value", f.next())
	} else if !nullable(n.typ) {
		return fmt.Errorf("%s is stored as null, which a %v would turn into its zero value", label, n.typ)
	}
	return f.dec.SkipValue()
}

// atQuotedNull reports whether a field with the option "string" is about to be given "null", which encoding/json takes for null.
func (f *fitting) atQuotedNull(n *node) bool {
	if f.dec.PeekKind() != '"' || !takesQuotes(n.typ) || n.unmarshals && (f.from != request || n.readsNull()) {
		return false
	}
	rest := f.data[f.dec.InputOffset():]
	for start, end := range scalars(rest) {
		return string(unquoteName(rest[start:end])) == "null"
	}
	return false
}

// takesQuotes reports whether the option "string" has an effect on a type that is no pointer.
func takesQuotes(t reflect.Type) bool {
	return t.Kind() >= reflect.Bool && t.Kind() <= reflect.Float64 || t.Kind() == reflect.String
}

// next skips a value, and says where it was.
func (f *fitting) next() jsontext.Pointer {
	_ = f.dec.SkipValue() // encoding/json has read it
	return f.dec.StackPointer()
}

// readsNull reports whether a type that decodes itself has a value for null, which it then writes as null.
func (n *node) readsNull() bool {
	value := reflect.New(n.typ).Interface()
	if json.Unmarshal([]byte("null"), value) != nil {
		return false
	}
	again, _ := json.Marshal(value)
	return nullable(n.typ) || string(again) == "null"
}

// each calls visit for every member or element of the object or array that is next.
func (f *fitting) each(visit func() error) error {
	_, err := f.dec.ReadToken()
	for err == nil && f.dec.PeekKind() != '}' && f.dec.PeekKind() != ']' {
		err = visit()
	}
	if err == nil {
		_, err = f.dec.ReadToken()
	}
	return err
}

// name reads a member's name, which is valid until the decoder is next used.
func (f *fitting) name() ([]byte, error) {
	quoted, err := f.dec.ReadValue()
	if err != nil {
		return nil, err
	}
	return unquoteName(quoted), nil
}

func unquoteName(quoted []byte) []byte {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1]
	}
	name, _ := jsontext.AppendUnquote(nil, quoted) // invalid UTF-8 is replaced, as by encoding/json
	return name
}

func (f *fitting) object(n *node) error {
	var (
		unknown  *string
		required int
		seen     []*field // only for a client's body, or for the gaps
	)
	err := f.each(func() error {
		name, err := f.name()
		if err != nil {
			return err
		}
		field := n.byName[string(name)]
		if field == nil && f.from != stored {
			if field = n.folded(string(name)); field != nil {
				f.gap(0, string(name), lacking)
			}
		}
		if field != nil {
			if f.from == request && slices.Contains(seen, field) {
				return fmt.Errorf("the field %q is given twice", field.name)
			} else if f.from == request || f.gaps != nil {
				seen = append(seen, field)
			}
			if !field.optional {
				required++
			}
			quotedNull := field.quoted && f.atQuotedNull(field.node)
			if f.from == request && field.omits && (quotedNull || f.dec.PeekKind() == 'n') { // a common way to leave it out
				return f.dec.SkipValue()
			} else if quotedNull {
				return f.null(field.node, field.label)
			}
			f.quoted = field.quoted
			return f.value(field.node, field.label)
		}
		// A stored null has no value to lose, unless encoding/json has put it in a field
		// whose name differs only in case. But it is as good a sign of a rename as any.
		if unknown = new(string(name)); f.dec.PeekKind() != 'n' || n.folded(*unknown) != nil || f.from == request {
			f.unknown.add(*unknown, n.typ)
		} else {
			f.gap(0, *unknown, lacking)
		}
		return f.dec.SkipValue()
	})
	if f.gaps != nil && required < n.required {
		for _, field := range n.fields {
			if !field.optional && !slices.Contains(seen, field) {
				f.gap(1, field.name, gained)
			}
		}
	}
	if err == nil && unknown != nil && f.from != request && f.looksRenamed(n, required) {
		return fmt.Errorf("%v has no field for the stored %.64q, and has one that is not stored, as if it were renamed", n.typ, *unknown)
	}
	return err
}

// folded finds a field as encoding/json does when no name matches exactly.
func (n *node) folded(name string) *field {
	if i := slices.IndexFunc(n.fields, func(f *field) bool { return strings.EqualFold(f.name, name) }); i >= 0 {
		return n.fields[i]
	}
	return nil
}

// entries reads an object into a map or an interface.
func (f *fitting) entries(n *node, label string) error {
	var given map[any]bool // a client may spell a key as it likes, but not in two ways
	return f.each(func() error {
		quoted, err := f.dec.ReadValue()
		if err != nil {
			return err
		}
		key := unquoteName(quoted)
		if n.elem != nil && f.from != request && !keepsKey(n.typ.Key(), key, quoted) {
			return fmt.Errorf("%s has a stored key that a %v would change", label, n.typ.Key())
		} else if n.elem != nil && f.from == request && n.typ.Key() != reflect.TypeFor[string]() {
			read := readKey(n.typ.Key(), key)
			if given[read] {
				return fmt.Errorf("the key %.64q is given twice, in different spellings", key)
			} else if given == nil {
				given = map[any]bool{}
			}
			given[read] = true
		}
		return f.value(cmp.Or(n.elem, n), label)
	})
}

// readKey returns what a map's key, which encoding/json has accepted, is read as.
func readKey(t reflect.Type, key []byte) any {
	read := reflect.New(t)
	if unmarshaler, custom := read.Interface().(encoding.TextUnmarshaler); custom && unmarshaler.UnmarshalText(bytes.Clone(key)) == nil {
		return read.Elem().Interface()
	} else if number, err := strconv.ParseInt(string(key), 10, 64); err == nil && t.Kind() != reflect.String {
		return number
	} else if t.Kind() != reflect.String {
		return strings.TrimLeft(string(key), "0")
	}
	return string(key)
}

// keepsKey reports whether a map's key would be written as it was read. If not, two
// might become one, as "7" and "07" do.
func keepsKey(t reflect.Type, key, quoted []byte) bool {
	if t.Kind() == reflect.String && t.PkgPath() == "" {
		return true
	}
	read := reflect.New(t)
	unmarshaler, custom := read.Interface().(encoding.TextUnmarshaler)
	preferred, both := unmarshaler.(json.Unmarshaler) // encoding/json reads a key with that, if it has both
	switch {
	case custom && t.Kind() != reflect.String && !t.Implements(textMarshaler):
		// It is written as its number, and read by UnmarshalJSON if it has that too.
		if json.Unmarshal([]byte(`"`+string(key)+`"`), unmarshaler) != nil {
			return false
		}
		number := read.Elem()
		return number.CanInt() && strconv.FormatInt(number.Int(), 10) == string(key) ||
			number.CanUint() && strconv.FormatUint(number.Uint(), 10) == string(key)
	case both && preferred.UnmarshalJSON(bytes.Clone(quoted)) != nil:
		return false
	case custom && !both && unmarshaler.UnmarshalText(bytes.Clone(key)) != nil:
		return false
	case t.Kind() == reflect.String:
		return !custom || read.Elem().String() == string(key)
	case custom && t.Implements(textMarshaler):
		again, err := read.Interface().(encoding.TextMarshaler).MarshalText()
		return err == nil && bytes.Equal(again, key)
	}
	return isShortestInteger(key)
}

// isShortestInteger is for a text that has been read as one.
func isShortestInteger(text []byte) bool {
	digits := bytes.TrimPrefix(text, []byte("-"))
	return string(text) == "0" || len(digits) > 0 && digits[0] != '0' && digits[0] != '+'
}

// elements reads an array into a slice, an array or an interface.
func (f *fitting) elements(n *node, label string) error {
	count := 0
	err := f.each(func() error {
		count++
		return f.value(cmp.Or(n.elem, n), label)
	})
	if err == nil && n.typ.Kind() == reflect.Array && count > n.typ.Len() {
		return fmt.Errorf("%s has room for %d elements, not %d", label, n.typ.Len(), count)
	}
	return err
}

// float checks that a number would be written as it was read.
func (f *fitting) float(t reflect.Type, bits int, label string) error {
	value, err := f.dec.ReadValue()
	text := string(bytes.Trim(value, `"`)) // the option "string" quotes it
	if err != nil || f.from == request && strings.ContainsAny(text, ".eE") {
		return err // a client that writes a fraction expects it to be rounded
	}
	return f.checkRounding(text, t, bits, label)
}

// quotedNumber reads one for a field with the option "string". It may have been stored as a text, such as "007", whose spelling counts.
func (f *fitting) quotedNumber(n *node, label string) error {
	value, err := f.dec.ReadValue()
	if err != nil {
		return err
	}
	text := unquoteName(value)
	same := isFloat(n.typ) || isShortestInteger(text)
	if isFloat(n.typ) && f.reshaped && f.writerHere().pointee().kind == kindText {
		number := reflect.New(n.typ).Interface()
		same = json.Unmarshal(text, number) == nil && rewrites(number, text)
	}
	if !same {
		return fmt.Errorf("%s is a %v, which would change the spelling of the text that is stored for it", label, n.typ)
	} else if isFloat(n.typ) {
		return f.checkRounding(string(text), n.typ, n.typ.Bits(), label)
	}
	return nil
}

// checkRounding takes the number that has just been read. A float is written with the fewest digits that tell it
// from others, so a float32 writes 123456792 as 123456790. An integer that was stored so meant just those digits.
func (f *fitting) checkRounding(text string, t reflect.Type, bits int, label string) error {
	parsed, err := parseFloat(text, bits)
	if err == nil && (!sameNumber(text, strconv.FormatFloat(parsed, 'e', -1, bits)) ||
		f.reshaped && math.Abs(parsed) > 1<<24 && f.writerHere().pointee().isInteger() && !sameNumber(text, strconv.FormatFloat(parsed, 'f', 0, 64))) {
		return fmt.Errorf("%s is a %v, which would round the number given for it to a float%d", label, t, bits)
	}
	return nil
}

// sameNumber compares digits. To work out 1e-999999 would take a client's few bytes for milliseconds.
func sameNumber(a, b string) bool {
	if a == b {
		return true
	}
	x, okX := decimalOf(a)
	y, okY := decimalOf(b)
	return okX && okY && x == y
}

// decimal is a number in its one shortest form.
type decimal struct {
	negative bool
	digits   string
	exponent int64
}

func decimalOf(number string) (d decimal, ok bool) {
	mantissa, exponent, _ := strings.Cut(strings.ToLower(number), "e")
	mantissa, d.negative = strings.CutPrefix(mantissa, "-")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimLeft(whole+fraction, "0")
	if d.digits = strings.TrimRight(digits, "0"); d.digits == "" {
		return decimal{}, whole != ""
	}
	power, err := strconv.ParseInt(cmp.Or(exponent, "0"), 10, 32)
	d.exponent = power - int64(len(fraction)) + int64(len(digits)-len(d.digits))
	return d, err == nil
}
