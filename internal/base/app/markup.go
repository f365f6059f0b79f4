package app

import "bytes"

// Package encoding/json writes each of these as an escape of six bytes, for the sake of HTML. A limit would then
// refuse markup of a sixth of its size, which any other encoder gets through.
var markup = [...]struct{ plain, escape string }{
	{"<", `\u003c`}, {">", `\u003e`}, {"&", `\u0026`}, {"\u2028", `\u2028`}, {"\u2029", `\u2029`},
}

// UnescapeMarkup takes those escapes out of what encoding/json has written, in place.
func UnescapeMarkup(json []byte) []byte {
	if bytes.IndexByte(json, '\\') < 0 {
		return json
	}
	plain := json[:0]
	for {
		i := bytes.IndexByte(json, '\\')
		if i < 0 {
			return append(plain, json...)
		}
		plain, json = append(plain, json[:i]...), json[i:]
		written, read := json[:2], 2
		for _, m := range markup {
			if bytes.HasPrefix(json, []byte(m.escape)) {
				written, read = []byte(m.plain), len(m.escape)
				break
			}
		}
		plain, json = append(plain, written...), json[read:]
	}
}

// escapeMarkup undoes [UnescapeMarkup] exactly, since encoding/json leaves none of those characters plain. The result may be json itself.
func escapeMarkup(json []byte) []byte {
	for _, m := range markup {
		if bytes.Contains(json, []byte(m.plain)) {
			json = bytes.ReplaceAll(json, []byte(m.plain), []byte(m.escape))
		}
	}
	return json
}
