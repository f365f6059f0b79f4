package sandbox

import (
	"bytes"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// A spool is a pipe whose unread bytes outlive the process: a file in memory, in which a hole replaces all that has been read.
type spool struct {
	file    *os.File
	changes *os.File // readable after a write to file
}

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
	s := spool{file, os.NewFile(uintptr(watch), "inotify")}
	_, err = unix.InotifyAddWatch(watch, path, unix.IN_MODIFY)
	if err = errors.Join(err, s.forget(1)); err != nil {
		return nil, 0, nil, errors.Join(err, s.changes.Close(), s.Close())
	}
	return s, int(file.Fd()), func() { s.changes.Close() }, nil
}

func (s spool) Read(p []byte) (int, error) {
	var events [256]byte
	for ended := false; ; {
		if n, end := unread(s.file, p); n > 0 {
			return n, s.forget(end)
		} else if ended {
			return 0, io.EOF
		}
		_, err := s.changes.Read(events[:])
		ended = err != nil
	}
}

func (s spool) Close() error { return s.file.Close() }

func (s spool) forget(upTo int64) error {
	for {
		if err := unix.Fallocate(int(s.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, 0, upTo); err != unix.EINTR {
			return err
		}
	}
}

// unread fills p from a spool's first byte that is not zero, and says where that has ended.
func unread(file *os.File, p []byte) (n int, end int64) {
	at, err := file.Seek(0, unix.SEEK_DATA)
	if err != nil { // it is all a hole
		return 0, 0
	}
	for {
		n, _ = file.ReadAt(p, at) // short at the file's end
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
	n, _ := unread(file, text)
	return string(text[:n])
}
