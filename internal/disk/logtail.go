package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// Pebble's log in [storeFormat] is blocks of chunks, each with this header:
//
//	checksum:4 length:2 kind:1 log number:4 synced:8
//
// synced rises with each sync that completes, and is no more than the bytes then synced.
const (
	logBlock    = 32 << 10
	chunkHeader = 19
	logNumberAt = 7
)

// checkLogTail tells damage to the newest log from a write that a crash has torn.
//
// Either shows as a bad chunk, where Pebble stops reading. It does look further for a
// sign that the chunk had been synced, but not in the same block, and only by a count
// that falls behind with every block. Acknowledged writes would then vanish silently.
func checkLogTail(files vfs.FS, store string) error {
	logs, err := wal.Scan(wal.Dir{FS: files, Dirname: store})
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(logs) == 0 {
		return nil
	} else if err != nil {
		return err
	}
	newest := logs[len(logs)-1]
	_, path := newest.SegmentLocation(0)
	f, err := files.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()

	tail := logTail{number: binary.LittleEndian.AppendUint32(nil, uint32(newest.Num))}
	for block := make([]byte, logBlock); err == nil; tail.offset += logBlock {
		var n int
		if n, err = io.ReadFull(f, block); tail.damaged(block[:n]) {
			return fmt.Errorf("%s is damaged at byte %d, which had been synced", files.PathBase(path), tail.badAt)
		}
	}
	if err == io.EOF || err == io.ErrUnexpectedEOF {
		return nil
	}
	return err
}

// logTail is a reading of a log that goes on past its first bad chunk.
type logTail struct {
	number []byte // a recycled file ends in chunks with another
	offset uint64 // of the next block

	bad    bool
	badAt  uint64
	synced uint64 // as the latest good chunk after that has it
	values int    // how many different ones those have had
}

// damaged reads the next block, and reports whether the bad chunk is now known to have been synced.
func (t *logTail) damaged(block []byte) bool {
	for at := 0; at+chunkHeader <= len(block); {
		size, synced := t.chunk(block[at:])
		if size == 0 {
			if !t.bad {
				t.bad, t.badAt = true, t.offset+uint64(at)
			}
			skip := bytes.Index(block[at+1+logNumberAt:], t.number)
			if skip < 0 {
				break
			}
			at += 1 + skip
			continue
		}
		if at += size; t.bad && (t.values == 0 || synced > t.synced) {
			t.synced = synced
			t.values++
		}
		// The sync behind the second value may have begun before the bad chunk was
		// written. The one behind the third began only when that had ended.
		if t.synced > t.badAt || t.values == 3 {
			return true
		}
	}
	return false
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// chunk reads the chunk that data begins with. Its size is zero if there is no good one.
func (t *logTail) chunk(data []byte) (size int, synced uint64) {
	size = chunkHeader + int(binary.LittleEndian.Uint16(data[4:]))
	if size > len(data) || !bytes.HasPrefix(data[logNumberAt:], t.number) {
		return 0, 0
	}
	sum := crc32.Checksum(data[6:size], castagnoli)
	if masked := (sum>>15 | sum<<17) + 0xa282ead8; masked != binary.LittleEndian.Uint32(data) {
		return 0, 0
	}
	return size, binary.LittleEndian.Uint64(data[logNumberAt+4:])
}
