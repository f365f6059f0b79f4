package clientjson

import (
	"reflect"
	"slices"
	"strings"
	"sync"
)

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
