package clientjson

import (
	"bytes"
	"encoding/json"
	"math"
	"reflect"
	"strconv"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/keelhaul/keelhaul/internal/base/app"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// writer writes the very bytes that encoding/json would, since calls' keys are made from them. See direct.go.
type writer struct{ b []byte }

var writers = sync.Pool{New: func() any { return new(writer) }}

// writeDirectly takes a value that has an address, and returns nil if it gives up.
func (s *schema) writeDirectly(v reflect.Value) (data []byte) {
	w := writers.Get().(*writer)
	if w.b = w.b[:0]; w.value(s.root, v) {
		data = w.b
	}
	if cap(w.b) <= 64<<10 || cap(data)-len(data) > len(data)/8 { // budgets count only the length
		data = bytes.Clone(data)
	}
	if cap(w.b) <= 64<<10 {
		writers.Put(w)
	}
	return data
}

func (w *writer) value(n *node, v reflect.Value) bool {
	switch kind := v.Kind(); {
	case v.CanInt():
		w.b = strconv.AppendInt(w.b, v.Int(), 10)
	case kind == reflect.String:
		return w.text(v)
	case n.form == timestamp:
		return inspectTime(v, "") == nil && w.byLibrary(v)
	case kind == reflect.Struct:
		return w.object(n, v)
	case v.CanUint():
		w.b = strconv.AppendUint(w.b, v.Uint(), 10)
	case kind == reflect.Bool:
		w.b = strconv.AppendBool(w.b, v.Bool())
	case v.CanFloat() && (v.Float() == 0 || math.Abs(v.Float()) > 1e-5 && math.Abs(v.Float()) < 1e20): // surely without an exponent
		w.b = strconv.AppendFloat(w.b, v.Float(), 'f', -1, n.typ.Bits())
	case v.CanFloat():
		return w.byLibrary(v)
	case v.IsNil():
		w.b = append(w.b, "null"...)
	case kind == reflect.Pointer:
		return w.value(n.elem, v.Elem())
	default:
		return w.list(n, v)
	}
	return true
}

func (w *writer) byLibrary(v reflect.Value) bool {
	data, err := json.Marshal(v.Addr().Interface())
	w.b = append(w.b, app.UnescapeMarkup(data)...)
	return err == nil
}

func (w *writer) text(v reflect.Value) bool {
	quoted := append(append(w.b, '"'), v.String()...)
	if !isBare(quoted[len(w.b)+1:]) {
		return utf8.ValidString(v.String()) && w.escaped(v)
	}
	w.b = append(quoted, '"')
	return true
}

// The library holds three copies of what it writes, which may be six times as long as the text. So it gets a long one in pieces.
const wholeText, textPiece = 64 << 10, 2 << 10

// escaped writes a text that is valid UTF-8.
func (w *writer) escaped(v reflect.Value) bool {
	if v.Len() <= wholeText {
		return w.byLibrary(v)
	}
	size := 0
	escapeInPieces(v.String(), func(piece []byte) { size += len(piece) })
	if size += len(w.b) + len(`""`); size > cap(w.b) {
		w.b = append(make([]byte, 0, max(size+size/64, cap(w.b)+cap(w.b)/4)), w.b...) // with some room for what follows
	}
	w.b = append(w.b, '"')
	escapeInPieces(v.String(), func(piece []byte) { w.b = append(w.b, piece...) })
	w.b = append(w.b, '"')
	return true
}

func escapeInPieces(text string, take func([]byte)) {
	var line bytes.Buffer
	library := json.NewEncoder(&line)
	for text != "" {
		end := min(len(text), textPiece)
		for end < len(text) && !utf8.RuneStart(text[end]) {
			end++
		}
		line.Reset()
		_ = library.Encode(text[:end]) // no string fails
		take(app.UnescapeMarkup(line.Bytes()[1 : line.Len()-len("\"\n")]))
		text = text[end:]
	}
}

func (w *writer) object(n *node, v reflect.Value) bool {
	w.b = append(w.b, '{')
	start := len(w.b)
	for _, f := range n.fields {
		member := v.FieldByIndex(f.index)
		if f.omits && f.leavesOut(member) {
			continue
		} else if len(w.b) > start {
			w.b = append(w.b, ',')
		}
		// No name needs an escape: a tag is a [plainTag], and any other is a name in Go.
		if w.b = append(append(append(w.b, '"'), f.name...), '"', ':'); !w.value(f.node, member) {
			return false
		}
	}
	w.b = append(w.b, '}')
	return true
}

func (f *field) leavesOut(v reflect.Value) bool {
	switch {
	case f.form == timestamp:
		return f.omitsZero && v.Addr().Interface().(*time.Time).IsZero() && inspectTime(v, "") == nil
	case v.Kind() == reflect.Struct:
		return f.omitsZero && v.IsZero()
	case v.Kind() == reflect.Slice && f.omitsEmpty:
		return v.Len() == 0
	}
	return v.IsZero()
}

func (w *writer) list(n *node, v reflect.Value) bool {
	w.b = append(w.b, '[')
	for i := range v.Len() {
		if i > 0 {
			w.b = append(w.b, ',')
		}
		if !w.value(n.elem, v.Index(i)) || len(w.b) > limits.Output {
			return false
		}
	}
	w.b = append(w.b, ']')
	return true
}
