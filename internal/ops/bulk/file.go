package bulk

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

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
func Open(name string, data io.Reader, piped bool) (*File, error) {
	raw := bufio.NewReader(data)
	head, _ := raw.Peek(2)
	if data = raw; api.IsGzip(head) {
		var err error
		if data, err = gzip.NewReader(raw); err != nil {
			return nil, err
		}
		piped = false // gzip knows its end
	}
	f := &File{bufio.NewReader(transform.NewReader(data, unicode.BOMOverride(transform.Nop))), name, piped}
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

var errNotUTF8 = errors.New("it is not UTF-8: save the file as that")
