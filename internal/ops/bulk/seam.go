package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// Where CSV files were joined, the rows of the second must not be read by the header of the first.
// These are the signs of a seam that [table.isHeader] cannot read. The import stops at each, and the user says what it is.

var errSeam = errors.New("import joined files apart; or if it is data, give --one-header")

// isMarked is true of a line such as programs write only at the top of a file.
func isMarked(line []byte) bool {
	return bytes.HasPrefix(line, []byte(byteOrderMark)) || bytes.HasPrefix(line, []byte("sep=")) && len(line) == len("sep=,")
}

// mayBeHeader takes a row both as it was read and as its text. It is true if all cells but one are names, and at least two;
// if the row is bad and has the key's name; or if another separator gives it the key's name and one more.
func (t *table) mayBeHeader(row []string, text []byte, bad bool) bool {
	if len(row) > 2 && (t.isName(row[0]) || t.isName(row[1])) && t.countNames(row) >= len(row)-1 {
		return true
	}
	for _, separator := range separators {
		if !bad && (separator == t.separator || !bytes.ContainsRune(text, separator)) {
			continue
		}
		cells := headings(strings.Split(strings.ReplaceAll(string(text), `"`, ""), string(separator)))
		if key := t.find(cells, t.Key); key >= 0 && (bad || t.countNames(cells) >= 2) {
			return true
		}
		// After a file without a last line break, the next one's first name ends the last cell of a row.
		if last := len(t.header) - 1; bad && len(cells) > len(t.header) && strings.HasSuffix(strings.ToLower(cells[last]), strings.ToLower(t.header[t.sources[0]])) {
			return true
		}
	}
	return false
}

// mayHeadRows is true of a bad line that could be a header of unknown names, above rows that would fit this table.
func (t *table) mayHeadRows(row []string, text []byte, flaw error) bool {
	if errors.Is(flaw, errEmptyCell) && row[0] != "" { // the commonest bad row, though a header may lack a later name too
		return false
	}
	width, unquoted := len(t.header), strings.ReplaceAll(string(text), `"`, "")
	if len(row) == width && couldBeNames(row) {
		return true
	}
	return strings.ContainsFunc(separators, func(separator rune) bool {
		cells := strings.Split(unquoted, string(separator))
		if separator != t.separator {
			return len(cells) > len(row) && couldBeNames(cells)
		} else if len(cells) == 2*width-1 { // after a file without a last line break, one cell is of both
			cells = append([]string{t.Key}, cells[width:]...)
		}
		return len(cells) == width && couldBeNames(cells)
	})
}

// couldBeNames is true of two words or more, and no number or date. An empty first cell counts as a word, since pandas and R head their index so.
func couldBeNames(cells []string) bool {
	words := 0
	for i, cell := range cells {
		letter, digit := strings.IndexFunc(cell, unicode.IsLetter), strings.IndexFunc(cell, unicode.IsDigit)
		if digit >= 0 && (letter < 0 || digit < letter) {
			return false
		} else if i == 0 || strings.TrimSpace(cell) != "" {
			words++
		}
	}
	return words >= 2
}

// countNames counts each name once.
func (t *table) countNames(cells []string) int {
	names := map[string]bool{}
	for _, cell := range cells {
		if t.isName(cell) {
			names[strings.ToLower(heading(cell))] = true
		}
	}
	return len(names)
}

// isName is true of a column that the header or a flag names, and of a field that the message declares.
func (t *table) isName(cell string) bool {
	name := strings.ToLower(heading(cell))
	if _, known := t.names[name]; known {
		return true
	}
	first, _, _ := strings.Cut(name, ".")
	for field := range t.Schema.Properties {
		if strings.EqualFold(field, first) {
			return pathIn(t.Schema, name) != nil
		}
	}
	return false
}

// delay holds back as many rows as a title has lines, since only the header below shows that they were one.
type delay struct {
	length  int
	yield   func(Item, error) bool
	held    []Item
	stopped bool
}

func (d *delay) add(item Item) (more bool) {
	d.held = append(d.held, item)
	return d.release(d.length)
}

func (d *delay) release(keep int) (more bool) {
	for ; len(d.held) > max(keep, 0) && !d.stopped; d.held = d.held[1:] {
		d.stopped = !d.yield(d.held[0], nil)
	}
	return !d.stopped
}

// dropTitle is for a line that may begin another file. It fails if that file's title would be sent.
func (d *delay) dropTitle(line int) error {
	i := slices.IndexFunc(d.held, func(item Item) bool { return item.Flaw == nil })
	if i < 0 {
		return nil
	}
	title := d.held[i].Line
	d.held = d.held[:i]
	return fmt.Errorf("line %d may be the title above another header, in line %d: %w", title, line, errSeam)
}
