package setting

import (
	"fmt"
	"strings"
	"testing"
)

// reads wants each text to give a value or, after "!", an error with those words.
func reads[T any](t *testing.T, read func(string) (T, error), cases map[string]string) {
	t.Helper()
	for text, want := range cases {
		got, err := read(text)
		if cause, refused := strings.CutPrefix(want, "!"); refused != (err != nil) || refused && !strings.Contains(err.Error(), cause) || !refused && fmt.Sprint(got) != want {
			t.Errorf("%q gives %v, %v; want %s", text, got, err, want)
		}
	}
}

func TestNumbers(t *testing.T) {
	reads(t, Int, map[string]string{
		"010": "10", "-008": "-8", "00": "0", "0_10": "10", " 3\r": "3", "1_000": "1000", "0x10": "16",
		"1,000": "!whole", "1.000": "!whole", "5k": "!whole", "": "!whole",
	})
	reads(t, Uint, map[string]string{"0100": "100", "18446744073709551615": "18446744073709551615", "-1": "!without a sign"})
	reads(t, Float, map[string]string{".5 ": "0.5", "0,5": "!0.25", "5%": "!number", "NaN": "!number", "inf": "!number"})
}

func TestBooleans(t *testing.T) {
	reads(t, Bool, map[string]string{"Yes": "true", "ON\r": "true", "T": "true", "no": "false", "off": "false", "0": "false", "": "!true or false"})
}

func TestDurations(t *testing.T) {
	reads(t, Duration, map[string]string{
		"7d": "168h0m0s", "1d12h": "36h0m0s", "1.5h\n": "1h30m0s", "0": "0s",
		"30": "!unit", "1d2": "!unit", "1.5d": "!unit", "6M": "!unit", "6mo": "!unit", "999999d": "!unit", "-1s": "!negative",
	})
}

func TestLiterals(t *testing.T) {
	reads(t, func(text string) (string, error) { return "", CheckLiteral(text) }, map[string]string{
		"": "", "/My Disk/o'neil~": "", "/mnt/c$/data": "", "[::1]:7400": "",
		"a ": "!space", "/data\r": "!line end", "\u00a0a": "!space", "a\u200b": "!invisible", `"/data"`: "!quotes", "“a”": "!quotes",
		"$(ZONE)": "!variable", "eu-${ZONE}": "!variable", "/data/$HOSTNAME": "!variable", "~/data": "!whole path",
	})
}
