// Package setting reads values as people type them, and files as their editors save them. What has one
// meaning is understood, and the rest is refused with its cause. Errors go on from the setting's name.
package setting

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// unseen is true of spaces, the ends of lines, and marks without width, such as that of the byte order.
func unseen(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }

// Trim drops what cannot be seen from both ends.
func Trim(text string) string { return strings.TrimFunc(text, unseen) }

// List splits names or addresses at commas, spaces and the ends of lines.
func List(texts ...string) []string {
	return strings.FieldsFunc(strings.Join(texts, ","), func(r rune) bool { return r == ',' || unseen(r) })
}

// Bool reads the words of Go, of YAML and of systemd.
func Bool(text string) (bool, error) {
	switch strings.ToLower(Trim(text)) {
	case "true", "t", "yes", "y", "on", "1":
		return true, nil
	case "false", "f", "no", "n", "off", "0":
		return false, nil
	}
	return false, errors.New("must be true or false")
}

var leadingZeros = regexp.MustCompile(`^([+-]?)0[0_]*(\d)`)

// Int reads a whole number. 010 is ten, which Go and YAML would take for eight.
func Int(text string) (int64, error) {
	n, err := strconv.ParseInt(leadingZeros.ReplaceAllString(Trim(text), "$1$2"), 0, 64)
	if err != nil {
		return 0, errors.New("must be a whole number, such as 5000")
	}
	return n, nil
}

// Uint is [Int] for a number that cannot be negative.
func Uint(text string) (uint64, error) {
	n, err := strconv.ParseUint(leadingZeros.ReplaceAllString(Trim(text), "$1$2"), 0, 64)
	if err != nil {
		return 0, errors.New("must be a whole number without a sign, such as 5000")
	}
	return n, nil
}

// Float reads a finite number.
func Float(text string) (float64, error) {
	n, err := strconv.ParseFloat(Trim(text), 64)
	if err != nil || math.IsNaN(n) || math.IsInf(n, 0) {
		return 0, errors.New("must be a number, such as 5000 or 0.25")
	}
	return n, nil
}

var leadingDays = regexp.MustCompile(`^(\d{1,6})d(\d.*)?$`)

// Duration reads a length of time that is not negative. It may begin with whole days, of 24 hours each.
func Duration(text string) (time.Duration, error) {
	text = Trim(text)
	if parts := leadingDays.FindStringSubmatch(text); parts != nil {
		days, _ := strconv.Atoi(parts[1])
		text = strconv.Itoa(24*days) + "h" + parts[2]
	}
	d, err := time.ParseDuration(text)
	if err != nil {
		return 0, errors.New("must be a time with its unit, such as 500ms, 90s, 5m, 12h or 7d")
	} else if d < 0 {
		return 0, errors.New("cannot be negative")
	}
	return d, nil
}

var (
	quoted     = regexp.MustCompile(`^["'“”‘’]`)
	unexpanded = regexp.MustCompile(`\$[({]|(^|/)\$[A-Za-z_]`)
)

// CheckLiteral refuses a name, an address or a path that was written for a shell, and met none. It is not
// mended, because a node may already have its data in the folder of that very name.
func CheckLiteral(text string) error {
	flaw := shellSyntax(text)
	if flaw == nil {
		return nil
	} else if _, err := os.Lstat(text); err != nil {
		return flaw
	}
	path, _ := filepath.Abs(text) // it has just been found
	return fmt.Errorf("%w. But first move %q, which exists, to the corrected path, or what it holds is left behind", flaw, path)
}

func shellSyntax(text string) error {
	switch {
	case text != Trim(text):
		return errors.New("begins or ends with a space, a line end or an invisible mark; take that out")
	case quoted.MatchString(text):
		return errors.New("has quotes that no shell has removed; take them out")
	case unexpanded.MatchString(text):
		return errors.New("has a variable that nothing has filled in; write its value")
	case text == "~" || strings.HasPrefix(text, "~/"):
		return errors.New("has a ~ that no shell has filled in; write the whole path")
	}
	return nil
}
