package actor

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/limits"
)

// Indexable is what an [Index] can sort actors by.
type Indexable interface {
	cmp.Ordered | ~bool | time.Time
}

// Index lets clients find the type's actors by a value, by a range of values, or as a count.
//
//	actor.Index("held_at", 1, func(s Shipment) (string, bool) { return s.Port, s.Status == "held" })
//
// An actor is left out if the function returns false or NaN, or if it has no state. The index changes
// with the turn that changes the value, and a turn that does not writes nothing for it.
//
// The function must depend on the state's stored fields alone, and change nothing. If it panics, the turn fails.
// Raise the version whenever it would give some state another value. A new index, a new version and
// a new [Migrate] each have the index built in the background, and queries fail until that is done.
// Any other deploy has it checked and mended in the background, and queries may get old values until one is found.
func Index[S any, V Indexable](name string, version uint32, value func(S) (V, bool)) Part[S] {
	return Part[S]{func(k *kind[S]) error {
		err := checkName(name)
		switch {
		case value == nil:
			err = errors.New("its function is nil")
		case slices.ContainsFunc(k.indexes, func(x index[S]) bool { return x.name == name }):
			err = errors.New("it is given twice: drop or rename one")
		case len(k.indexes) == limits.Indexes:
			err = fmt.Errorf("a type may have only %d indexes", limits.Indexes)
		}
		if err != nil {
			return fmt.Errorf("index %q: %w", name, err)
		}
		x := index[S]{name: name, version: version, value: func(state *S) app.IndexValue {
			v, ok := value(*state)
			if !ok {
				return nil
			}
			_, encoded := app.IndexValueOf(reflect.ValueOf(v))
			return encoded
		}}
		x.kind, _ = app.IndexValueOf(reflect.Zero(reflect.TypeFor[V]()))
		k.indexes = append(k.indexes, x)
		return nil
	}}
}

type index[S any] struct {
	name    string
	version uint32
	kind    app.IndexKind
	id      uint64
	value   func(*S) app.IndexValue // nil if it has none
}

// indexes are those of one type.
type indexes[S any] []index[S]

// describeIndexes completes a type that has all its parts.
func (k *kind[S]) describeIndexes(t *app.Type) {
	for i, x := range k.indexes {
		t.Indexes = append(t.Indexes, app.NewIndex(t.Name, x.name, x.version, k.state.version(), x.kind))
		k.indexes[i].id = t.Indexes[i].ID
	}
	t.IndexState = func(stored app.State, only uint64) ([]app.IndexEntry, error) {
		var state S
		if err := k.state.load(stored, &state); err != nil || stored.Version == 0 {
			return nil, err
		}
		for i, x := range k.indexes {
			if x.id == only {
				return k.indexes[i : i+1].entries(&state), nil
			}
		}
		return k.indexes.entries(&state), nil
	}
}

func (all indexes[S]) entries(state *S) (entries []app.IndexEntry) {
	for _, x := range all {
		if value := x.value(state); value != nil {
			entries = append(entries, app.IndexEntry{Index: x.id, Value: value})
		}
	}
	return entries
}

// before returns the entries of the state that a turn starts from. If a function cannot take that state,
// which may be older than the function, they count as changed already. So a turn can still mend it.
func (all indexes[S]) before(stored app.State, state *S) (was app.IndexChange) {
	if len(all) == 0 || stored.Version == 0 {
		return was
	}
	defer func() { was.Changed = recover() != nil }()
	return app.IndexChange{Entries: all.entries(state)}
}

// after says what a turn has changed. To compare the two states' values spares most turns a read of the actor's rows.
// It goes by the state as it is stored, as a build of the index does. The handler's copy may differ from that, as in a time's zone.
func (all indexes[S]) after(was app.IndexChange, out app.Output, codec *stateCodec[S]) (app.IndexChange, error) {
	var now []app.IndexEntry
	if len(all) > 0 && !out.Ends {
		state := new(S)
		if err := codec.load(out.State, state); err != nil {
			return app.IndexChange{}, err
		}
		now = all.entries(state)
	}
	if !was.Changed && slices.EqualFunc(was.Entries, now, app.IndexEntry.Equal) {
		return app.IndexChange{}, nil
	}
	return app.IndexChange{Changed: true, Entries: now}, nil
}
