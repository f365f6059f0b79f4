package hostile

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/record"

	"github.com/keelhaul/keelhaul/internal/env"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// A forgery that the real reader would not take tests nothing.
func TestPebbleTakesAForgedChunkForItsOwn(t *testing.T) {
	chunk := logChunk(env.Seeded(1, 0), 42)
	reader, err := record.NewReader(bytes.NewReader(chunk), 42).Next()
	if err == nil {
		_, err = io.ReadAll(reader)
	}
	if err != nil {
		t.Errorf("Pebble does not read % x as a record of log 42: %v", chunk, err)
	}
	chunk[len(chunk)-1]++
	if _, err := record.NewReader(bytes.NewReader(chunk), 42).Next(); err == nil {
		t.Error("Pebble takes any bytes for a chunk, so this test shows nothing")
	}
}

func TestAForgedFrameIsAsOnTheWire(t *testing.T) {
	golden, err := os.ReadFile("../../internal/transport/testdata/frames-v1.txt")
	if line := fmt.Sprintf("frame %x\n", frame(2, 4, 1, 0x0102030405060708, []byte("call"))); !strings.Contains(string(golden), line) {
		t.Errorf("the transport's golden file lacks %q: %v", line, err)
	}
}

func TestAForgedEntryDecodes(t *testing.T) {
	var entry pb.Entry
	if err := entry.UnmarshalVT(forgeEntry(env.Seeded(1, 0))); err != nil || entry.Fence == nil && len(entry.Turns) == 0 {
		t.Errorf("got %v, %v", &entry, err)
	}
}

func TestForgedTextFitsAnIDAndHasChunksInIt(t *testing.T) {
	const chunkHeader = "\x00\x00\x09" // its length and its kind
	r, chunks := env.Seeded(1, 0), 0
	for range 100 {
		text := forgeText(r, 128)
		if len(text) > 128 || !utf8.ValidString(text) {
			t.Fatalf("%q is no id", text)
		}
		chunks += strings.Count(text, chunkHeader)
	}
	if chunks < 100 {
		t.Errorf("100 ids hold only %d chunks", chunks)
	}
}
