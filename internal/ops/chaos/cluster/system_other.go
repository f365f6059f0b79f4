//go:build !linux

package cluster

import (
	"errors"
	"os"
	"syscall"
)

// Other systems have no namespaces, so their clusters are never isolated.

type tmpfs struct{ *os.File }

func dieWithParent() *syscall.SysProcAttr { return nil }

func newNamespace() (*namespace, error)    { return nil, errors.ErrUnsupported }
func (*namespace) do(f func() error) error { return f() }

func newTmpfs() (*tmpfs, error) { return nil, errors.ErrUnsupported }
func (*tmpfs) fill() error      { return errors.ErrUnsupported }
func (*tmpfs) free() error      { return errors.ErrUnsupported }
