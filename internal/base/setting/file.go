package setting

import (
	"bytes"
	"os"

	"golang.org/x/text/encoding/unicode"
)

// Decode returns a file's text in UTF-8, without a byte-order mark. One that has no such mark is left as it is.
// So is damaged UTF-16, for its reader to refuse: the decoder would put U+FFFD into a key or an id.
func Decode(saved []byte) []byte {
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		utf16 := unicode.UTF16(order, unicode.ExpectBOM)
		if text, err := utf16.NewDecoder().Bytes(saved); err == nil {
			if again, _ := utf16.NewEncoder().Bytes(text); bytes.Equal(again, saved) {
				return text
			}
		}
	}
	return bytes.TrimPrefix(saved, []byte("\ufeff"))
}

// ReadFile reads a file and decodes it.
func ReadFile(path string) ([]byte, error) {
	saved, err := os.ReadFile(path)
	return Decode(saved), err
}
