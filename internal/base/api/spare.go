package api

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Spare has the members of a body that are there only for its key or its id, by name. The zero value has none.
type Spare map[string]*spareMember

type spareMember struct {
	within  Spare // nil for the key or the id itself
	isField bool  // of the message, so that it stays although it is emptied
}

// Add notes the member at a pointer, unless the message has a field for it. fields says how many of a path's first names are the message's.
func (s *Spare) Add(pointer string, fields func(path []string) int) {
	path := slices.Collect(jsontext.Pointer(pointer).Tokens())
	known := fields(path)
	if known == len(path) {
		return
	}
	for depth, name := range path {
		if *s == nil {
			*s = Spare{}
		}
		if (*s)[name] == nil {
			(*s)[name] = &spareMember{isField: depth < known}
		}
		s = &(*s)[name].within
	}
}

// From returns sound JSON without those members, and without the objects and lists that were there only for them.
// Whatever lies beside them stays, so that it is refused if the message has no place for it.
func (s Spare) From(body []byte) []byte {
	if len(s) == 0 || jsontext.Value(body).Kind() != '{' {
		return body
	}
	object := jsontext.NewDecoder(bytes.NewBuffer(body), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	out := append(make([]byte, 0, len(body)), '{')
	for _, _ = object.ReadToken(); object.PeekKind() == '"'; {
		quoted, _ := object.ReadValue()
		name, _ := jsontext.AppendUnquote(make([]byte, 0, 64), quoted)
		named := append(append(out, quoted...), ':')
		value, err := object.ReadValue()
		if err != nil {
			return body
		}
		if m := s[string(name)]; m != nil {
			if value = m.within.From(value); m.isAllOf(value) {
				continue
			}
		}
		out = append(append(named, value...), ',')
	}
	return append(bytes.TrimSuffix(out, []byte(",")), '}')
}

// isAllOf reports whether a value has nothing but keys and ids.
func (m *spareMember) isAllOf(value jsontext.Value) bool {
	switch {
	case m == nil || m.isField:
		return false
	case m.within == nil:
		return true
	case value.Kind() != '[':
		return string(m.within.From(value)) == "{}"
	}
	var list []jsontext.Value
	err := json.Unmarshal(value, &list)
	for i, element := range list {
		if !m.within[strconv.Itoa(i)].isAllOf(element) {
			return false
		}
	}
	return err == nil
}
