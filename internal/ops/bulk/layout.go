package bulk

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"hash/maphash"
	"net/url"
	"slices"
	"strings"

	"github.com/google/jsonschema-go/jsonschema"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// Layout says how a file's records become messages of one kind.
type Layout struct {
	Type, Message string
	Schema        *jsonschema.Schema   // of its body
	Earlier       []*jsonschema.Schema // of the forms that it is converted from
	// Key is the field that has the actor's key. A field is a name, or a JSON Pointer.
	Key string
	// A message's id is made of ID and of its values of the IDFields. Either may be empty.
	ID       string
	IDFields []string
	// Declared is where the message has its key and its id at other doors.
	Declared api.Webhook

	firstLines map[uint64]int // of each key, by its hash, if all messages have the same id
}

var keySeed = maphash.MakeSeed()

// address completes an item. field gives its record's value of the key's field for 0, and then of each of the IDFields.
func (l *Layout) address(item *Item, field func(i int) (string, error)) error {
	values := make([]string, 0, 4)
	for i := range 1 + len(l.IDFields) {
		value, err := field(i)
		if err != nil {
			return fmt.Errorf("%s: %w", l.field(i), err)
		} else if value == "" {
			return fmt.Errorf("it has no value for %q", l.field(i))
		}
		values = append(values, value)
	}
	item.Type, item.Key, item.Name, item.ID = l.Type, values[0], l.Message, l.id(values[1:])
	if len(l.IDFields) > 0 {
		return nil
	} else if l.firstLines == nil {
		l.firstLines = map[uint64]int{}
	}
	// The actor would take a second fee of the same amount for a repeat of the first.
	hash := maphash.String(keySeed, item.Key)
	if first, again := l.firstLines[hash]; again {
		return fmt.Errorf("line %d is for %q too, and --id alone names one message to each actor; import the others apart, with an --id-field that tells them apart", first, item.Key)
	}
	l.firstLines[hash] = item.Line
	return nil
}

func (l *Layout) field(i int) string {
	if i == 0 {
		return l.Key
	}
	return l.IDFields[i-1]
}

// id must never change, or a file that a later release imports again would count twice.
// A single part stays as it is, so that an event has the id that it has at any other door.
func (l *Layout) id(values []string) string {
	if len(values) == 0 {
		return l.ID
	} else if len(values) == 1 && l.ID == "" {
		return values[0]
	}
	id := l.ID
	for _, value := range values {
		if id != "" {
			id += "/"
		}
		id += url.PathEscape(value)
	}
	if len(id) > api.MaxIDBytes {
		sum := sha256.Sum256([]byte(id))
		return base64.RawURLEncoding.EncodeToString(sum[:])
	}
	return id
}

// reach returns how many of a path's first names lead to something that some form of the message takes.
func (l *Layout) reach(path []string) (most int) {
	for _, at := range append([]*jsonschema.Schema{l.Schema}, l.Earlier...) {
		for depth := 0; at != nil; depth++ {
			if depth == len(path) || at.AdditionalProperties == nil {
				return len(path)
			}
			most = max(most, depth)
			_, at = property(at, path[depth])
		}
	}
	return most
}

// property finds a field of an object as a node does, in any case. It returns nil if there is no place for it.
func property(object *jsonschema.Schema, name string) (spelt string, _ *jsonschema.Schema) {
	if s := object.Properties[name]; s != nil {
		return name, s
	}
	for other := range object.Properties {
		if strings.EqualFold(other, name) && (spelt == "" || other < spelt) {
			spelt = other
		}
	}
	switch more := object.AdditionalProperties; {
	case spelt != "":
		return spelt, object.Properties[spelt]
	case more != nil && more.Not == nil: // a map
		return name, more
	case kindOf(object) == "":
		return name, object
	}
	return "", nil
}

// kindOf is a schema's type apart from null, or "" if it may have any.
func kindOf(s *jsonschema.Schema) string {
	for _, kind := range s.Types {
		if kind != "null" {
			return kind
		}
	}
	return s.Type
}

// zeroOf is the JSON of a zero value, or "" if a schema does not show it: a string may be the text of any type.
func zeroOf(s *jsonschema.Schema) string {
	if slices.Contains(s.Types, "null") {
		return "null"
	}
	return map[string]string{"integer": "0", "number": "0", "boolean": "false"}[s.Type]
}
