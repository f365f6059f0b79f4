package api

import (
	"strings"
	"testing"
)

func TestParseAttempt(t *testing.T) {
	for _, want := range []Attempt{{"k3x9", 1, false}, {"settle", 1<<64 - 1, true}} {
		if got, err := ParseAttempt(want.String()); got != want || err != nil {
			t.Errorf("%q gives %v, %v", want, got, err)
		}
	}
	for _, bad := range []string{"a", "a 0", "a -1", " 1", "a b 1", "a 1 more", "a settle", "\xff 1", strings.Repeat("a", 65) + " 1"} {
		if _, err := ParseAttempt(bad); err == nil {
			t.Errorf("%q is taken", bad)
		}
	}
}
