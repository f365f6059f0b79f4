package limits

import (
	"strings"
	"unicode/utf8"
)

// cutMark ends a text that was cut.
const cutMark = " [cut]"

// Cut makes any bytes into UTF-8 of at most limit bytes, for a text that only people
// read. It keeps the beginning, and leaves alone a text that is already fit.
func Cut(text string, limit int) string {
	if !utf8.ValidString(text) {
		text = strings.ToValidUTF8(text, string(utf8.RuneError))
	}
	if len(text) <= limit {
		return text
	}
	end := limit - len(cutMark)
	for !utf8.RuneStart(text[end]) {
		end--
	}
	return text[:end] + cutMark // a copy, so the long text can be freed
}
