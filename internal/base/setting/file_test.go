package setting

import "testing"

// With U+FFFD in place of the damage, two keys or two ids in a body would become one.
func TestDamagedTextIsNotMended(t *testing.T) {
	for saved, want := range map[string]string{
		"\xff\xfea\x00\x3d\xd8b\x00": "\xff\xfea\x00\x3d\xd8b\x00", // half a pair
		"\xfe\xff\x00a\xde\x00":      "\xfe\xff\x00a\xde\x00",
		"\xff\xfea\x00b":             "\xff\xfea\x00b", // cut short
		"\xef\xbb\xbfa\xe9":          "a\xe9",
		"\xff\xfe\x3d\xd8\x00\xde":   "\U0001f600",
		"\xfe\xff\x00a\xff\xfd":      "a\ufffd",
		"\xff\xfe":                   "",
		"":                           "",
	} {
		if got := string(Decode([]byte(saved))); got != want {
			t.Errorf("%q is read as %q, want %q", saved, got, want)
		}
	}
}
