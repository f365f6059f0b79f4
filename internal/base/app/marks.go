package app

import "bytes"

// Unmarked returns stored JSON without its stamp, and without the spaces and tabs that say what Go type a string came from.
// They are no part of the value, and another release may place them differently. So nothing that
// must be the same for equal JSON, such as a call's key, may see them. For the same reason its markup
// is escaped, as some releases have stored it. The result may be data itself.
func Unmarked(data []byte) []byte {
	data = escapeMarkup(Unstamped(data))
	if !bytes.Contains(data, []byte(` "`)) && bytes.IndexByte(data, '\t') < 0 {
		return data
	}
	bare := make([]byte, 0, len(data))
	quoted, escaped := false, false
	for _, c := range data {
		switch {
		case escaped:
			escaped = false
		case c == '"':
			quoted = !quoted
		case quoted:
			escaped = c == '\\'
		case c == ' ' || c == '\t':
			continue
		}
		bare = append(bare, c)
	}
	return bare
}
