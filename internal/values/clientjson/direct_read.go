package clientjson

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// reader fills a zero value from JSON. See direct.go.
type reader struct {
	data []byte
	at   int
	from source
}

// readDirectly leaves the value zero if it gives up.
func (s *schema) readDirectly(data []byte, v reflect.Value, from source) bool {
	r := reader{data: data, from: from}
	if r.value(s.root, v) && r.peek() == 0 && r.at == len(data) {
		return true
	}
	v.SetZero()
	return false
}

// peek passes over white space, and returns the next byte, or 0 at the end.
func (r *reader) peek() byte {
	for ; r.at < len(r.data); r.at++ {
		if c := r.data[r.at]; c > ' ' || c != ' ' && c != '\n' && c != '\t' && c != '\r' {
			return c
		}
	}
	return 0
}

func (r *reader) take(c byte) bool {
	if r.peek() != c {
		return false
	}
	r.at++
	return true
}

func (r *reader) value(n *node, v reflect.Value) bool {
	switch kind := v.Kind(); {
	case n.form == timestamp:
		quoted := r.quoted()
		return quoted != nil && isBare(quoted[1:len(quoted)-1]) && v.Addr().Interface().(*time.Time).UnmarshalJSON(quoted) == nil
	case n.form != structural:
		return false
	case kind == reflect.String:
		return r.text(v)
	case kind == reflect.Struct:
		return r.object(n, v)
	case kind == reflect.Slice:
		return r.list(n, v)
	case kind == reflect.Pointer:
		v.Set(reflect.New(n.elem.typ))
		return r.value(n.elem, v.Elem())
	}
	return r.scalar(v)
}

// quoted returns the next string with its quotes, or nil. It does not check what lies between them.
func (r *reader) quoted() []byte {
	if !r.take('"') {
		return nil
	}
	for start := r.at - 1; ; {
		i := bytes.IndexByte(r.data[r.at:], '"')
		if i < 0 {
			return nil
		}
		r.at += i + 1
		escaped := false
		for before := r.at - 2; r.data[before] == '\\'; before-- {
			escaped = !escaped
		}
		if !escaped {
			return r.data[start:r.at]
		}
	}
}

func (r *reader) text(v reflect.Value) bool {
	quoted := r.quoted()
	if quoted == nil {
		return false
	}
	text, err := quoted[1:len(quoted)-1], error(nil)
	if !isBare(text) {
		text, err = jsontext.AppendUnquote(nil, quoted)
	}
	v.SetString(string(text))
	return err == nil
}

func (r *reader) scalar(v reflect.Value) bool {
	r.peek()
	start := r.at
	for r.at < len(r.data) && r.data[r.at] > ' ' && r.data[r.at] != ',' && r.data[r.at] != '}' && r.data[r.at] != ']' {
		r.at++
	}
	word := r.data[start:r.at]
	switch {
	case v.CanInt():
		i, ok := shortInteger(word)
		v.SetInt(i)
		return ok && v.Int() == i
	case v.CanUint():
		i, ok := shortInteger(word)
		v.SetUint(uint64(i))
		return ok && word[0] != '-' && v.Uint() == uint64(i)
	case v.CanFloat():
		if r.from != request || len(word) > shortNumber || bytes.ContainsAny(word, "eE") || !json.Valid(word) {
			return false // only a body may be rounded, and an exponent may be slow to read
		}
		f, err := strconv.ParseFloat(string(word), v.Type().Bits())
		v.SetFloat(f)
		return err == nil
	}
	v.SetBool(string(word) == "true")
	return v.Bool() || string(word) == "false"
}

// shortNumber is how many digits surely fit an int64.
const shortNumber = 18

func shortInteger(word []byte) (i int64, ok bool) {
	digits, negative := bytes.CutPrefix(word, []byte("-"))
	for _, c := range digits {
		if c < '0' || c > '9' {
			return 0, false
		}
		i = 10*i + int64(c-'0')
	}
	if negative {
		i = -i
	}
	return i, len(digits) == 1 || len(digits) > 1 && len(digits) <= shortNumber && digits[0] != '0'
}

func (r *reader) object(n *node, v reflect.Value) bool {
	if !r.take('{') {
		return false
	}
	var seen uint64
	for next := 0; !r.take('}'); next++ {
		if seen != 0 && !r.take(',') {
			return false
		}
		name := r.quoted()
		if name == nil || !r.take(':') {
			return false
		}
		// Members mostly come in the order of the fields.
		if name = name[1 : len(name)-1]; next >= len(n.fields) || n.fields[next].name != string(name) {
			f := n.byName[string(name)]
			if f == nil {
				return false
			}
			next = f.number
		}
		if f := n.fields[next]; seen&(1<<next) != 0 || !r.value(f.node, v.FieldByIndex(f.index)) {
			return false
		}
		seen |= 1 << next
	}
	return true
}

func (r *reader) list(n *node, v reflect.Value) bool {
	if !r.take('[') {
		return false
	} else if r.take(']') {
		v.Set(reflect.MakeSlice(n.typ, 0, 0))
		return true
	}
	for i := 0; i == 0 || r.take(','); i++ {
		v.Grow(1)
		if v.SetLen(i + 1); !r.value(n.elem, v.Index(i)) {
			return false
		}
	}
	return r.take(']')
}
