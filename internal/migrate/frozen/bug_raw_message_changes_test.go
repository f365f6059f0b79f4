package frozen

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/big"
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

// jsonForm is a binary state whose form is JSON.
type jsonForm[T any] struct{ V T }

func (j *jsonForm[T]) MarshalBinary() ([]byte, error)    { return json.Marshal(j) }
func (j *jsonForm[T]) UnmarshalBinary(data []byte) error { return json.Unmarshal(data, j) }

func wantExactly[T any](t *testing.T, value T) {
	t.Helper()
	var back T
	data, err := EncodeStateStamped(&value)
	if err = errors.Join(err, DecodeState(data, &back)); err != nil || !reflect.DeepEqual(value, back) {
		t.Errorf("%+v comes back as %+v, %v", value, back, err)
	}
	if again, _ := EncodeStateStamped(&back); !bytes.Equal(again, data) {
		t.Errorf("%q is saved again as %q", data, again)
	}
}

func TestBugRawMessageChanges(t *testing.T) {
	type raw = json.RawMessage
	for _, doc := range []raw{nil, raw("null"), raw(`{"name":"Smith & Sons"}`), raw(`{"name": "HELD"}`), raw("\n[\t1 , \"<\u2028\\u0026>\" ]\r\n")} {
		wantExactly(t, doc)
		wantExactly(t, omitting[raw]{doc})
		wantExactly(t, map[int][]raw{1: {doc, raw("null")}, 2: {nil, doc}})
		wantExactly(t, own[map[string]of[raw]]{map[string]of[raw]{"k": {doc}}})
		wantExactly(t, jsonForm[raw]{doc})
		wantExactly(t, gobbed[of[raw]]{of[raw]{doc}})
	}
	wantExactly(t, []json.Number{"", "0", "1.50"})
	wantExactly(t, of[big.Float]{})

	data, err := EncodeStamped(of[raw]{raw(`[ 1 ]`)})
	var grown struct {
		Note string
		V    *raw
	}
	if err = errors.Join(err, Decode(data, &grown)); err != nil || string(*grown.V) != `[ 1 ]` {
		t.Errorf("a later release reads %+v, %v", grown, err)
	}
}

func TestEditsGiveTheTextBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		some := rapid.SliceOf(rapid.SampledFrom([]byte(" \n\"\\u0&<1\xe2\x80\xa8")))
		written, text := some.Draw(t, "written"), some.Draw(t, "text")
		if got, ok := edited(written, editsFor(written, text)); !ok || !bytes.Equal(got, text) {
			t.Fatalf("got %q", got)
		}
	})
}
