package codec

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
)

func TestShortFieldsAreCutAsProtowireCutsThem(t *testing.T) {
	r, short := rand.New(rand.NewPCG(1, 1)), 0
	for range 200_000 {
		data := make([]byte, r.IntN(300))
		for i := range min(len(data), 3) {
			data[i] = byte(r.IntN(256) >> r.IntN(8))
		}
		head, size := shortField(data)
		if size == 0 {
			continue
		}
		short++
		number, typ, want := protowire.ConsumeField(data)
		if size != want || protowire.EncodeTag(number, typ) != uint64(data[0]) {
			t.Fatalf("%x has a field of %d bytes, want %d", data[:3], size, want)
		}
		if value, _ := protowire.ConsumeBytes(data[1:]); typ == protowire.BytesType && !bytes.Equal(data[head:size], value) {
			t.Fatalf("%x has a value of %d bytes, want %d", data[:3], size-head, len(value))
		}
	}
	if short == 0 {
		t.Error("no field was short")
	}
}

// BenchmarkCutField finds the last field of a message like a turn.
func BenchmarkCutField(b *testing.B) {
	var turn []byte
	for i, size := range []int{26, -300, -11000, -11000, -1, 31, 190, 4, 110} {
		if number := protowire.Number(i + 1); size < 0 {
			turn = protowire.AppendVarint(protowire.AppendTag(turn, number, protowire.VarintType), uint64(-size))
		} else {
			turn = protowire.AppendBytes(protowire.AppendTag(turn, number, protowire.BytesType), make([]byte, size))
		}
	}
	for b.Loop() {
		_, _, _, _ = CutField(turn, 9)
	}
}
