package frozen

import (
	"bytes"
	"reflect"
	"regexp"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"
)

var (
	streamUnmarshaler = reflect.TypeFor[json.UnmarshalerFrom]()
	plainTag          = regexp.MustCompile(`^(\w[\w-]*)?(,omitempty|,omitzero)*$`)

	exactly = json.JoinOptions(json.RejectUnknownMembers(true), jsontext.AllowDuplicateNames(true), jsonv1.FormatDurationAsNano(true))
	once    = json.JoinOptions(exactly, jsontext.AllowDuplicateNames(false))
)

// decodePlain is the fast path, for types made of structs, slices, maps, integers and the
// like. For those, encoding/json/v2 checks in one pass what otherwise takes two. It only
// ever accepts: whatever it doubts is decoded again the long way, which has the last word.
func (s *schema) decodePlain(data []byte, into any, from source) bool {
	options := exactly
	if from == request {
		options = once
	}
	err := json.Unmarshal(data, into, options)
	// It reads null as a zero of any type. Every nil slice is one, so they get a second pass and not the long way.
	if err == nil && bytes.Contains(data, []byte("null")) || err == nil && s.mayMisread(data) {
		_, err = s.fit(data, into, nil, stored, nil, nil, false)
	}
	if err != nil {
		reflect.ValueOf(into).Elem().SetZero()
	}
	return err == nil
}
