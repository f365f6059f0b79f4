package bulk

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"os"

	"github.com/keelhaul/keelhaul/internal/base/files"
)

// Output is an export's file. It gets its name only once it is whole. Until then it is NAME.partial, and NAME.resume says how much of that counts.
type Output struct {
	name string
	lock io.Closer
	file *os.File
	size int64
	sum  hash.Hash32
}

type checkpoint struct {
	Place
	Size int64  `json:"size"`
	Sum  uint32 `json:"crc32"`
}

// OpenOutput moves a place on to where an earlier run has left the same export, if its file is still as it was. Otherwise it begins anew.
func OpenOutput(name string, place *Place) (_ *Output, err error) {
	if old, err := os.Lstat(name); err == nil && !old.Mode().IsRegular() {
		return nil, fmt.Errorf("%s is not a plain file, and would be replaced by one: redirect the standard output instead", name)
	}
	o := &Output{name: name, sum: crc32.NewIEEE()}
	if o.lock, err = files.System().Lock(name + ".lock"); err != nil {
		return nil, fmt.Errorf("cannot lock %s against other exports: %w", name, err)
	}
	if o.file, err = os.OpenFile(name+".partial", os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
		o.resume(place)
		err = o.file.Truncate(o.size)
	}
	if err != nil {
		o.Close()
		return nil, err
	}
	return o, nil
}

func (o *Output) resume(place *Place) {
	var last checkpoint
	saved, _ := os.ReadFile(o.name + ".resume")
	if json.Unmarshal(saved, &last) != nil || last.View != place.View || last.Type != place.Type {
		return
	} else if _, err := io.CopyN(o.sum, o.file, last.Size); err != nil || o.sum.Sum32() != last.Sum {
		o.sum.Reset()
		return
	}
	*place, o.size = last.Place, last.Size
}

func (o *Output) Write(lines []byte) (int, error) {
	n, err := o.file.Write(lines)
	o.sum.Write(lines[:n])
	o.size += int64(n)
	return n, err
}

// Save notes that what has been written is all that comes before a place.
func (o *Output) Save(place Place) error {
	saved, _ := json.Marshal(checkpoint{place, o.size, o.sum.Sum32()}) // strings and numbers always encode
	if err := o.file.Sync(); err != nil {
		return err
	}
	return files.Replace(o.name+".resume", saved, 0o600)
}

// Finish gives the file its name.
func (o *Output) Finish() error {
	if err := o.file.Sync(); err != nil {
		return err
	} else if err := os.Remove(o.name + ".resume"); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return os.Rename(o.file.Name(), o.name)
}

// Close lets another run go on.
func (o *Output) Close() {
	if o.size == 0 {
		_ = os.Remove(o.name + ".partial")
	}
	_, _, _ = o.file.Close(), os.Remove(o.name+".lock"), o.lock.Close() // what matters has been synced
}
