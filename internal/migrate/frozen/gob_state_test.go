package frozen_test

import (
	"bytes"
	"encoding/gob"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/migrate/frozen"
)

type inGob[T any] struct{ V T }

func (g *inGob[T]) MarshalBinary() ([]byte, error) {
	var form bytes.Buffer
	err := gob.NewEncoder(&form).Encode(g.V)
	return form.Bytes(), err
}

func (g *inGob[T]) UnmarshalBinary(form []byte) error {
	return gob.NewDecoder(bytes.NewReader(form)).Decode(&g.V)
}

func TestBugGobStateCannotDropAField(t *testing.T) {
	type (
		before  struct{ Name, Fax string }
		dropped struct {
			Name string
			Fax  actor.Dropped `json:",omitzero"`
		}
		advised struct {
			Name   string
			OldFax actor.Dropped `json:"Fax,omitzero"`
		}
	)
	data, err := frozen.EncodeStateStamped(&inGob[before]{before{"ada", "555"}})
	wantNoError(t, "saving", err)
	stored := app.State{Version: 1, Data: data}
	if _, err = compile(t, actor.Define[inGob[dropped]]("gauge")).View(stored); err == nil || !strings.Contains(err.Error(), "a new Go name") {
		t.Errorf("the error does not say what to do: %v", err)
	}
	actor.UnchangedMarshalers[inGob[advised]]()
	_, err = compile(t, actor.Define[inGob[advised]]("gauge")).View(stored)
	wantNoError(t, "following that advice", err)
}
