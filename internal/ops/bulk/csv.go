package bulk

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode/utf8"
)

// Dialect is what the user has said of a CSV file. Whatever it leaves open, and matters, is an error that names the flag.
type Dialect struct {
	Skip    int               // lines above the header
	Rename  map[string]string // columns, to the message's fields
	Ignore  []string          // columns
	As      map[string]string // "text" or "json", for the columns of fields that take any JSON
	Decimal string            // "point" or "comma"
	Spaces  string            // around a text: "trim" or "keep"
}

// Rows reads CSV with a header.
func (f *File) Rows(l *Layout, d Dialect) Items {
	return func(yield func(Item, error) bool) {
		if err := f.rows(l, d, func(item Item) bool { return yield(item, nil) }); err != nil {
			yield(Item{}, err)
		}
	}
}

func (f *File) rows(l *Layout, d Dialect, yield func(Item) bool) error {
	header, separator, above, err := f.header(l.Key, d)
	if err != nil {
		return err
	}
	t, err := newTable(l, d, header, separator)
	if err != nil {
		return fmt.Errorf("line %d: %w", above, err)
	}
	bounded := &io.LimitedReader{R: f.text}
	r := csv.NewReader(bounded)
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = separator, -1, true
	r.TrimLeadingSpace = d.Spaces == "trim" && separator != '\t'
	for more := true; more; {
		bounded.N = maxRecord
		row, err := r.Read()
		var item Item
		switch broken, _ := errors.AsType[*csv.ParseError](err); {
		case broken != nil && (broken.Line > broken.StartLine || bounded.N == 0): // where the next row begins is anybody's guess
			return fmt.Errorf("line %d: a quote is not closed, or not where its cell ends, so no later row can be read", above+broken.StartLine)
		case broken != nil:
			item = Item{Line: above + broken.Line, Flaw: errors.New(`it has a stray quote: put quotes around the whole cell, with no space before them, and double those within`)}
		case bounded.N == 0:
			return fmt.Errorf("a row: %w", errLongLine)
		case err == io.EOF:
			return nil
		case err != nil:
			return err
		case isBlank(row) || t.isHeader(row):
			continue
		default:
			item.Line, _ = r.FieldPos(0)
			item.Line += above
			item.Flaw = t.read(&item, row)
		}
		more = yield(item)
	}
	return nil
}

const separators = ",;\t|"

// header reads up to the names of the columns, and returns their line's number too. The separator is the one that gives the key a column.
func (f *File) header(key string, d Dialect) (names []string, separator rune, number int, err error) {
	var line []byte
	for number <= d.Skip || len(bytes.Trim(line, separators+" \r\n")) == 0 || bytes.HasPrefix(line, []byte("sep=")) {
		number++
		if line, err = f.line(); err == io.EOF {
			return nil, 0, 0, errors.New("the file has no header")
		} else if err != nil {
			return nil, 0, 0, fmt.Errorf("line %d: %w", number, err)
		}
	}
	if line = bytes.TrimRight(line, "\r\n"); bytes.IndexByte(line, '\r') >= 0 {
		return nil, 0, 0, errBareReturns
	} else if !utf8.Valid(line) {
		return nil, 0, 0, fmt.Errorf("line %d: %w", number, errNotUTF8)
	}
	for _, separator := range separators {
		r := csv.NewReader(bytes.NewReader(line))
		r.Comma, r.TrimLeadingSpace = separator, separator != '\t'
		names, _ := r.Read()
		for i := range names {
			names[i] = strings.TrimSpace(names[i])
		}
		if d.find(names, key) >= 0 {
			return names, separator, number, nil
		}
	}
	return nil, 0, 0, fmt.Errorf("line %d should be a header with the column %q, and is %.100q; name the key's column with --key-field, or pass over a title with --skip N", number, key, line)
}

func isBlank(row []string) bool {
	return !slices.ContainsFunc(row, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}
