package security_test

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"os"
	"regexp"
	"testing"
	"time"

	"golang.org/x/crypto/chacha20poly1305"
)

// TLS would gather 64 KiB of a message that comes after the handshake, and wait for its last byte.
func TestAStrangersEndlessMessageAfterTheHandshakeIsCutShort(t *testing.T) {
	run(t, true, func(w *world) {
		raw, err := w.net.Host(strangerIP).Dial(w.ctx, w.nodes[0].ip+apiPort)
		w.must(err)
		defer raw.Close()
		var secrets bytes.Buffer
		conn := tls.Client(raw, &tls.Config{InsecureSkipVerify: true, MinVersion: tls.VersionTLS13, KeyLogWriter: &secrets})
		w.must(conn.Handshake())

		// No library sends such a thing, so the records are sealed by hand (RFC 8446, 5.2 and 7.3).
		secret, err := hex.DecodeString(regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`).FindStringSubmatch(secrets.String())[1])
		w.must(err)
		expand := func(label string, length int) []byte {
			key, err := hkdf.Expand(sha256.New, secret, string([]byte{0, byte(length), byte(6 + len(label))})+"tls13 "+label+"\x00", length)
			w.must(err)
			return key
		}
		var aead cipher.AEAD
		if conn.ConnectionState().CipherSuite == tls.TLS_CHACHA20_POLY1305_SHA256 {
			aead, err = chacha20poly1305.New(expand("key", 32))
		} else {
			block, _ := aes.NewCipher(expand("key", 16))
			aead, err = cipher.NewGCM(block)
		}
		w.must(err)
		closedAfter := func(sequence byte, fragment []byte) bool {
			nonce, size := expand("iv", 12), len(fragment)+1+aead.Overhead()
			nonce[11] ^= sequence
			head := []byte{23, 3, 3, byte(size >> 8), byte(size)}
			w.must(raw.SetDeadline(time.Now().Add(time.Second)))
			_, _ = raw.Write(aead.Seal(bytes.Clone(head), nonce, append(fragment, 22), head))
			_, err := io.Copy(io.Discard, raw)
			return !errors.Is(err, os.ErrDeadlineExceeded)
		}
		if closedAfter(0, []byte{11, 0, 0xff, 0xff}) || closedAfter(1, make([]byte, 16<<10)) {
			w.Error("the rig is broken: the node hung up within the ration")
		} else if !closedAfter(2, make([]byte, 16<<10)) {
			w.Error("it waits for more, after 32 KiB of one message")
		}
	})
}
