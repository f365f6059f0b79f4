package bulk

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"os"
)

// maxSpooledInMemory lets most input through where there is no folder for temporary files.
const maxSpooledInMemory = 64 << 20

// unzip gives no text until all of it has passed its checksum, which comes last. A damaged file may also seem cut short.
func unzip(data io.Reader, again func() io.Reader) (_ io.Reader, err error) {
	if again == nil {
		if again, err = spool(data, maxSpooledInMemory); err != nil {
			return nil, fmt.Errorf("keeping the gzipped input until its checksum has come: %w", err)
		}
		data = again()
	}
	trial, err := gzip.NewReader(again())
	if err == nil {
		_, err = io.Copy(io.Discard, trial)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was sent, since it cannot be unpacked whole: %w", err)
	}
	return gzip.NewReader(data)
}

// spool keeps a stream for as long as the process runs, and returns a way to read it from its start.
func spool(data io.Reader, inMemory int64) (func() io.Reader, error) {
	head, err := io.ReadAll(io.LimitReader(data, inMemory))
	if err != nil || int64(len(head)) < inMemory {
		return func() io.Reader { return bytes.NewReader(head) }, err
	}
	rest, err := os.CreateTemp("", "keelhaul-import-")
	if err != nil {
		return nil, err
	}
	_ = os.Remove(rest.Name()) // at once, so that a kill leaves nothing
	size, err := io.Copy(rest, data)
	return func() io.Reader { return io.MultiReader(bytes.NewReader(head), io.NewSectionReader(rest, 0, size)) }, err
}
