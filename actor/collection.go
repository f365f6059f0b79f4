package actor

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"reflect"
	"strconv"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/base/limits"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

// Limits on collections.
const (
	MaxValueBytes = limits.Item // as it is stored, or else as JSON
	MaxScan       = 1000
)

// Collection names a map from K to V, ordered by key, of which each actor whose
// state is S has its own. State is read and written whole in every turn, but of
// a collection a turn pays only for the items that it touches, so that is the
// place for whatever grows. Declare it as a constant, and register it with [Holds]:
//
//	const Invoices actor.Collection[Account, string, Invoice] = "invoices"
//
// Changes are part of the turn: it sees them at once, they are saved with it, and
// a refusal discards them. A key is 1 to 256 bytes of UTF-8. The type of the
// values may gain fields; for other changes see [Convert].
type Collection[S any, K ~string, V any] string

// viewItem renders a stored value for a reader, as a handler would get it.
func (k *kind[S]) viewItem(name string, data []byte) ([]byte, error) {
	c := k.collections[name]
	value := reflect.New(c.typ).Interface()
	if err := c.decode(data, value); err != nil {
		return nil, err
	}
	return clientjson.Show(value)
}

// rewriteItem is [app.Type.RewriteItem].
func (k *kind[S]) rewriteItem(name string, data []byte) ([]byte, error) {
	if c := k.collections[name]; c != nil {
		return c.rewrite(data, false)
	}
	return nil, fmt.Errorf("this program does not hold the collection %q: to discard its items, give actor.Holds a collection of that name whose values are actor.Dropped", name)
}

// Holds registers a collection. Its name follows the rules of [Define].
func Holds[S any, K ~string, V any](c Collection[S, K, V], earlier ...Conversion) Part[S] {
	return Part[S]{func(k *kind[S]) error {
		held, err := newPlace(reflect.TypeFor[V](), earlier, "a value of the collection "+string(c), "actor.Holds")
		err = errors.Join(checkName(string(c)), err, conversions(earlier).check(held.typ))
		if k.collections[string(c)] != nil {
			err = errors.New("two collections have this name: rename one")
		}
		if err != nil {
			return fmt.Errorf("collection %q: %w", string(c), err)
		}
		k.collections[string(c)], k.places = held, append(k.places, held.listed("collection/"+string(c)))
		return nil
	}}
}

// Get returns the value under a key. It is a copy: to change it, put it back.
func (c Collection[S, K, V]) Get(t *Turn[S], key K) (value V, found bool) {
	data := c.read(t, app.ItemRow(string(c), string(key)))
	if data == nil {
		return value, false
	}
	return c.decode(t, data), true
}

// Put stores a value under a key. If the key is not valid, or the value is over
// [MaxValueBytes], the turn's own message is refused.
func (c Collection[S, K, V]) Put(t *Turn[S], key K, value V) {
	if !c.held(t) {
		return
	}
	t.putItem(string(c), string(key), &value)
}

// putItem takes a pointer to a value of a collection that is held.
func (e *effects) putItem(name, key string, value any) {
	held := e.collections[name]
	data, err := encodeShown(held.codec, held.swell, value, nil, limits.Output)
	if size := app.Counted(data); size > MaxValueBytes && size <= limits.Fields {
		data = countedAsJSON(data, func() ([]byte, error) { return clientjson.Show(value) })
	}
	switch {
	case err != nil:
		e.failure = fmt.Errorf("cannot encode a value of the collection %q: %w", name, err)
	case !ident.ValidKey(key):
		e.refusal = fmt.Errorf("cannot put the key %.40q in %q: a key is 1 to %d bytes of UTF-8", key, name, ident.MaxKeyBytes)
	case app.Counted(data) > MaxValueBytes:
		e.refusal = fmt.Errorf("a value in %q would be %d bytes, over the limit of %d: spread it over several keys", name, app.Counted(data), MaxValueBytes)
	default:
		e.writeItem(name, key, data)
	}
}

// Delete removes the value under a key, if there is one.
func (c Collection[S, K, V]) Delete(t *Turn[S], key K) {
	if c.held(t) {
		t.writeItem(string(c), string(key), nil)
	}
}

// Len is the number of items. It is kept, not counted.
func (c Collection[S, K, V]) Len(t *Turn[S]) int {
	n, err := app.Length(c.read(t, app.LengthRow(string(c))))
	t.misread(err)
	return n
}

// Scan yields up to limit items, in the order of their keys' bytes, beginning at
// the key from or the first after it. They are the items as of the call, so the
// loop may change the collection.
//
// If limit is over [MaxScan], the turn's own message is refused.
func (c Collection[S, K, V]) Scan(t *Turn[S], from K, limit int) iter.Seq2[K, V] {
	if limit > MaxScan {
		t.refusal = fmt.Errorf("cannot scan %d items of %q in one go: take up to %d, and go on from the last", limit, string(c), MaxScan)
	}
	if limit > MaxScan || limit <= 0 || !c.held(t) {
		return func(func(K, V) bool) {}
	}
	asOfCall := t.rows.Over(t.rows.Below) // the rows below do not change during a turn
	keyAt, end := len(app.ItemRow(string(c), "")), app.ItemRow(string(c), app.AfterKeys)
	return func(yield func(K, V) bool) {
		for next, left := app.ItemRow(string(c), string(from)), limit; left > 0; {
			var page []app.Row
			size := 0
			t.misread(asOfCall.Scan(next, end, func(r app.Row) bool {
				page, size = append(page, r), size+len(r.Name)+len(r.Value)
				return len(page) < left && size < scanPage
			}))
			for _, r := range page {
				if !yield(K(r.Name[keyAt:]), c.decode(t, r.Value)) {
					return
				}
			}
			if size < scanPage {
				return
			}
			next, left = page[len(page)-1].Name+"\x00", left-len(page)
		}
	}
}

// scanPage is how far a scan reads ahead of its loop, in bytes. Any number of turns may scan at once.
const scanPage = 16 << 10

// held reports whether the actor's type has this collection, and fails the turn if not.
func (c Collection[S, K, V]) held(t *Turn[S]) bool {
	if held := t.collections[string(c)]; held != nil && held.typ == reflect.TypeFor[V]() {
		return true
	}
	t.misread(fmt.Errorf("the collection %q of %v is not registered: list it in its actor's actor.Define, with actor.Holds", string(c), reflect.TypeFor[V]()))
	return false
}

func (c Collection[S, K, V]) read(t *Turn[S], row string) []byte {
	if !c.held(t) {
		return nil
	}
	return t.readRow(row)
}

func (e *effects) readRow(row string) []byte {
	data, err := e.rows.Get(row)
	e.misread(err)
	return data
}

func (c Collection[S, K, V]) decode(t *Turn[S], data []byte) (value V) {
	t.misread(t.collections[string(c)].decode(data, &value))
	return value
}

// writeItem changes an item, and the length with it.
func (e *effects) writeItem(name, key string, data []byte) {
	row := app.ItemRow(name, key)
	old := e.readRow(row)
	had, has := old != nil, data != nil
	if had {
		e.misread(e.collections[name].judge(old))
	}
	if had || has {
		e.rows.Set(&app.Row{Name: row, Value: data})
	}
	if had == has && bytes.Equal(app.SchemaOf(old), app.SchemaOf(data)) {
		return
	}
	length := &app.Row{Name: app.LengthRow(name)}
	stored := e.readRow(length.Name)
	n, err := app.Length(stored)
	if e.misread(err); has && !had {
		n++
	} else if had && !has {
		n--
	}
	if n > 0 {
		length.Value = censusIn(stored).add(app.SchemaOf(data), 1).add(app.SchemaOf(old), -1).on(strconv.AppendInt(nil, int64(n), 10))
	}
	e.rows.Set(length)
}

// misread notes a failed read, for which the handler got a zero value. Whatever it
// decided from that is worthless, so the turn fails even if the handler refuses.
func (e *effects) misread(err error) {
	if e.misled == nil {
		e.misled = err
	}
}
