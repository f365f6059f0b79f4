package shipping

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/keelhaul/keelhaul/internal/storage/objects"
)

// storeRequest is a call of an [objects.Store], in a form that a peer can make too.
type storeRequest struct {
	Verb          string
	Name          string
	Data          []byte `json:",omitempty"`
	Offset, Bytes int64
	WithinMs      int64 // for a peer
}

const verbPut, verbCreate, verbGet, verbRange, verbList = "put", "create", "get", "range", "list"

// storeAnswer is one that the store has given. That a file is missing, or its name taken, is no failure of the way there.
type storeAnswer struct {
	Data           []byte   `json:",omitempty"`
	Names          []string `json:",omitempty"`
	Missing, Taken bool
}

func (r storeRequest) makeOn(ctx context.Context, s objects.Store) (a storeAnswer, err error) {
	switch r.Verb {
	case verbPut:
		return a, s.Put(ctx, r.Name, r.Data)
	case verbList:
		a.Names, err = s.List(ctx, r.Name)
		return a, err
	case verbCreate:
		if err = s.Create(ctx, r.Name, r.Data); errors.Is(err, fs.ErrExist) {
			return storeAnswer{Taken: true}, nil
		}
		return a, err
	case verbGet:
		a.Data, err = s.Get(ctx, r.Name, r.Bytes)
	case verbRange:
		a.Data, err = s.GetRange(ctx, r.Name, r.Offset, r.Bytes)
	default:
		return a, fmt.Errorf("a store takes no request %q", r.Verb)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return storeAnswer{Missing: true}, nil
	}
	return a, err
}

// routedStore is the [objects.Store] behind a [router].
type routedStore struct{ router *router }

func (s routedStore) do(ctx context.Context, r storeRequest) (storeAnswer, error) {
	a, err := s.router.do(ctx, r)
	switch {
	case a.Missing:
		err = fs.ErrNotExist
	case a.Taken:
		err = fs.ErrExist
	}
	return a, err
}

func (s routedStore) Put(ctx context.Context, name string, data []byte) error {
	_, err := s.do(ctx, storeRequest{Verb: verbPut, Name: name, Data: data})
	return err
}

func (s routedStore) Create(ctx context.Context, name string, data []byte) error {
	_, err := s.do(ctx, storeRequest{Verb: verbCreate, Name: name, Data: data})
	return err
}

func (s routedStore) Get(ctx context.Context, name string, limit int64) ([]byte, error) {
	a, err := s.do(ctx, storeRequest{Verb: verbGet, Name: name, Bytes: limit})
	return a.Data, err
}

func (s routedStore) GetRange(ctx context.Context, name string, offset, bytes int64) ([]byte, error) {
	a, err := s.do(ctx, storeRequest{Verb: verbRange, Name: name, Offset: offset, Bytes: bytes})
	return a.Data, err
}

func (s routedStore) List(ctx context.Context, dir string) ([]string, error) {
	a, err := s.do(ctx, storeRequest{Verb: verbList, Name: dir})
	return a.Names, err
}

// Probe and Delete are not for a running archive.
func (routedStore) Probe(context.Context) error          { return errors.ErrUnsupported }
func (routedStore) Delete(context.Context, string) error { return errors.ErrUnsupported }
