package api

import (
	"bytes"
	"compress/gzip"
	"io"
)

// TrimBOM drops the byte-order mark that some programs write before UTF-8.
func TrimBOM(body []byte) []byte { return bytes.TrimPrefix(body, []byte("\ufeff")) }

// IsGzip reports whether some data begins as gzip's does, and so as no text can.
func IsGzip(data []byte) bool { return bytes.HasPrefix(data, []byte("\x1f\x8b")) }

// Unwrap returns the JSON of a body as somebody else has sent it: perhaps gzipped, perhaps with a byte-order mark. It judges the size as a node does.
func Unwrap(body []byte) ([]byte, *Error) {
	if IsGzip(body) {
		unpacked, err := gzip.NewReader(bytes.NewReader(body))
		if err == nil {
			body, err = io.ReadAll(io.LimitReader(unpacked, MaxBodyBytes+1))
		}
		if err != nil {
			return nil, Errorf(CodeInvalid, "cannot unpack the gzipped body: %v", err)
		} else if len(body) > MaxBodyBytes {
			return nil, Errorf(CodeTooLarge, "unpacked, the body has more than %d bytes", MaxBodyBytes)
		}
	}
	if len(body) > MaxBodyBytes {
		return nil, Errorf(CodeTooLarge, "the body has %d bytes, and the most is %d", len(body), MaxBodyBytes)
	}
	return TrimBOM(body), nil
}
