package gateway

import (
	"bytes"
	"compress/gzip"
	"io"
	"strings"

	"github.com/keelhaul/keelhaul/internal/base/api"
)

// unpackerCost is gzip's window and tables.
const unpackerCost = 64 << 10

// unpack undoes a body's Content-Encoding. The limit holds for the result too, whose memory is claimed as it grows.
func (x *exchange) unpack(packed []byte, encodings []string, limit int) ([]byte, *api.Error) {
	switch encoding := strings.ToLower(strings.Join(encodings, ", ")); encoding {
	case "", "identity", "utf-8": // the last is a common mistake, and means no packing either
		return packed, nil
	case "gzip", "x-gzip":
	default:
		return nil, invalid("the Content-Encoding %.40q is not taken: use gzip, or none", encoding)
	}
	if err := x.memory.growBulk(unpackerCost); err != nil {
		return nil, err
	}
	var body []byte
	unpacker, err := gzip.NewReader(bytes.NewReader(packed))
	for err == nil && len(body) <= limit {
		if len(body) == cap(body) {
			size := min(4*max(cap(body), len(packed)), limit+1)
			if err := x.memory.growBulk(size - cap(body)); err != nil {
				return nil, err
			}
			body = append(make([]byte, 0, size), body...)
		}
		var n int
		n, err = unpacker.Read(body[len(body):cap(body)])
		body = body[:len(body)+n]
	}
	if len(body) > limit {
		return nil, tooLarge("unpacked, the request's body", limit)
	} else if err != io.EOF {
		return nil, invalid("the request's Content-Encoding is gzip, but its body cannot be unpacked: %v", err)
	}
	return body, nil
}
