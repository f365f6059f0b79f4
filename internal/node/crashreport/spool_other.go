//go:build !linux

package crashreport

import (
	"errors"
	"io"
)

func newSpool(string) (io.ReadCloser, int, func(), error) { return nil, 0, nil, errors.ErrUnsupported }

func takeSpool(string, int) string { return "" }
