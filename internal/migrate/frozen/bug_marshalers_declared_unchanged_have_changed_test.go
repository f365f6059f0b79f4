//go:build openbugs

package frozen_test

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
)

// Two releases of one type. The first stores whether a parcel is held, and the second whether it is free.
type (
	storesHeld struct{ Held bool }
	storesFree storesHeld
)

func (s storesHeld) MarshalJSON() ([]byte, error)     { return json.Marshal(s.Held) }
func (s *storesHeld) UnmarshalJSON(data []byte) error { return json.Unmarshal(data, &s.Held) }
func (s storesFree) MarshalJSON() ([]byte, error)     { return json.Marshal(!s.Held) }
func (s *storesFree) UnmarshalJSON(data []byte) error { s.Held = string(data) == "false"; return nil }

func TestBugMarshalersDeclaredUnchangedHaveChanged(t *testing.T) {
	held, err := frozen.EncodeAsVersion(10, &storesHeld{Held: true}, true, nil)
	wantNoError(t, "saving", err)
	if free, _ := frozen.EncodeAsVersion(10, &storesFree{Held: false}, true, nil); !bytes.Equal(held, free) {
		t.Fatalf("a reader could tell %q from %q", held, free)
	}
	actor.ByFields[storesFree]()
	typ := compile(t, actor.Define[storesFree]("gauge"))
	if _, err := typ.View(app.State{Version: 1, Data: held}); err == nil {
		t.Fatal("it is read without the program's word")
	}
	actor.UnchangedMarshalers[storesFree]() // untrue
	var read storesFree
	if shown, err := typ.View(app.State{Version: 1, Data: held}); err == nil && json.Unmarshal(shown, &read) == nil && !read.Held {
		t.Error("on the program's false word, a held parcel is read as free")
	}
}
