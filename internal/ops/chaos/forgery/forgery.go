// Package forgery makes frames of a node's write-ahead log, as a user could who knows all but the log's secret.
package forgery

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
)

// Shape ends the header of every forged frame: it holds no records, and its file is 1 MiB long.
const Shape = "\x00\x01\x00\x00\x00\x00\x00\x00"

// Frame is the first frame of a segment, if the secret is all zeros. It is what would deceive a log
// that failed to draw one: wherever it lies behind a torn write, that log is taken for damaged.
func Frame(segment uint32) []byte {
	block, _ := aes.NewCipher(make([]byte, 16)) // these fail only for wrong sizes
	gcm, _ := cipher.NewGCM(block)
	tag := func(offset uint64, data string) []byte {
		nonce := slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(segment))[2:], binary.BigEndian.AppendUint64(nil, offset)[2:])
		return gcm.Seal(nil, nonce, nil, []byte(data))
	}
	return slices.Concat(tag(1<<48-1, "")[:8], tag(0, Shape), []byte(Shape))
}

// Text is a frame for ids and keys. A true marker and tag are hardly ever UTF-8, so it has a guess at them.
func Text(guess uint64) []byte {
	word := binary.BigEndian.AppendUint64(nil, guess&0x7f7f7f7f7f7f7f7f)
	return slices.Concat(word, word, word, []byte(Shape))
}
