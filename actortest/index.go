package actortest

import (
	"bytes"
	"cmp"
	"net/url"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

// Where is a query's conditions, as in package client: Eq, Gt, Gte, Lt, Lte and Prefix.
type Where = app.Where

// Find returns the actors that have some values in an [actor.Index], in the order of those values.
// Equal ones come in the order of their keys, which on a cluster they do not.
func Find[S any](w *World, index string, where Where) (keys []actor.Key[S]) {
	w.t.Helper()
	name, err := w.names.Type(reflect.TypeFor[S]())
	w.must(err)
	conditions, err := where.Conditions()
	w.must(err)
	for _, key := range w.find(name, index, conditions) {
		keys = append(keys, actor.Key[S](key))
	}
	return keys
}

func (w *World) find(name, index string, conditions url.Values) (keys []string) {
	w.t.Helper()
	typ := w.types[name]
	x, ok := typ.Index(index)
	if !ok {
		w.t.Fatalf("actortest: %s has no index %q; it has %q", name, index, typ.Indexes)
	}
	wanted, err := x.Range(conditions)
	w.must(err)
	values := map[string]app.IndexValue{}
	for a, stored := range w.actors {
		if a.Type != name {
			continue
		}
		entries, err := typ.IndexState(stored.state, 0)
		w.must(err)
		for _, e := range entries {
			if key := a.Key; e.Index == x.ID && wanted.Contains(e.Value) {
				keys, values[key] = append(keys, key), e.Value
			}
		}
	}
	slices.SortFunc(keys, func(a, b string) int { return cmp.Or(bytes.Compare(values[a], values[b]), cmp.Compare(a, b)) })
	return keys
}

// checkIndexes fails the test if a turn would leave other entries on a node than a build of the indexes would.
func (w *World) checkIndexes(a ident.Actor, before app.State, out app.Output) {
	typ := w.types[a.Type]
	if len(typ.Indexes) == 0 {
		return
	}
	built, err := typ.IndexState(out.State, 0)
	w.must(err)
	left := out.Index.Entries
	if !out.Index.Changed && !out.Ends {
		left, err = typ.IndexState(before, 0)
		w.must(err)
	}
	if !slices.EqualFunc(left, built, app.IndexEntry.Equal) {
		w.t.Fatalf("actortest: an index gives %v another value once its state has been stored: have its function depend on the stored fields alone", a)
	}
}
