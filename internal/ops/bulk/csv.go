package bulk

import (
	"bufio"
	"bytes"
	"cmp"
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
	// OneHeader says that no files were joined, so that every later row is data, and a bad line holds none back.
	OneHeader bool
}

// Rows reads CSV with a header.
func (f *File) Rows(l *Layout, d Dialect) Items {
	return func(yield func(Item, error) bool) {
		out := &delay{length: d.Skip, oneHeader: d.OneHeader, yield: yield}
		if d.OneHeader {
			out.length = 0
		}
		err := f.rows(l, d, out)
		if !out.release(0) {
			return
		}
		if err := errors.Join(out.errUnsent(), err); err != nil {
			yield(Item{}, err)
		}
	}
}

func (f *File) rows(l *Layout, d Dialect, out *delay) error {
	header, separator, above, err := f.header(l.Key, d)
	if err != nil {
		return err
	}
	t, err := newTable(l, d, header, separator)
	if err != nil {
		return fmt.Errorf("line %d: %w", above, err)
	}
	var ends lineEnds
	bounded := &io.LimitedReader{R: io.TeeReader(f.text, &ends)}
	text := bufio.NewReader(bounded) // which the reader of CSV takes for its own
	r := csv.NewReader(text)
	r.Comma, r.FieldsPerRecord, r.ReuseRecord = separator, -1, true
	r.TrimLeadingSpace = d.Spaces == "trim" && separator != '\t'
	for more, marked := true, false; more; {
		bounded.N = maxRecord
		if head, _ := text.Peek(len(byteOrderMark)); string(head) == byteOrderMark { // files may have been joined
			_, _ = text.Discard(len(head))
			marked = true
		}
		row, err := r.Read()
		raw := bytes.Trim(ends.take(text.Buffered()), "\r\n")
		marked = marked || isMarked(raw)
		var item Item
		if err == nil {
			item.Line, _ = r.FieldPos(0)
			ends.restore(row, item.Line)
			item.Line += above
		}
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
		case isBlank(row):
			continue
		case t.isHeader(row):
			if err := out.dropTitle(item.Line); err != nil {
				return err
			} else if t, err = newTable(l, d, headings(row), separator); err != nil {
				return fmt.Errorf("line %d is another header: %w; or if it is data, give --one-header", item.Line, err)
			}
			marked = false
			continue
		case f.piped && text.Buffered() == 0 && ends.last != '\n':
			item.Flaw = errors.New("the input ends within this line, and may have been cut off: end it with a line break, or name a file")
		default:
			item.Flaw = t.read(&item, row)
		}
		if !d.OneHeader && (marked || t.mayBeHeader(row, raw)) {
			return cmp.Or(out.dropTitle(item.Line), fmt.Errorf("line %d may begin another file: %w", item.Line, errSeam))
		}
		more = out.add(item)
	}
	return nil
}

// lineEnds notes how the lines that are written to it end, since the reader of CSV drops the CR of a CR LF even within quotes.
type lineEnds struct {
	last   byte
	passed int    // so many lines are forgotten
	withCR []bool // of the others
	text   []byte // that has not been taken
}

// take returns the text since the last call, but for its last bytes.
func (e *lineEnds) take(but int) (text []byte) {
	text, e.text = e.text[:len(e.text)-but], e.text[len(e.text)-but:]
	return text
}

func (e *lineEnds) Write(p []byte) (int, error) {
	e.text = append(e.text, p...)
	for _, b := range p {
		if b == '\n' {
			e.withCR = append(e.withCR, e.last == '\r')
		}
		e.last = b
	}
	return len(p), nil
}

// restore puts the CRs back into a row that begins on some line, and forgets the lines before that.
func (e *lineEnds) restore(row []string, line int) {
	e.withCR, e.passed = e.withCR[line-1-e.passed:], line-1
	withCR := e.withCR
	for i, cell := range row {
		if !strings.Contains(cell, "\n") {
			continue
		}
		lines := strings.Split(cell, "\n")
		for n := range len(lines) - 1 {
			if withCR[n] {
				lines[n] += "\r"
			}
		}
		row[i], withCR = strings.Join(lines, "\n"), withCR[len(lines)-1:]
	}
}

const (
	separators    = ",;\t|"
	byteOrderMark = "\ufeff"
)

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
	first, quotes := number, bytes.Count(line, []byte(`"`))
	for ; quotes%2 == 1; number++ { // a heading of several lines
		more, err := f.line()
		if line = append(line, more...); err != nil || len(line) > maxRecord {
			return nil, 0, 0, fmt.Errorf("line %d should be a header, and has a quote that is not closed", first)
		}
		quotes += bytes.Count(more, []byte(`"`))
	}
	if line = bytes.TrimRight(line, "\r\n"); bytes.Count(line, []byte("\r")) > bytes.Count(line, []byte("\r\n")) {
		return nil, 0, 0, errBareReturns
	} else if !utf8.Valid(line) {
		return nil, 0, 0, fmt.Errorf("line %d: %w", number, errNotUTF8)
	}
	for _, separator := range separators {
		r := csv.NewReader(bytes.NewReader(line))
		r.Comma, r.TrimLeadingSpace = separator, separator != '\t'
		row, err := r.Read()
		if names := headings(row); err == nil && d.find(names, key) >= 0 {
			return names, separator, number, nil
		}
	}
	return nil, 0, 0, fmt.Errorf("line %d should be a header with the column %q, and is %.100q; name the key's column with --key-field, or pass over a title with --skip N", first, key, line)
}

// heading is a column's name, in which a space stands for a line break.
func heading(cell string) string {
	return strings.ReplaceAll(strings.ReplaceAll(strings.TrimSpace(cell), "\r\n", " "), "\n", " ")
}

func headings(row []string) (names []string) {
	for _, cell := range row {
		names = append(names, heading(cell))
	}
	return names
}

func isBlank(row []string) bool {
	return !slices.ContainsFunc(row, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}
