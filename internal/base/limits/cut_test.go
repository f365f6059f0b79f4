package limits_test

import (
	"runtime"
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

func TestCutCopiesNoMoreThanItKeeps(t *testing.T) {
	text := strings.Repeat("a\xff", 8<<20)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	limits.Cut(text, 100)
	runtime.ReadMemStats(&after)
	if copied := after.TotalAlloc - before.TotalAlloc; copied > 1<<20 {
		t.Errorf("it allocated %d bytes", copied)
	}
}
