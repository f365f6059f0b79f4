package limits_test

import (
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/keelhaul/keelhaul/internal/base/limits"
)

func FuzzCut(f *testing.F) {
	const limit = 16
	for _, unit := range []string{"a", "é", "€", "😀", "\xff", "a\xff", "\xf0\x9f"} {
		for n := range limit + 2 {
			f.Add(strings.Repeat(unit, n))
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		got := limits.Cut(text, limit)
		if len(got) > limit || !utf8.ValidString(got) || limits.Cut(got, limit) != got {
			t.Fatalf("%q became %q", text, got)
		}
		kept, marked := strings.CutSuffix(got, " [cut]")
		if utf8.ValidString(text) && got != text && (len(text) <= limit || !marked || kept == "" || !strings.HasPrefix(text, kept)) {
			t.Fatalf("%q became %q", text, got)
		}
	})
}
