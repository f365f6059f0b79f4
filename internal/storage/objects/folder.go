package objects

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// Folder is a store that only its owner may read, since it has every message.
type Folder string

func (f Folder) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	return f.GetRange(ctx, name, 0, limit)
}

func (f Folder) GetRange(_ context.Context, name string, offset, bytes int64) ([]byte, error) {
	file, err := os.Open(filepath.Join(string(f), name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.NewSectionReader(file, offset, bytes))
}

func (f Folder) List(_ context.Context, dir string) (names []string, err error) {
	entries, err := os.ReadDir(filepath.Join(string(f), dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, e := range entries {
		if e.IsDir() {
			names = append(names, e.Name()+"/")
		} else {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// Delete also removes the folders that it leaves empty, of which a bucket would have none.
func (f Folder) Delete(_ context.Context, name string) error {
	if err := os.Remove(filepath.Join(string(f), name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for dir := filepath.Dir(name); dir != "."; dir = filepath.Dir(dir) {
		if os.Remove(filepath.Join(string(f), dir)) != nil {
			break // it has more
		}
	}
	return nil
}

func (Folder) Probe(context.Context) error { return nil }

func (f Folder) Put(_ context.Context, name string, data []byte) error {
	return f.write(name, data, os.Rename)
}

func (f Folder) Create(_ context.Context, name string, data []byte) error {
	return f.write(name, data, linkOrClaim)
}

// linkOrClaim gives a file a name that is free. Where the file system has no hard links it first
// claims the name with an empty file, which a crash may leave behind, and which is no backup.
func linkOrClaim(from, to string) error {
	if err := os.Link(from, to); err == nil || errors.Is(err, fs.ErrExist) {
		return err
	}
	claim, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(claim.Close(), os.Rename(from, to))
}

// write makes a durable file under a temporary name, and has publish give it its own.
func (f Folder) write(name string, data []byte, publish func(from, to string) error) error {
	path := filepath.Join(string(f), name)
	dir := filepath.Dir(path)
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	file, err := os.CreateTemp(dir, ".unfinished-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	return errors.Join(syncDir(dir), syncDir(filepath.Dir(dir))) // dir may be new
}

func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
