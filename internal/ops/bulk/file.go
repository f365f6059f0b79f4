package bulk

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// maxRecord bounds a line or a row. It may have much besides its message.
const maxRecord = 16 * api.MaxBodyBytes

// File is the text to import.
type File struct {
	text *bufio.Reader
	name string
	// piped says that the text may end wherever its writer has died.
	piped bool
}

// Open undoes gzip, and reads UTF-8, or what a byte-order mark says. The name may be empty.
// again reads the same data once more, and is nil for a pipe.
func Open(name string, data io.Reader, again func() io.Reader) (_ *File, err error) {
	f, raw := &File{name: name, piped: again == nil}, bufio.NewReader(data)
	head, _ := raw.Peek(2)
	if data = raw; api.IsGzip(head) {
		if data, err = unzip(raw, again); err != nil {
			return nil, err
		}
		f.piped = false // gzip knows its end
	}
	if f.text, err = decode(data); err != nil {
		return nil, err
	}
	switch head, err := f.text.Peek(4); {
	case err != nil && err != io.EOF:
		return nil, err
	case string(head) == "PK\x03\x04":
		return nil, errors.New("it is a workbook or a zip archive: save the sheet as CSV")
	case bytes.IndexByte(head, 0) >= 0:
		return nil, errors.New("it is not text in UTF-8: save it as that")
	}
	return f, nil
}

// IsCSV goes by the file's name, or failing that by whether it begins as JSON does.
func (f *File) IsCSV() bool {
	switch filepath.Ext(strings.TrimSuffix(strings.ToLower(f.name), ".gz")) {
	case ".csv", ".tsv":
		return true
	case ".jsonl", ".ndjson", ".json":
		return false
	}
	head, _ := f.text.Peek(f.text.Buffered())
	head = bytes.TrimSpace(head)
	return len(head) > 0 && head[0] != '{' && head[0] != '['
}

var errLongLine = fmt.Errorf("it is longer than %d bytes", maxRecord)

// line returns the next line with its end, in memory of its own. After errLongLine it can go on.
func (f *File) line() (line []byte, err error) {
	for err = bufio.ErrBufferFull; err == bufio.ErrBufferFull; {
		var part []byte
		if part, err = f.text.ReadSlice('\n'); len(line) <= maxRecord {
			line = append(line, part...)
		}
	}
	if err == io.EOF && len(line) > 0 {
		err = nil
	}
	if err == nil && len(line) > maxRecord {
		return nil, errLongLine
	}
	return line, err
}

var errNotUTF8 = errors.New("it is not UTF-8: save the file as that, and with no half of a character")
