package frozen

import (
	"encoding/base64"
	"fmt"
	"reflect"
)

// This is rule 6 of the [rules], for a marshaler's second struct, whose names no shape knows. It is held against what has been read.

// checkRetypedStrings reports a field that has taken a stored string for another kind of string than its writer's field was.
// Methods may make up for a retype, so it counts only if the field holds just what encoding/json would make of the string.
func (d described) checkRetypedStrings(writer *shape, data []byte, v reflect.Value, shared sharing) (err error) {
	retyped := map[*slot]bool{}
	eachPair(writer, d.shape, func(p pair) {
		if p.is != nil && !p.is.cache && mayConfuse(p.was.innermost(), p.is.innermost()) {
			retyped[p.is] = true
		}
	})
	if len(retyped) == 0 {
		return nil
	}
	stored := map[string]bool{}
	for start, end := nextString(data, 0); start >= 0; start, end = nextString(data, end) {
		stored[unquote(data[start:end])] = true
	}
	d.walk(v, shared, true, func(f *slot, s *shape, v reflect.Value) bool {
		var text string
		switch {
		case !retyped[f] || !v.IsValid():
		case s.kind == kindRaw:
			text = unquote(v.Bytes())
		case s.kind == kindBytes:
			text = base64.StdEncoding.EncodeToString(v.Bytes())
		case s.kind == kindText && mayBeBase64([]byte(v.String())):
			text = v.String()
		}
		if text != "" && stored[text] {
			err = fmt.Errorf(misreadsString, d.typ, f.name)
		}
		return err == nil && !f.cache
	})
	return err
}

// mayConfuse is what [confusesStrings] leaves open, since methods have a say.
func mayConfuse(writer, reader *shape) bool {
	switch {
	case !writer.code && !reader.code || reader.own:
		return false
	case reader.kind == kindRaw:
		return (writer.kind == kindText || writer.kind == kindBytes) && !writer.own
	case reader.kind == kindBytes:
		return writer.kind == kindText || writer.kind == kindNumber || writer.kind == kindFlag || writer.kind == kindRaw
	}
	return reader.kind == kindText && writer.kind == kindBytes && !writer.own
}

// innermost looks through pointers, lists and maps.
func (s *shape) innermost() *shape {
	for i := 0; i < maxLayers && s.elem != nil; i++ {
		s = s.elem
	}
	return s
}
