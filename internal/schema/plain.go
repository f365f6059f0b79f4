package schema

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
)

// decodePlain is the fast path, for types made of structs, slices, maps, integers and the
// like. For those, encoding/json/v2 checks in one pass what otherwise takes two. It only
// ever accepts: whatever it doubts is decoded again the long way, which has the last word.
func decodePlain(data []byte, into any) bool {
	if bytes.Contains(data, []byte("null")) { // which it would read as a zero of any type
		return false
	}
	err := json.Unmarshal(data, into, exactly)
	if err != nil {
		reflect.ValueOf(into).Elem().SetZero()
	}
	return err == nil
}
