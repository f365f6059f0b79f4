package actor

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/values"
	"github.com/keelhaul/keelhaul/internal/values/clientjson"
)

// checkOpen reports a message that clients may send, and that JSON cannot fill.
func checkOpen(h *app.Handler, message *place) error {
	for _, form := range message.forms() {
		if err := clientjson.CheckReadable(form); err != nil && h.Open {
			return err
		}
	}
	return nil
}

// readsBodies gives a handler what the host needs to know of a client's body before the turn.
func readsBodies(h *app.Handler, message *place) {
	forms := message.forms()
	h.EarlierForms = forms[1:]
	h.Decoded = func(body []byte) (size int) {
		for _, form := range forms {
			size += clientjson.DecodedSize(form, body)
		}
		return size
	}
	if slices.ContainsFunc(forms, clientjson.HasUnmarshalers) {
		h.Unmarshals = true
		if slices.ContainsFunc(forms, clientjson.HasBigNumbers) {
			h.Vast = clientjson.HasVastExponents
		}
	}
}

// decodeRequest reads a client's body. A field that the message does not have is an error:
// it may be a misspelling, and the field that was meant would be applied as zero.
func decodeRequest[M any](body []byte, m *M, earlier []values.Conversion, ignoreUnknown bool) error {
	if string(body) == "null" && reflect.TypeFor[M]().Kind() == reflect.Struct {
		return errors.New("the message is null: send an object")
	}
	decode := clientjson.DecodeAnyForm
	if ignoreUnknown {
		decode = clientjson.DecodeKnown
	}
	err := decode(body, m, earlier)
	// The sender knows the JSON, and has no use for the names of Go types.
	if mismatch, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		if mismatch.Field == "" {
			return fmt.Errorf("the message cannot be a JSON %s", mismatch.Value)
		}
		return fmt.Errorf("the field %q takes %v, not a JSON %.60s", mismatch.Field, mismatch.Type.Kind(), mismatch.Value)
	} else if unknown, ok := errors.AsType[*clientjson.UnknownField](err); ok {
		return fmt.Errorf("the message has no place for the field %.64q: see /openapi.json, and upgrade all nodes before you send a new field", unknown.Name)
	}
	return err
}
