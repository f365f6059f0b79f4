package clientjson

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func repeated(element string) string {
	return "[" + strings.Repeat(element+",", maxSlowNumbers) + element + "]"
}

func TestParseFloatAgreesWithStrconv(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		digits := rapid.StringMatching(`-?[0-9]{1,3}(\.[0-9]{0,30})?`).Draw(t, "digits")
		for power := -350; power <= 350; power++ {
			for _, bits := range []int{32, 64} {
				text := fmt.Sprintf("%se%d", digits, power)
				got, err := parseFloat(text, bits)
				want, wantErr := strconv.ParseFloat(text, bits)
				if math.Float64bits(got) != math.Float64bits(want) || (err == nil) != (wantErr == nil) {
					t.Fatalf("%s in %d bits is %v, %v; want %v, %v", text, bits, got, err, want, wantErr)
				}
			}
		}
	})
}
