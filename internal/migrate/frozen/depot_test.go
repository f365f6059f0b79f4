package frozen_test

import (
	"errors"
	"reflect"
	"testing"
	"unsafe"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
	"github.com/keelhaul/keelhaul/internal/values"
)

// The tests of this package store values as cluster version 10 did, and have a program of today read them.

func init() {
	actor.ByFields[handedOn[int]]()
	actor.ByFields[capped[int]]()
	actor.ByFields[checkedFee]()
	actor.ReadsOldValues[checkedFee]()
	actor.ReadsOldValues[frozenFee]()
	actor.ByFields[inGob[int]]()
}

// depot holds one old item.
type depot struct {
	t     *testing.T
	stamp bool // the cluster was at version 7 or later
	item  []byte
}

type (
	vault  struct{}
	errand struct{}
)

var onErrand func(*actor.Turn[vault])

func (errand) Apply(t *actor.Turn[vault]) error { onErrand(t); return nil }

func compile(t *testing.T, d actor.Definition) *app.Type {
	t.Helper()
	registry, err := actor.Registry(d)
	if err != nil {
		t.Fatal(err)
	}
	return registry["gauge"]
}

func wantNewer(t *testing.T, what string, err error) {
	t.Helper()
	if !errors.Is(err, app.ErrNewer) {
		t.Errorf("%s: got %v, and should wait for the upgrade", what, err)
	}
}

func wantNoError(t *testing.T, what string, err error) {
	t.Helper()
	if err != nil {
		t.Errorf("%s: %v", what, err)
	}
}

func put[V any](d *depot, value V, earlier ...actor.Conversion) {
	d.t.Helper()
	var forms []reflect.Type
	for _, c := range earlier {
		forms = append(forms, (*values.Conversion)(unsafe.Pointer(&c)).From)
	}
	var err error
	if d.item, err = frozen.Encode(&value); d.stamp {
		d.item, err = frozen.EncodeAsVersion(10, &value, false, forms)
	}
	wantNoError(d.t, "saving", err)
}

// get reads the item, and holds that the sweep would leave it just as readable.
func get[V any](d *depot, earlier ...actor.Conversion) (V, error) {
	d.t.Helper()
	actor.ReadsOldValues[V]() // so that the verdict is the reader's
	c := actor.Collection[vault, string, V]("things")
	typ := compile(d.t, actor.Define("gauge", actor.Holds(c, earlier...), actor.On[errand]("errand")))
	read := func(item []byte) (value V, err error) {
		rows := new(app.Overlay)
		rows.Set(&app.Row{Name: app.ItemRow("things", "k"), Value: item})
		onErrand = func(t *actor.Turn[vault]) { value, _ = c.Get(t, "k") }
		_, err = typ.Handlers["errand"].Run(app.Input{Body: []byte("{}"), Rows: rows})
		return value, err
	}
	value, err := read(d.item)
	if swept, refused := typ.RewriteItem("things", d.item); (refused == nil) != (err == nil) {
		d.t.Errorf("a read gives %v, and the sweep %v", err, refused)
	} else if again, err := read(swept); refused == nil && (err != nil || app.IsOld(swept) || !reflect.DeepEqual(again, value)) {
		d.t.Errorf("%+v is read after the sweep as %+v, %v", value, again, err)
	}
	return value, err
}

// change has an old release read the item, and put it back.
func change[V any](d *depot, edit func(*V)) {
	d.t.Helper()
	old := d.item
	value, err := get[V](d)
	wantNoError(d.t, "changing", err)
	edit(&value)
	put(d, value)
	d.item = frozen.Replacing(old, d.item, reflect.TypeFor[V]())
}
