package crashreport

import (
	"bytes"
	"errors"
	"io"
	"math"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

// A spool is a pipe whose unread bytes outlive the process: a file in memory, in which a hole replaces all that has been read.
// Its reader gets no part of a report, which so stays whole for the next process.
type spool struct {
	file    *os.File
	changes *os.File      // readable after a write to file
	cleared atomic.Int64  // no report begins before this offset
	grown   chan struct{} // signals a change of cleared, and is closed after the last
	read    int64         // where the last Read ended
}

// spoolPause keeps a library that prints all the time from having the world stopped as often.
const spoolPause = 20 * time.Millisecond

// newSpool replaces the file at path. Its reader gets to the end once end has been called.
func newSpool(path string) (r io.ReadCloser, fd int, end func(), err error) {
	_ = os.Remove(path) // or the next line fails
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL|os.O_APPEND, 0o600)
	if err != nil {
		return nil, 0, nil, err
	}
	watch, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
	if err != nil {
		return nil, 0, nil, errors.Join(err, file.Close())
	}
	s := &spool{file: file, changes: os.NewFile(uintptr(watch), "inotify"), grown: make(chan struct{}, 1)}
	_, err = unix.InotifyAddWatch(watch, path, unix.IN_MODIFY)
	if err = errors.Join(err, s.forget(1)); err != nil {
		return nil, 0, nil, errors.Join(err, s.changes.Close(), s.Close())
	}
	go s.watch()
	return s, int(file.Fd()), func() { s.changes.Close() }, nil
}

// watch clears what has been written. It also bounds the file, since the reader may be waiting for the log.
func (s *spool) watch() {
	defer close(s.grown)
	for events := make([]byte, 256); ; time.Sleep(spoolPause) {
		_, ended := s.changes.Read(events)
		if info, err := s.file.Stat(); err == nil && info.Size() > s.cleared.Load() {
			haltIfCrashing()
			_ = s.forget(info.Size() - maxUnread) // it worked in newSpool, so fails only if there is nothing to forget
			s.cleared.Store(info.Size())
			wake.Up(s.grown)
		}
		if ended != nil {
			return
		}
	}
}

// Read forgets only what it gave last time, or an exit before the caller has logged that would lose it.
func (s *spool) Read(p []byte) (int, error) {
	_ = s.forget(s.read) // as in watch
	for open := true; ; _, open = <-s.grown {
		if n, end := unread(s.file, p, s.cleared.Load()); n > 0 {
			s.read = end
			return n, nil
		} else if !open {
			return 0, io.EOF
		}
	}
}

func (s *spool) Close() error { return s.file.Close() }

func (s *spool) forget(upTo int64) error {
	for {
		if err := unix.Fallocate(int(s.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, upTo); err != unix.EINTR {
			return err
		}
	}
}

// unread fills p from a spool's first byte that is not zero, up to the offset limit, and says where that has ended.
func unread(file *os.File, p []byte, limit int64) (n int, end int64) {
	at, err := file.Seek(0, unix.SEEK_DATA)
	if err != nil { // it is all a hole
		return 0, 0
	}
	for {
		n, _ = io.NewSectionReader(file, 0, limit).ReadAt(p, at) // short at the end
		zeros := n - len(bytes.TrimLeft(p[:n], "\x00"))
		if zeros == 0 {
			return n, at + int64(n)
		}
		at += int64(zeros)
	}
}

// takeSpool removes the spool that an earlier process has left, if any, and returns the start of what nobody has read.
func takeSpool(path string, most int) string {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	defer os.Remove(path)
	text := make([]byte, most)
	n, _ := unread(file, text, math.MaxInt64)
	return string(text[:n])
}
