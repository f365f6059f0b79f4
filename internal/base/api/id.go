package api

import (
	"strings"
	"unicode/utf8"
)

// IDRule is [ValidID] in words.
const IDRule = "1 to 128 bytes of UTF-8, with no space or tab at either end, and no other control character"

// ValidID reports whether a header can carry an id unchanged. Any other would be one id in a
// batch and another in a single send, and its message could be applied once by each route.
func ValidID(id string) bool {
	return id != "" && len(id) <= MaxIDBytes && utf8.ValidString(id) && strings.Trim(id, " \t") == id &&
		!strings.ContainsFunc(id, func(r rune) bool { return r < ' ' && r != '\t' || r == 0x7f })
}
