package journal

import (
	"errors"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/codec"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

func decode(key, value []byte, m codec.Message) error {
	if m.UnmarshalVT(value) != nil {
		return malformed(key)
	}
	return nil
}

func malformed(key []byte) error {
	return fmt.Errorf("%w: a row of kind %#x does not decode", disk.ErrCorrupt, key[0])
}

// get reads a row into m, and leaves m alone if there is none.
func get(r disk.Reader, key []byte, m codec.Message) (found bool, err error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, disk.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer closer.Close()
	return true, decode(key, value, m)
}

// copyOf reads a row's bytes. They are nil if there is no such row.
func copyOf(r disk.Reader, key []byte) ([]byte, error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, disk.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

// walk runs f with an iterator over a span, and reports the errors of both.
func walk(r disk.Reader, s replication.Span, f func(*disk.Iterator) error) error {
	it, err := r.NewIter(s)
	if err != nil {
		return err
	}
	return errors.Join(f(it), it.Close())
}

// current reads the iterator's row into m.
func current(it *disk.Iterator, m codec.Message) error {
	value, err := it.Value()
	if err != nil {
		return err
	}
	return decode(it.Key(), value, m)
}
