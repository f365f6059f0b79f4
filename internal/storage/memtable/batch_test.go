package memtable

import (
	"bytes"
	"testing"
)

func TestLentWritesKeepTheirPlaceAndAreNotEncoded(t *testing.T) {
	const keys = "ABcdEfG" // the capitals are lent
	var b, added Batch
	for _, key := range []byte(keys) {
		if w := (Write{Set, []byte{key}, []byte("value")}); key < 'a' {
			b.Lend(w)
		} else {
			b.Add(w.Op, w.Key, w.Value)
			added.Add(w.Op, w.Key, w.Value)
		}
	}
	var got []byte
	for w := range b.Writes() {
		got = append(got, w.Key...)
	}
	if string(got) != keys || !bytes.Equal(b.Bytes(), added.Bytes()) {
		t.Errorf("the batch writes %s, and is encoded as %q", got, b.Bytes())
	}
}
