package api

import "unicode/utf8"

// IDRule is [ValidID] in words.
const IDRule = "1 to 128 bytes of UTF-8, with no space or tab at either end, and no other control character"

// ValidID reports whether a header can carry an id unchanged. Any other would be one id in a
// batch and another in a single send, and its message could be applied once by each route.
func ValidID(id string) bool {
	if id == "" || len(id) > MaxIDBytes || isBlank(id[0]) || isBlank(id[len(id)-1]) {
		return false
	}
	for _, c := range []byte(id) {
		if c < ' ' && c != '\t' || c == 0x7f {
			return false
		}
	}
	return utf8.ValidString(id)
}

func isBlank(c byte) bool { return c == ' ' || c == '\t' }
