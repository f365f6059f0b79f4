package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
)

// requestsAtOnce bounds the threads that a folder which hangs can hold.
const requestsAtOnce = 64

// folder is a store that only its owner may read, since it has every message.
type folder struct {
	path     string
	underWay chan struct{}
	// Unless mark is empty, a request fails with unmarked if the folder lacks that file.
	mark     string
	unmarked error
}

// Folder returns the store at a path, which its first write makes.
func Folder(path string) Store {
	return folder{path: path, underWay: make(chan struct{}, requestsAtOnce)}
}

// OnlyWith has each request to a folder fail with an error, unless the very folder that it reaches has a file.
// A path leads to the node's own disk while its mount is away. A bucket is the same at all times, and is left as it is.
func OnlyWith(s Store, file string, absent error) Store {
	if f, ok := s.(folder); ok {
		f.mark, f.unmarked = file, absent
		return f
	}
	return s
}

// inFolder makes a request, and leaves it behind at the end of ctx, since no call to a file system can be interrupted.
func inFolder[T any](ctx context.Context, f folder, request func() (T, error)) (none T, _ error) {
	type outcome struct {
		value T
		err   error
	}
	done := make(chan outcome, 1)
	select {
	case f.underWay <- struct{}{}:
		go func() {
			value, err := request()
			<-f.underWay
			done <- outcome{value, err}
		}()
	case <-ctx.Done():
	}
	select {
	case o := <-done:
		return o.value, o.err
	case <-ctx.Done():
		return none, fmt.Errorf("the folder %s has not answered: %w", f.path, context.Cause(ctx))
	}
}

// open returns the handle through which all of one request goes.
func (f folder) open() (dir, error) {
	root, err := openDir(f.path)
	if f.mark == "" {
		return root, err
	}
	if err == nil {
		if err = root.find(f.mark); err != nil {
			root.Close()
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		err = f.unmarked
	}
	return root, err
}

// openWithin opens a folder of the store. That also has NFS find out whether a name that it missed there has come.
func (f folder) openWithin(name string) (dir, error) {
	root, err := f.open()
	if err != nil {
		return dir{}, err
	}
	defer root.Close()
	return root.sub(path.Clean(name))
}

func (f folder) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	return f.GetRange(ctx, name, 0, limit)
}

func (f folder) GetRange(ctx context.Context, name string, offset, bytes int64) ([]byte, error) {
	return inFolder(ctx, f, func() ([]byte, error) {
		parent, err := f.openWithin(path.Dir(name))
		if err != nil {
			return nil, err
		}
		defer parent.Close()
		file, err := parent.open(path.Base(name), os.O_RDONLY)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		return io.ReadAll(io.NewSectionReader(file, offset, bytes))
	})
}

func (f folder) List(ctx context.Context, name string) ([]string, error) {
	return inFolder(ctx, f, func() (names []string, _ error) {
		listed, err := f.openWithin(name)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		defer listed.Close()
		entries, err := listed.ReadDir(-1)
		for _, e := range entries {
			if e.IsDir() {
				names = append(names, e.Name()+"/")
			} else {
				names = append(names, e.Name())
			}
		}
		slices.SortFunc(names, func(a, b string) int {
			return strings.Compare(strings.TrimSuffix(a, "/"), strings.TrimSuffix(b, "/"))
		})
		return names, err
	})
}

// Delete also removes the folders that it leaves empty, of which a bucket would have none.
func (f folder) Delete(ctx context.Context, name string) error {
	return f.change(ctx, func() error {
		root, err := f.open()
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		defer root.Close()
		if err := root.removeFile(name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for parent := path.Dir(name); parent != "."; parent = path.Dir(parent) {
			if root.removeDir(parent) != nil {
				break // it has more, or is a link
			}
		}
		return nil
	})
}

func (folder) Probe(context.Context) error { return nil }

func (f folder) Put(ctx context.Context, name string, data []byte) error {
	return f.change(ctx, func() error { return f.write(ctx, name, data, dir.rename) })
}

func (f folder) Create(ctx context.Context, name string, data []byte) error {
	return f.change(ctx, func() error { return f.write(ctx, name, data, nameIfFree) })
}

func (f folder) change(ctx context.Context, request func() error) error {
	_, err := inFolder(ctx, f, func() (struct{}, error) { return struct{}{}, request() })
	return err
}

// write makes a durable file under a temporary name, and has publish give it its own.
func (f folder) write(ctx context.Context, name string, data []byte, publish func(in dir, from, to string) error) error {
	if f.mark == "" {
		if err := os.MkdirAll(f.path, 0o700); err != nil {
			return err
		}
	}
	root, err := f.open()
	if err != nil {
		return err
	}
	defer root.Close()
	parent, err := root.makeSub(path.Dir(name))
	if err != nil {
		return err
	}
	defer parent.Close()
	temporary := temporaryName()
	file, err := parent.create(temporary)
	if err != nil {
		return err
	}
	defer parent.removeFile(temporary)
	_, err = file.Write(data)
	// A caller that has left may have changed the bytes.
	if err := errors.Join(err, file.Sync(), file.Close(), ctx.Err()); err != nil {
		return err
	}
	if err := publish(parent, temporary, path.Base(name)); err != nil {
		return err
	}
	return errors.Join(parent.Sync(), parent.syncSub("..")) // parent may be new
}
