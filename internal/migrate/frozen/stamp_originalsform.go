package frozen

import (
	"bytes"
	"compress/flate"
	"encoding/binary"
	"io"
)

// The first byte of a stamp's originals. The edits for indented JSON are longer than its white space, and much alike.
const (
	isPlain    = 0
	isDeflated = 1

	deflateFrom = 4 << 10
)

func unpackEntries(stored []byte) (_ map[uint64][]byte, err error) {
	plain := stored[1:]
	if stored[0] == isDeflated {
		plain, err = io.ReadAll(flate.NewReader(bytes.NewReader(plain)))
	}
	if err != nil || stored[0] > isDeflated {
		return nil, errBadStamp
	}
	entries := map[uint64][]byte{}
	for rest := bytes.NewBuffer(plain); rest.Len() > 0; {
		key := rest.Next(8)
		size, err := binary.ReadUvarint(rest)
		if err != nil || size > uint64(rest.Len()) {
			return nil, errBadStamp
		}
		entries[binary.BigEndian.Uint64(key)] = rest.Next(int(size))
	}
	return entries, nil
}
