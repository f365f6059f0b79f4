package disk

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// The key is in the name of a file in the store, so that it goes wherever the logs go.
const (
	logKeyPrefix = "LOGKEY-"
	logKeyFormat = logKeyPrefix + "%d-%x" // the first log that it is for, and the secret
	secretSize   = 16 + tagSize
)

// logKey is a store's secret. It keeps users from choosing any byte of a log file.
//
// Nothing marks the end of a log that a crash has cut short. Pebble reads on into whatever
// the file held before, which in a recycled one is old rows, and takes anything with a
// good CRC for a write. A user can compute that, and can also choose a row whose CRC
// still holds when part of it is torn away. So logs are encrypted, each with a key stream
// of its own: whatever was not written at that place in that log reads as noise.
//
// This hides nothing from whoever can read the folder, and is not meant to.
type logKey struct {
	from   wal.NumWAL // earlier logs were written by a program that had no keys
	cipher cipher.Block
	tag    []byte // of the sync markers
}

func newLogKey(from wal.NumWAL, secret []byte) *logKey {
	block, _ := aes.NewCipher(secret[tagSize:]) // fails only for a wrong size
	return &logKey{from: from, cipher: block, tag: secret[:tagSize]}
}

// findLogKey returns the store's key, or nil if it has none.
func findLogKey(files vfs.FS, store string) (*logKey, error) {
	names, err := files.List(store)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if !strings.HasPrefix(name, logKeyPrefix) {
			continue
		}
		var from uint64
		var secret []byte
		if _, err := fmt.Sscanf(name, logKeyFormat, &from, &secret); err != nil || len(secret) != secretSize {
			return nil, fmt.Errorf("%w: the key of its logs is malformed", ErrCorrupt)
		}
		return newLogKey(wal.NumWAL(from), secret), nil
	}
	return nil, err
}

// logKey returns the store's key, and first makes one if it has none.
func (f *folder) logKey() (*logKey, error) {
	if key, err := findLogKey(f.env.FS, f.store); key != nil || err != nil {
		return key, err
	}
	from, err := firstKeyedLog(f.env.FS, f.store)
	if err == nil {
		err = f.makeDir(f.store)
	}
	if err != nil {
		return nil, err
	}
	var secret []byte
	for len(secret) < secretSize {
		secret = binary.BigEndian.AppendUint64(secret, f.env.Rand.Uint64())
	}
	name := fmt.Sprintf(logKeyFormat, uint64(from), secret)
	return newLogKey(from, secret), f.createFile(f.store, name, "The logs cannot be read without this file's name.\n")
}

// firstKeyedLog is the number after the logs of a store that has no key. If it had one,
// the newest log is noise from its first byte, which Pebble would take for a torn write.
func firstKeyedLog(files vfs.FS, store string) (wal.NumWAL, error) {
	logs, err := scanLogs(files, store)
	if len(logs) == 0 {
		return 0, err
	}
	newest := logs[len(logs)-1]
	end, clean, err := readableEnd(newest)
	if err == nil && end == 0 && !clean {
		err = fmt.Errorf("%w: the key of its logs is missing", ErrCorrupt)
	}
	return newest.Num + 1, err
}

// wrap returns a file system that encrypts the logs that it writes, and decrypts those that it reads.
func (k *logKey) wrap(files vfs.FS) vfs.FS { return encryptedLogs{files, k} }

// stream is a log's key stream, from an offset on.
func (k *logKey) stream(log wal.NumWAL, offset int64) cipher.Stream {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[:], uint64(log))
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(k.cipher, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	return stream
}

type encryptedLogs struct {
	vfs.FS
	key *logKey
}

func (e encryptedLogs) Create(path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := e.FS.Create(path, c)
	return e.file(path, f), err
}

func (e encryptedLogs) ReuseForWrite(old, path string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := e.FS.ReuseForWrite(old, path, c)
	return e.file(path, f), err
}

func (e encryptedLogs) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := e.FS.Open(path, options...)
	return e.file(path, f), err
}

func (e encryptedLogs) Unwrap() vfs.FS { return e.FS }

func (e encryptedLogs) file(path string, f vfs.File) vfs.File {
	log, _, isLog := wal.ParseLogFilename(e.PathBase(path))
	if f == nil || !isLog || log < e.key.from {
		return f
	}
	return &encryptedLog{File: f, key: e.key, log: log, next: e.key.stream(log, 0)}
}

// encryptedLog leaves WriteAt as it is. Only [logFile] uses that, for zeros that are no part of the log.
type encryptedLog struct {
	vfs.File
	key  *logKey
	log  wal.NumWAL
	next cipher.Stream // for Read or Write
}

// Write overwrites p, as a [vfs.File] may. After an error the stream is out of step, but the disk has failed.
func (f *encryptedLog) Write(p []byte) (int, error) {
	f.next.XORKeyStream(p, p)
	return f.File.Write(p)
}

func (f *encryptedLog) Read(p []byte) (int, error) {
	n, err := f.File.Read(p)
	f.next.XORKeyStream(p, p[:n])
	return n, err
}

func (f *encryptedLog) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	f.key.stream(f.log, offset).XORKeyStream(p, p[:n])
	return n, err
}
