package clientjson

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/values"
)

type (
	unexportedCents struct {
		cents int `store:"cents"`
	}
	withheldCents struct {
		Cents int `json:"-" store:"cents"`
	}
)

func TestMessageWithAValueThatJSONLacksIsNotSent(t *testing.T) {
	type embedding struct{ withheldCents }
	for _, m := range []any{
		unexportedCents{900}, withheldCents{900}, embedding{withheldCents{900}},
		struct{ Fees []*unexportedCents }{[]*unexportedCents{{900}}}, map[string]withheldCents{"a": {900}},
	} {
		if body, err := EncodeRequest(m); !strings.Contains(fmt.Sprint(err), "ents would not") {
			t.Errorf("a %T is sent as %s, %v", m, body, err)
		}
	}
	for _, m := range []any{unexportedCents{}, withheldCents{}} {
		if _, err := EncodeRequest(m); err != nil {
			t.Errorf("a %T that has nothing there: %v", m, err)
		}
	}
}

func TestAnswerIsNotReadIntoATypeThatItCannotFill(t *testing.T) {
	for _, into := range []any{new(unexportedCents), new(map[string][]unexportedCents), new(struct{ unexportedCents })} {
		if err := DecodeResponse([]byte(`{}`), into); !strings.Contains(fmt.Sprint(err), ".cents") {
			t.Errorf("a %T is read with the error %v", into, err)
		}
	}
	if err := DecodeResponse([]byte(`{}`), new(withheldCents)); err != nil {
		t.Errorf("a field whose tag keeps it from readers: %v", err)
	}
}

type loadedBill struct {
	Net   int
	gross int `store:"-"`
}

func (b *loadedBill) Loaded() { b.gross = b.Net * 6 / 5 }

func TestAnswerIsLoaded(t *testing.T) {
	values.ByFields(reflect.TypeFor[loadedBill]())
	var bills []loadedBill
	if err := DecodeResponse([]byte(`[{"Net":100}]`), &bills); err != nil || bills[0].gross != 120 {
		t.Errorf("got %+v, %v", bills, err)
	}
}
