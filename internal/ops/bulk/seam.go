package bulk

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Where CSV files were joined, the rows of the second must not be read by the header of the first.
// These are the signs of a seam that [table.isHeader] cannot read. The import stops at each, and the user says what it is.

var errSeam = errors.New("import joined files apart; or if it is data, give --one-header")

// isMarked is true of a line such as programs write only at the top of a file.
func isMarked(line []byte) bool {
	return bytes.HasPrefix(line, []byte(byteOrderMark)) || bytes.HasPrefix(line, []byte("sep=")) && len(line) == len("sep=,")
}

// mayBeHeader takes a row both as it was read and as its text. It is true if all cells but one are names,
// and at least two; or if another separator gives it the key's name and one more.
func (t *table) mayBeHeader(row []string, text []byte) bool {
	if len(row) > 2 && (t.isName(row[0]) || t.isName(row[1])) && t.countNames(row) >= len(row)-1 {
		return true
	}
	for _, separator := range separators {
		if separator == t.separator || !bytes.ContainsRune(text, separator) {
			continue
		}
		cells := headings(strings.Split(strings.ReplaceAll(string(text), `"`, ""), string(separator)))
		if t.find(cells, t.Key) >= 0 && t.countNames(cells) >= 2 {
			return true
		}
	}
	return false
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
//
// Nothing tells a bad line from another file's header. So from the first on, only bad lines get through.
type delay struct {
	length    int
	oneHeader bool
	yield     func(Item, error) bool
	held      []Item
	stopped   bool

	firstBad, firstUnsent int // lines
	unsent                int // sound rows
}

func (d *delay) add(item Item) (more bool) {
	if item.Flaw != nil && !d.oneHeader {
		d.firstBad = cmp.Or(d.firstBad, item.Line)
	}
	d.held = append(d.held, item)
	return d.release(d.length)
}

func (d *delay) release(keep int) (more bool) {
	for ; len(d.held) > max(keep, 0) && !d.stopped; d.held = d.held[1:] {
		item := d.held[0]
		if item.Flaw == nil && d.firstBad > 0 {
			d.firstUnsent = cmp.Or(d.firstUnsent, item.Line)
			d.unsent++
			continue
		}
		d.stopped = !d.yield(item, nil)
	}
	return !d.stopped
}

// errUnsent is nil unless a bad line has kept rows from being sent.
func (d *delay) errUnsent() error {
	if d.unsent == 0 {
		return nil
	}
	return fmt.Errorf("line %d is bad, and could be another file's header, so no row was sent from line %d on "+
		"(%d of them sound): mend the bad lines and run the command again, which repeats nothing; "+
		"or if no files were joined, give --one-header to send the sound rows now", d.firstBad, d.firstUnsent, d.unsent)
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
