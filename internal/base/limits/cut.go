package limits

import (
	"strings"
	"unicode/utf8"
)

// cutMark ends a text that was cut.
const cutMark = " [cut]"

// Cut makes any bytes into UTF-8 of at most limit bytes, for a text that only people
// read. It keeps the beginning, and leaves alone a text that is already fit.
// Its work is in proportion to the limit, however long the text.
func Cut(text string, limit int) string {
	whole := len(text) <= limit+utf8.UTFMax
	if !whole {
		text = text[:limit+utf8.UTFMax]
	}
	if !utf8.ValidString(text) {
		text = strings.ToValidUTF8(text, string(utf8.RuneError))
	}
	if whole && len(text) <= limit {
		return text
	}
	end := min(limit-len(cutMark), len(text))
	for end < len(text) && !utf8.RuneStart(text[end]) {
		end--
	}
	return text[:end] + cutMark // a copy, so the long text can be freed
}
