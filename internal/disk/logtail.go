package disk

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// Damage to the newest log and a write that a crash has torn both show as a bad record,
// where Pebble stops reading. It does look further for a sign that the record had been
// synced, but not in the same block, and only by a count that falls behind with every
// block. Acknowledged writes would then vanish silently.
//
// So every synced write carries a sync marker, which says how far the log was durable:
//
//	tag:16 serial:8 durable:8 checksum:4
//
// Past a bad record nothing says where structure ends and users' bytes begin, so markers
// can only be searched for. That is safe because the tag is a secret of the store.
const (
	tagSize    = 16
	markerSize = tagSize + 8 + 8 + crc32.Size
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// syncMarkers makes the markers of one run. Serials may begin anew in each, since so does the log.
type syncMarkers struct {
	tag     []byte
	serial  uint64 // the last one given out; guarded by Disk.order
	durable atomic.Uint64
}

// next returns the marker for the next write to enter the log.
func (m *syncMarkers) next() (marker []byte, serial uint64) {
	m.serial++
	marker = append(make([]byte, 0, markerSize), m.tag...)
	marker = binary.BigEndian.AppendUint64(marker, m.serial)
	marker = binary.BigEndian.AppendUint64(marker, m.durable.Load())
	return binary.BigEndian.AppendUint32(marker, crc32.Checksum(marker, castagnoli)), m.serial
}

// synced notes that the write with that serial is durable, and so all before it.
func (m *syncMarkers) synced(serial uint64) { raise(&m.durable, serial) }

// checkLogTail returns an error if Pebble would stop reading the newest log short of a
// write that had been synced.
func checkLogTail(files vfs.FS, store string) error {
	key, err := findLogKey(files, store)
	if key == nil {
		return err
	}
	logs, err := scanLogs(key.wrap(files), store)
	if len(logs) == 0 {
		return err
	}
	newest := logs[len(logs)-1]
	end, _, err := readableEnd(newest)
	if err != nil {
		return err
	}
	files, path := newest.SegmentLocation(0)
	f, err := files.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	lost, err := holdsSyncedWrite(io.NewSectionReader(f, end, math.MaxInt64-end), key.tag)
	if lost {
		return fmt.Errorf("%s is damaged after byte %d, where it had been synced", files.PathBase(path), end)
	}
	return err
}

// scanLogs lists a store's logs, oldest first. The store need not exist.
func scanLogs(files vfs.FS, store string) (wal.Logs, error) {
	logs, err := wal.Scan(wal.Dir{FS: files, Dirname: store})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return logs, err
}

// readableEnd is the offset at which Pebble stops reading a log. It is clean if
// that is where the log was closed or the file ends, and not at a bad record.
func readableEnd(log wal.LogicalLog) (end int64, clean bool, err error) {
	r := log.OpenForRead()
	defer r.Close()
	for {
		_, offset, err := r.NextRecord()
		if _, failed := errors.AsType[syscall.Errno](err); failed {
			return 0, false, err
		} else if err != nil {
			return offset.Physical, err == io.EOF, nil
		}
	}
}

// holdsSyncedWrite reports whether one marker in tail says that another in it was durable.
func holdsSyncedWrite(tail io.Reader, tag []byte) (bool, error) {
	r := bufio.NewReaderSize(tail, 256<<10)
	first := uint64(math.MaxUint64) // the lowest serial in the tail
	for {
		window, err := r.Peek(r.Size())
		for rest := window; ; rest = rest[1:] {
			at := bytes.Index(rest, tag)
			if at < 0 {
				break
			}
			rest = rest[at:]
			if serial, durable, ok := decodeMarker(rest); ok {
				if first = min(first, serial); durable >= first {
					return true, nil
				}
			}
		}
		if err == io.EOF {
			return false, nil
		} else if err != nil {
			return false, err
		}
		_, _ = r.Discard(len(window) - markerSize) // one may lie across the window's end
	}
}

// decodeMarker reads the marker that data begins with. It fails for one that is torn
// or damaged, or that Pebble has divided between two blocks.
func decodeMarker(data []byte) (serial, durable uint64, ok bool) {
	const checksumAt = markerSize - crc32.Size
	if len(data) < markerSize || crc32.Checksum(data[:checksumAt], castagnoli) != binary.BigEndian.Uint32(data[checksumAt:]) {
		return 0, 0, false
	}
	return binary.BigEndian.Uint64(data[tagSize:]), binary.BigEndian.Uint64(data[tagSize+8:]), true
}
