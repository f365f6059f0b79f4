package bulk

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

// cells reads the values in a CSV file. It refuses whatever could mean two things.
type cells struct {
	Dialect
	separator rune
	mark      byte // the decimal one, once a number has shown it
}

var (
	// rounded is how a spreadsheet saves a long number that it was not told is a text.
	rounded = regexp.MustCompile(`^\d([.,]\d+)?E\+\d+$`)
	// floated is how pandas and R save a whole number among gaps, or a round one.
	floated = regexp.MustCompile(`^-?(\d+[.,]0+|\d([.,]\d+)?e\+\d+)$`)
	// grouped may be thousands, or have three decimals.
	grouped = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}[.,]\d{3}$`)
	decimal = regexp.MustCompile(`^(?:\+|(-))?0*(\d+)?(\.\d+)?([eE][-+]?\d+)?$`)
)

// wordsForNothing are what databases, spreadsheets, pandas, R and scripts write where a value is missing.
var wordsForNothing = []string{
	"NULL", "null", "Null", "(null)", `\N`, "NA", "<NA>", "N/A", "n/a", "NaN", "nan", "NaT", "None", "nil", "<nil>", "undefined",
	"#N/A", "#REF!", "#VALUE!", "#NAME?", "#NULL!", "#NUM!", "#DIV/0!", "#SPILL!", "#CALC!", "#ERROR!",
}

// name reads a key, or a part of an id.
func (c cells) name(column, cell string) (string, error) {
	cell, err := c.text(cell)
	if strings.Contains(cell, "E+") && rounded.MatchString(cell) {
		return "", fmt.Errorf("%q is a number that a spreadsheet has rounded: export that column again, as text", cell)
	} else if strings.ContainsAny(cell, ".,+") && floated.MatchString(cell) && lookUp(c.As, column) != "text" {
		return "", fmt.Errorf("%.40q may be a whole number that was saved as a float, and would then count as another: save it as an integer, or use --as '%s=text' to take it as it stands", cell, column)
	} else if slices.Contains(wordsForNothing, cell) && lookUp(c.As, column) != "text" {
		return "", fmt.Errorf("%q may stand for a missing value, and all such rows would then count as one: "+
			"fill it in, or use --as '%s=text' to take it as it stands", cell, column)
	}
	return cell, err
}

func (c cells) text(cell string) (string, error) {
	switch trimmed := strings.TrimSpace(cell); {
	case len(trimmed) == len(cell) || c.Spaces == "keep":
		return cell, nil
	case c.Spaces == "trim":
		return trimmed, nil
	}
	return "", fmt.Errorf("%.40q has space at one end: use --spaces trim or --spaces keep", cell)
}

var errEmptyCell = errors.New("it is empty, and the field is not optional")

// appendCell appends a cell as the JSON that its member takes.
func (c *cells) appendCell(out []byte, m *member, cell string) ([]byte, error) {
	isTime := m.schema.Format == "date-time"
	if m.kind == "string" && !isTime {
		text, err := c.text(cell)
		out, _ = jsontext.AppendQuote(out, text)
		return out, err
	}
	switch cell = strings.TrimSpace(cell); {
	case cell == "":
		return nil, errEmptyCell
	case isTime:
		return appendTime(out, cell)
	case m.kind == "integer":
		return appendInteger(out, cell)
	case m.kind == "number":
		return c.appendNumber(out, cell)
	case m.kind == "boolean":
		value, err := strconv.ParseBool(cell)
		if err != nil {
			return nil, fmt.Errorf("%.40q is neither true nor false", cell)
		}
		return strconv.AppendBool(out, value), nil
	case !jsontext.Value(cell).IsValid():
		return nil, fmt.Errorf("%.40q is not JSON", cell)
	}
	return append(out, cell...), nil
}

// appendTime takes RFC 3339, and what databases write in its place.
func appendTime(out []byte, cell string) ([]byte, error) {
	for _, zone := range []string{"Z07:00", "Z0700", "Z07"} {
		if t, err := time.Parse("2006-01-02T15:04:05"+zone, strings.Replace(cell, " ", "T", 1)); err == nil {
			return jsontext.AppendQuote(out, t.Format(time.RFC3339Nano))
		}
	}
	return nil, fmt.Errorf("%.40q is not a time with its zone, such as 2027-01-31T14:30:00Z", cell)
}

// appendInteger takes 900.0 too. It takes no exponent, behind which a spreadsheet may have dropped digits.
func appendInteger(out []byte, cell string) ([]byte, error) {
	digits := cell
	if i := strings.IndexAny(cell, ".,"); i >= 0 && (cell[i+1:] == "0" || cell[i+1:] == "00") {
		digits = cell[:i]
	}
	if n, err := strconv.ParseInt(digits, 10, 64); err == nil {
		return strconv.AppendInt(out, n, 10), nil
	} else if n, err := strconv.ParseUint(digits, 10, 64); err == nil {
		return strconv.AppendUint(out, n, 10), nil
	}
	return nil, fmt.Errorf("%.40q is not a whole number of up to 64 bits, in plain digits", cell)
}

// appendNumber keeps every digit.
func (c *cells) appendNumber(out []byte, cell string) ([]byte, error) {
	number, hasComma := strings.Replace(cell, ",", ".", 1), strings.Contains(cell, ",")
	switch {
	case c.Decimal == "" && (hasComma || c.separator != ',' || c.mark != '.') && grouped.MatchString(cell):
		return nil, fmt.Errorf("%.40q may have decimals or thousands: use --decimal comma or --decimal point", cell)
	case c.Decimal == "comma" && strings.Contains(cell, "."), c.Decimal == "point" && hasComma:
		number = ""
	}
	parts := decimal.FindStringSubmatch(number)
	if parts == nil || !strings.ContainsAny(strings.TrimSuffix(number, parts[4]), "0123456789") {
		return nil, fmt.Errorf("%.40q is not a plain number, without a unit or marks for thousands", cell)
	} else if parts[2] == "" {
		parts[2] = "0"
	}
	if i := strings.IndexAny(cell, ".,"); i >= 0 {
		if c.mark = cmp.Or(c.mark, cell[i]); c.mark != cell[i] {
			return nil, fmt.Errorf("%.40q has another decimal mark than an earlier number: use --decimal comma or --decimal point", cell)
		}
	}
	return append(out, strings.Join(parts[1:], "")...), nil
}
