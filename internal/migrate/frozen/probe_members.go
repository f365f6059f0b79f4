package frozen

import (
	"bytes"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

// member is one of those in the JSON of a type that decodes itself, at any depth.
type member struct {
	at   spot
	like spot // the same without indexes, and the keys of maps
	// These are offsets: of its name, of what follows that, and of what follows its value.
	start, named, end int

	owner reflect.Value // what seems to have written its object, if anything does

	leaf bool // it has no members within it
	held bool // the Go value has a field or a key of its name
	// guessed says that only the inside of a wrapper has that, and that its object seems to be more than that inside.
	guessed bool
	// surplus says that it has none, and that each field of its struct has a member of its own.
	surplus bool
}

// listing is the members of some JSON, each after those within it.
type listing struct {
	members  []member
	elements int // of all its arrays
	dec      *jsontext.Decoder
}

// list reads valid JSON beside the value that has written it, which may be lacking.
func list(data []byte, h holder) *listing {
	f := fittings.Get().(*fitting)
	defer fittings.Put(f)
	f.input = *bytes.NewBuffer(data)
	f.dec.Reset(&f.input, syntaxOnly...)
	l := &listing{dec: &f.dec}
	l.value(h, 0, 0)
	return l
}

func (l *listing) value(h holder, at, like spot) {
	switch l.dec.PeekKind() {
	case '[':
		_, err := l.dec.ReadToken()
		for i := 0; err == nil && l.dec.PeekKind() != ']' && l.dec.PeekKind() != 0; i++ {
			l.elements++
			l.value(h.element(i), at.element(i), like.element(0))
		}
		_, _ = l.dec.ReadToken()
	case '{':
		l.object(h, at, like)
	default:
		_ = l.dec.SkipValue()
	}
}

func (l *listing) object(h holder, at, like spot) {
	var (
		names    []string
		nameless []int
		unwraps  [][2]int // the ranges of the members that were found inside a wrapper here
	)
	_, err := l.dec.ReadToken()
	for err == nil && l.dec.PeekKind() == '"' {
		quoted, _ := l.dec.ReadValue()
		unquoted, _ := jsontext.AppendUnquote(nil, quoted)
		name, named, before := string(unquoted), int(l.dec.InputOffset()), len(l.members)
		inner, key, unwrapped := h.member(name)
		m := member{at: at.member(name), like: like.member(name), start: named - len(quoted), named: named, owner: h.v, held: inner.v.IsValid()}
		if key {
			m.like = like.element(0)
		}
		l.value(inner, m.at, m.like)
		m.end, m.leaf = int(l.dec.InputOffset()), len(l.members) == before
		if names = append(names, name); !m.held {
			nameless = append(nameless, len(l.members))
		}
		if l.members = append(l.members, m); m.held && unwrapped {
			unwraps = append(unwraps, [2]int{before, len(l.members)})
		}
	}
	_, _ = l.dec.ReadToken()
	if len(unwraps) < len(names) {
		for _, r := range unwraps {
			for i := r[0]; i < r[1]; i++ {
				l.members[i].guessed = true
			}
		}
	}
	if len(nameless) > 0 && h.shownBy(names) {
		for _, i := range nameless {
			l.members[i].surplus = true
		}
	}
}

// holder is the part of a Go value that some JSON seems to be written from. It is only read.
type holder struct {
	v reflect.Value
	// wrapped says that it lies in the only field of a struct, which the JSON does not name.
	wrapped bool
	shared  sharing
}

// layers yields the value without its pointers, and then whatever it only wraps.
func (h holder) layers(yield func(holder) bool) {
	for range maxDisturbDepth {
		switch kind := h.v.Kind(); {
		case kind == reflect.Invalid || guarded(h.v.Type()) || h.shared.has(h.v):
			return
		case kind == reflect.Pointer || kind == reflect.Interface:
			h.v = h.v.Elem()
		case !yield(h) || kind != reflect.Struct || h.v.NumField() != 1:
			return
		default:
			h = holder{h.v.Field(0), true, h.shared}
		}
	}
}

func (h holder) element(i int) holder {
	for h := range h.layers {
		if kind := h.v.Kind(); (kind == reflect.Slice || kind == reflect.Array) && i < h.v.Len() {
			return holder{h.v.Index(i), h.wrapped, h.shared}
		}
	}
	return holder{}
}

// member finds the field of a name, or the element that has it for a key, and says whether that lies in what the value only wraps.
func (h holder) member(name string) (inner holder, key, unwrapped bool) {
	depth := 0
	for h := range h.layers {
		depth++
		switch t := h.v.Type(); t.Kind() {
		case reflect.Map:
			k := reflect.New(t.Key()).Elem()
			if number, err := strconv.ParseInt(name, 10, 64); k.Kind() == reflect.String {
				k.SetString(name)
			} else if err == nil && (k.CanInt() || k.CanUint()) {
				k = reflect.ValueOf(number).Convert(t.Key())
			} else {
				return holder{}, false, false
			}
			element := h.v.MapIndex(k)
			return holder{element, h.wrapped, h.shared}, element.IsValid(), depth > 1
		case reflect.Struct:
			for _, f := range placesOf(t) {
				// Behind a wrapper a reader does not go by names, so there they must be what encoding/json would write.
				if f.name == name && f.exported || !h.wrapped && strings.EqualFold(f.name, name) {
					field, _ := h.v.FieldByIndexErr(f.index)
					return holder{field, h.wrapped, h.shared}, false, depth > 1
				}
			}
		}
	}
	return holder{}, false, false
}

// shownBy reports whether the value is a struct with no field but those that have one of the names, or that omitempty has left out.
func (h holder) shownBy(names []string) bool {
	for h := range h.layers {
		if h.v.Kind() == reflect.Struct && !slices.ContainsFunc(placesOf(h.v.Type()), func(f place) bool {
			field, err := h.v.FieldByIndexErr(f.index)
			omitted := f.optional && (err != nil || vacant(field))
			return !omitted && !slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(f.name, name) })
		}) {
			return true
		}
	}
	return false
}

func vacant(v reflect.Value) bool {
	return v.IsZero() || (v.Kind() == reflect.Slice || v.Kind() == reflect.Map) && v.Len() == 0
}

// place is a field of a struct, or of one that it embeds.
type place struct {
	name               string // in JSON
	index              []int
	exported, optional bool
}

var places sync.Map // of []place, by reflect.Type

func placesOf(t reflect.Type) (found []place) {
	if known, ok := places.Load(t); ok {
		return known.([]place)
	}
	var named [][]int // the embedded structs that are members themselves
	for _, f := range reflect.VisibleFields(t) {
		tag, options, _ := strings.Cut(f.Tag.Get("json"), ",")
		if f.Name == "_" || slices.ContainsFunc(named, func(outer []int) bool { return len(outer) < len(f.Index) && slices.Equal(outer, f.Index[:len(outer)]) }) {
			continue
		} else if f.Anonymous && pointee(f.Type).Kind() == reflect.Struct && tag == "" {
			continue
		} else if f.Anonymous {
			named = append(named, f.Index)
		}
		found = append(found, place{jsonName(f), f.Index, f.IsExported(), strings.Contains(options, "omit")})
	}
	places.Store(t, found)
	return found
}
