package disk

import "github.com/cockroachdb/pebble/v2/vfs"

const (
	// blankBytes of zeros are written at a time, and the sync after that is slow. With fewer,
	// too many syncs are slow, and with more, those few are too slow. They are
	// written in pieces, since the kernel may cache one write as one large page.
	blankBytes, blankPiece = 256 << 10, 64 << 10
	// blankAfter spares a log that is hardly used.
	blankAfter = 100 // writes
)

var blanks [blankPiece]byte

// logFile is a write-ahead log that keeps zeros written ahead of its end.
//
// To sync a file that has grown, the file system must commit its own journal too,
// which doubles the cost. Pebble avoids that by reusing old logs, but after a start
// it has none, for minutes or at a low rate for hours. The zeros decrypt to noise,
// as the rest of a reused log does, and Pebble takes that for the end.
type logFile struct {
	vfs.File
	writes, written, size int64
}

func asLog(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		f.Close()
		return nil, err
	}
	return &logFile{File: f, size: info.Size()}, nil
}

func (f *logFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	f.writes++
	f.written += int64(n)
	if f.written > f.size && f.writes > blankAfter {
		for f.size = f.written; err == nil && f.size < f.written+blankBytes; f.size += blankPiece {
			_, err = f.File.WriteAt(blanks[:], f.size)
		}
	}
	return n, err
}
