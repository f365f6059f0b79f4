package actortest

import (
	"slices"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

// Items returns all of an actor's collection.
func Items[S any, K ~string, V any](w *World, key actor.Key[S], c actor.Collection[S, K, V]) map[K]V {
	w.t.Helper()
	a, items := address(w, key), map[K]V{}
	if w.types[a.Type].Collections[string(c)] == nil {
		w.t.Fatalf("actortest: %s has no collection %q: register it with actor.Holds", a.Type, string(c))
	}
	first, rows := app.ItemRow(string(c), ""), w.actors[a].rows
	w.must(rows.Scan(first, first+app.AfterKeys, func(r app.Row) bool {
		view, err := w.types[a.Type].ViewItem(string(c), r.Value)
		w.must(err)
		var value V
		w.must(clientjson.DecodeResponse(view, &value))
		items[K(r.Name[len(first):])] = value
		return true
	}))
	return items
}

// List returns, in order, the keys of the actors that have a state of type S.
func List[S any](w *World) (keys []actor.Key[S]) {
	w.t.Helper()
	typ := address(w, actor.Key[S]("any")).Type
	for a, s := range w.actors {
		if a.Type == typ && s.state.Version != 0 {
			keys = append(keys, actor.Key[S](a.Key))
		}
	}
	slices.Sort(keys)
	return keys
}

// keep saves what an applied turn leaves of its actor.
func (w *World) keep(owner ident.Actor, s *stored, out app.Output) {
	s.state = out.State
	for _, r := range out.Rows {
		s.rows.Set(r)
	}
	if out.Ends {
		s.rows = app.Overlay{}
		w.cancelIf(func(a alarm) bool { return a.to == owner && a.timer != "" && a.exchange == "" })
	}
}
