package bulk

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// decode drops a byte-order mark, and turns the UTF-16 that it may announce into UTF-8.
func decode(data io.Reader) (*bufio.Reader, error) {
	raw := bufio.NewReader(data)
	head, err := raw.Peek(len(byteOrderMark))
	if err != nil && err != io.EOF {
		return nil, err
	}
	for mark, order := range map[string]binary.ByteOrder{"\xff\xfe": binary.LittleEndian, "\xfe\xff": binary.BigEndian} {
		if bytes.HasPrefix(head, []byte(mark)) {
			_, _ = raw.Discard(len(mark))
			return bufio.NewReader(transform.NewReader(raw, fromUTF16{order: order})), nil
		}
	}
	if string(head) == byteOrderMark {
		_, _ = raw.Discard(len(head))
	}
	return raw, nil
}

// fromUTF16 turns half a character into a byte that is no UTF-8, so that its line is bad. The library's decoder would put U+FFFD there.
type fromUTF16 struct {
	transform.NopResetter
	order binary.ByteOrder
}

func (f fromUTF16) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	for read < len(src) {
		rest, r, size := src[read:], rune(-1), 1
		if len(rest) >= 2 {
			r, size = rune(f.order.Uint16(rest)), 2
		}
		if len(dst)-written < utf8.UTFMax {
			return written, read, transform.ErrShortDst
		} else if len(rest) >= 4 {
			if pair := utf16.DecodeRune(r, rune(f.order.Uint16(rest[2:]))); pair != utf8.RuneError {
				r, size = pair, 4
			}
		} else if !atEOF && !utf8.ValidRune(r) {
			return written, read, transform.ErrShortSrc
		}
		if read += size; utf8.ValidRune(r) {
			written += utf8.EncodeRune(dst[written:], r)
		} else {
			dst[written] = 0xff
			written++
		}
	}
	return written, read, nil
}
