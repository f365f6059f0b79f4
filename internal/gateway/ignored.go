package gateway

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/app"
)

// normalizeFor is [normalize], but takes half a surrogate pair in a text that the handler passes over. A sender
// that cuts a text within an emoji writes that. It becomes U+FFFD, so that every stored body is still Unicode.
func normalizeFor(h *app.Handler, body []byte) ([]byte, *api.Error) {
	normal, refusal := normalize(body)
	if refusal == nil || refusal.Code != api.CodeInvalid || h.PassesOver == nil || !utf8.Valid(body) {
		return normal, refusal
	}
	body = api.TrimBOM(body)
	dec := jsontext.NewDecoder(bytes.NewBuffer(body), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	var mended, text []byte
	for copied := 0; dec.StackDepth() <= api.MaxBodyDepth; {
		if dec.PeekKind() != '"' {
			if _, err := dec.ReadToken(); err != nil {
				return normalize(append(mended, body[copied:]...))
			}
			continue
		}
		quoted, err := dec.ReadValue()
		if err != nil {
			break
		} else if text, err = jsontext.AppendUnquote(text[:0], quoted); err == nil {
			continue
		}
		end, at := int(dec.InputOffset()), dec.StackPointer()
		if len(at) > maxMendedPointer || string(at) == h.IDFrom || string(at) == h.KeyFrom || !h.PassesOver(slices.Collect(at.Tokens())) {
			break
		}
		mended, _ = jsontext.AppendQuote(append(mended, body[copied:end-len(quoted)]...), text)
		copied = end
	}
	return nil, refusal
}

// maxMendedPointer bounds the work for each text, or one body could take time by the square of its length.
const maxMendedPointer = 512
