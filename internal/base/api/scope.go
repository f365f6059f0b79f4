package api

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// Scope stands for the keys that a token sees, and is empty if it sees all. A cursor has passed over
// the others, so it carries its scope: under another, the pages would add up to a list that was never true.
type Scope string

// Scope is the same for the same prefixes in any order.
func (ps KeyPrefixes) Scope() Scope {
	if len(ps) == 0 {
		return ""
	}
	sum := sha256.Sum256(fmt.Appendf(nil, "%x", slices.Compact(slices.Sorted(slices.Values(ps)))))
	return Scope(hex.EncodeToString(sum[:8]))
}

// Bind makes a cursor of a place, which is in base64. The end of a list stays empty.
func (s Scope) Bind(place string) string {
	if s == "" || place == "" {
		return place
	}
	return place + "." + string(s)
}

// Unbind is the inverse of [Scope.Bind], and refuses a cursor of another scope.
func (s Scope) Unbind(cursor string) (place string, _ *Error) {
	if place = PlaceOf(cursor); s.Bind(place) != cursor {
		return "", Errorf(CodeInvalid, "this cursor is not for the key prefixes that the token has now, so actors could be missed; begin again without one")
	}
	return place, nil
}

// PlaceOf is a cursor without its scope.
func PlaceOf(cursor string) string {
	place, _, _ := strings.Cut(cursor, ".")
	return place
}
