package frozen

import (
	"bytes"
	"encoding/json"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// tree decodes valid JSON, with its numbers exact.
func tree(data []byte) (value any) {
	dec := json.NewDecoder(bytes.NewReader(data))
	dec.UseNumber()
	_ = dec.Decode(&value)
	return value
}

// divergence is a place at which JSON was not written as it was read.
type divergence struct {
	at    path
	how   how
	value any // that was read
	// written is what stands in its place. For a member that is lacking, it is the object that lacks it.
	written any
}

// folded finds the first member of a struct's object that has a name, in any case.
func folded(members map[string]any, name string) (first string, found bool) {
	if len(members) <= fewMembers {
		for other := range members {
			if strings.EqualFold(other, name) && (!found || other < first) {
				first, found = other, true
			}
		}
	}
	return first, found
}

type how uint8

const (
	changed how = iota
	lacking     // a member was read, and is not written
	gained      // a member is written that was not read
)

type divergences []divergence

func (ds *divergences) add(at path, how how, value, written any) {
	*ds = append(*ds, divergence{slices.Clone(at), how, value, written})
}

func (ds *divergences) find(was, is any, at path) {
	same := true
	switch was := was.(type) {
	case map[string]any:
		members, object := is.(map[string]any)
		if same = object || is == nil && !hasContent(was); !same {
			break
		}
		for _, name := range slices.Sorted(maps.Keys(was)) {
			if other, ok := members[name]; ok {
				ds.find(was[name], other, append(at, name))
			} else {
				ds.add(append(at, name), lacking, was[name], members)
			}
		}
		for name := range members {
			if _, ok := was[name]; !ok {
				ds.add(append(at, name), gained, nil, members[name])
			}
		}
	case []any:
		is, _ := is.([]any)
		if same = len(is) >= len(was); same {
			for i := range was {
				ds.find(was[i], is[i], append(at, i))
			}
		}
	case json.Number:
		is, _ := is.(json.Number)
		same = sameNumber(string(was), string(is))
	case nil:
		kind := reflect.ValueOf(is).Kind()
		same = is == nil || empty(is) && (kind == reflect.Map || kind == reflect.Slice)
	default:
		same = was == is
	}
	if !same {
		ds.add(at, changed, was, is)
	}
}

func hasContent(object map[string]any) bool {
	for _, value := range object {
		if !empty(value) {
			return true
		}
	}
	return false
}

func empty(value any) bool {
	switch value := value.(type) {
	case map[string]any:
		return len(value) == 0
	case []any:
		return len(value) == 0
	}
	return value == nil || value == false || value == "" || value == json.Number("0")
}
