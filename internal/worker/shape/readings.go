package shape

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values"
)

// Readings says what the shape makes of a writer's values, beyond what the two stored schemas say, in words and by
// path. That is the default of each field that the writer lacked, and whether each of its lists is taken for a set.
// Two releases that differ in one read the same stored value as two different ones.
func (s *Shape) Readings(written *values.Outline) map[string]string {
	r := readings{}
	r.add(s, written, "")
	return r
}

type readings map[string]string

func (r readings) add(s *Shape, written *values.Outline, path string) {
	switch {
	case written == nil: // the kinds differ, which the schemas show
	case s.kind == nullable:
		r.add(s.elem, written, path)
	case s.kind == dictionary:
		r.add(s.elem, written.Elem, path+"{}")
	case s.kind == list:
		r[path] = map[bool]string{false: app.ReadAsList, true: "a set"}[s.unique]
		r.add(s.elem, written.Elem, path+"[]")
	}
	for i := 0; written != nil && i < len(s.fields); i++ {
		if f := &s.fields[i]; written.Fields[f.name] != nil {
			r.add(f.Shape, written.Fields[f.name], path+"."+f.name)
		} else if f.fallback != nil {
			value := reflect.New(f.Type).Elem()
			_ = f.decodeInto(f.fallback, Worker, value) // it was written from such a value
			r.addDefault(f.Shape, value, path+"."+f.name)
		}
	}
}

// addDefault takes a default apart, since it stays the same when a type within it gains or drops a field.
func (r readings) addDefault(s *Shape, v reflect.Value, path string) {
	switch {
	case s.kind == dropped:
	case s.kind == nullable && !v.IsNil():
		r.addDefault(s.elem, v.Elem(), path)
	case s.kind == object:
		r[path] = "a default that is an object"
		for i, f := range s.fields {
			value := v.Field(i)
			if f.boxed {
				value = value.Elem()
			}
			r.addDefault(f.Shape, value, path+"."+f.name)
		}
	case s.kind == list:
		r[path] = fmt.Sprintf("a default of %d items", v.Len())
		for i := range v.Len() {
			r.addDefault(s.elem, v.Index(i), fmt.Sprintf("%s[%d]", path, i))
		}
	case s.kind == dictionary:
		var keys []string
		for key, item := range v.Seq2() {
			keys = append(keys, key.String())
			r.addDefault(s.elem, item, path+"{"+key.String()+"}")
		}
		slices.Sort(keys)
		r[path] = "a default with the keys " + brief(fmt.Sprintf("%q", keys))
	default:
		json, _ := s.append(nil, v, nil)                                         // as above
		r[path] = "the default " + brief(strings.TrimSuffix(string(json), ".0")) // an integer may become a float
	}
}

// brief bounds a text, and keeps different ones apart.
func brief(text string) string {
	const most = 64
	if len(text) <= most {
		return text
	}
	sum := sha256.Sum256([]byte(text))
	return fmt.Sprintf("%.32s... (%x)", text, sum[:8])
}

// Form is a digest of which fields have a default other than zero. When a type gains one, all its values show more.
func (s *Shape) Form() string {
	paths := s.appendDefaulted(nil, "")
	slices.Sort(paths)
	sum := sha256.Sum256([]byte(strings.Join(paths, "\n")))
	return fmt.Sprintf("%x", sum[:4])
}

func (s *Shape) appendDefaulted(paths []string, path string) []string {
	if s.elem != nil {
		return s.elem.appendDefaulted(paths, path)
	}
	for _, f := range s.fields {
		if f.boxed {
			paths = append(paths, path+f.quoted)
		}
		paths = f.appendDefaulted(paths, path+f.quoted)
	}
	return paths
}

// TakesZeroForDefault names a field whose zero a Go type leaves out of its JSON, and whose default here is another.
// It returns "" if there is none.
func (s *Shape) TakesZeroForDefault(sent *values.Outline) string {
	switch {
	case sent == nil:
		return ""
	case s.kind == nullable:
		return s.elem.TakesZeroForDefault(sent)
	case s.elem != nil:
		return s.elem.TakesZeroForDefault(sent.Elem)
	}
	for _, f := range s.fields {
		if f.boxed && sent.Omits[f.name] && !sent.Pointers[f.name] {
			return f.name
		} else if inner := f.TakesZeroForDefault(sent.Fields[f.name]); inner != "" {
			return f.name + "." + inner
		}
	}
	return ""
}
