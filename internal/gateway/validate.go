package gateway

import (
	"bytes"
	"maps"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
	"github.com/keelhaul/keelhaul/internal/base/ident"
)

func invalid(format string, args ...any) *api.Error {
	return api.Errorf(api.CodeInvalid, format, args...)
}

func tooLarge(what string, limit int) *api.Error {
	return api.Errorf(api.CodeTooLarge, "%s is over the limit of %d bytes", what, limit)
}

// optionalHeader returns "" only if the header, named in canonical form, is absent.
func optionalHeader(h http.Header, name string) (string, *api.Error) {
	switch values := h[name]; {
	case len(values) == 0:
		return "", nil
	case len(values) > 1 || values[0] == "":
		return "", invalid("the header %s must have exactly one value, which is not empty", name)
	default:
		return values[0], nil
	}
}

// catalog checks addresses against the program's actor types.
type catalog struct{ Types app.Registry }

func (g catalog) checkType(name string) (*app.Type, *api.Error) {
	if typ := g.Types[name]; typ != nil {
		return typ, nil
	}
	return nil, api.Errorf(api.CodeUnknownType, "there is no actor type %.64q; this program has %q", name, slices.Sorted(maps.Keys(g.Types)))
}

func (g catalog) checkActor(a ident.Actor) (*app.Type, *api.Error) {
	typ, err := g.checkType(a.Type)
	if err != nil {
		return nil, err
	}
	return typ, checkKey(a.Key)
}

func checkKey(key string) *api.Error {
	if !ident.ValidKey(key) {
		return invalid("a key is 1 to %d bytes of UTF-8, and %.40q, of %d bytes, is not", ident.MaxKeyBytes, key, len(key))
	}
	return nil
}

// checkAddress checks that an actor has such a message, and takes it from clients.
func (g catalog) checkAddress(a ident.Actor, message string) *api.Error {
	typ, err := g.checkActor(a)
	if err != nil {
		return err
	}
	switch handler := typ.Handlers[message]; {
	case handler == nil && message == api.EraseMessage:
	case handler == nil:
		return api.Errorf(api.CodeUnknownMessage, "%s has no message %.64q; clients may send %q", typ.Name, message, openMessages(typ))
	case !handler.Open:
		return api.Errorf(api.CodeForbidden, "%s takes %q only from actors and timers", typ.Name, message)
	}
	return nil
}

// checkEnvelope checks all of a send but its body.
func (g *Gateway) checkEnvelope(x *exchange, s *api.Send) *api.Error {
	if err := x.needSend(s); err != nil {
		return err
	}
	switch s.Rejection = (catalog{g.Types}).checkAddress(s.Actor(), s.Message); {
	case s.Rejection != nil && (g.Receipts == nil || !mayHaveBeenTaken(s)):
		return s.Rejection
	case !api.ValidID(s.ID):
		return invalid("a send needs an id (%s), the same on every attempt: %s", api.HeaderID, api.IDRule)
	case s.Retries != "" && !api.ValidID(s.Retries):
		return invalid("retries (%s) must be an id: %s", api.HeaderRetries, api.IDRule)
	case s.Retries != "" && g.Speaks != nil && !g.Speaks(api.RetriesVersion):
		return api.Errorf(api.CodeUnavailable, "not every host heeds %s before cluster version %d; "+
			"finish the upgrade, and retry with the same id", api.HeaderRetries, api.RetriesVersion)
	}
	if err := checkAfter(s); err != nil {
		return err
	}
	if !validTrace(s.Trace) {
		s.Trace = "" // as W3C Trace Context asks: a bad trace is dropped, and fails nothing
	}
	return nil
}

var (
	errAfterID    = invalid("after (%s) must be an id: %s", api.HeaderAfter, api.IDRule)
	errAfterCount = invalid("after (%s) names at most %d ids", api.HeaderAfter, api.MaxAfter)
)

// setAfter takes the ids of a list, or of as many header lines. A comma is part of an id.
func setAfter(s *api.Send, ids []string) *api.Error {
	switch s.After, s.MoreAfter = "", nil; {
	case len(ids) > api.MaxAfter:
		return errAfterCount
	case slices.Contains(ids, ""):
		return errAfterID
	case len(ids) > 1:
		s.After, s.MoreAfter = ids[0], slices.Clone(ids[1:])
	case len(ids) == 1:
		s.After = ids[0]
	}
	return nil
}

func checkAfter(s *api.Send) *api.Error {
	if s.After == "" {
		return nil
	}
	for _, ids := range [][]string{{s.After}, s.MoreAfter} {
		for _, id := range ids {
			if !api.ValidID(id) {
				return errAfterID
			} else if id == s.ID {
				return invalid("a message cannot come after itself: after (%s) names an earlier message's id", api.HeaderAfter)
			}
		}
	}
	return nil
}

func openMessages(typ *app.Type) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(typ.Handlers)), func(name string) bool { return !typ.Handlers[name].Open })
}

// validTrace checks a traceparent's length and alphabet: enough to store it safely.
func validTrace(s string) bool {
	return len(s) == 55 && strings.Trim(s, "0123456789abcdef-") == ""
}

// normalize checks a body and rewrites it, in place, without spaces or needless
// escapes. A retry is recognised by its bytes, and must not be taken for another
// message because it passed through another encoder or came in a batch.
//
// Text that is not Unicode is rejected. Decoding would replace it with U+FFFD,
// and two different names could then become one.
func normalize(body []byte) ([]byte, *api.Error) {
	if len(body) == 0 {
		return nil, invalid("the body is empty: send the message as JSON, or {} if it has no fields")
	}
	if len(body) > api.MaxBodyBytes {
		return nil, tooLarge("the message", api.MaxBodyBytes)
	}
	value := jsontext.Value(api.TrimBOM(body))
	if err := value.Format(jsontext.AllowDuplicateNames(true)); err != nil {
		return nil, notJSON("the body", err)
	}
	if api.TooDeep(value) {
		return nil, invalid("the body nests more than %d levels deep", api.MaxBodyDepth)
	}
	if cap(value) > len(value)+len(value)/8+slack {
		return bytes.Clone(value), nil // a body is charged by its length, here and at its host
	}
	return value, nil
}

// slack is the unused room behind a body that the cost of its send covers.
const slack = 256

func notJSON(what string, err error) *api.Error {
	return invalid("%s is not valid JSON: %.200s", what, strings.TrimPrefix(err.Error(), "jsontext: "))
}
