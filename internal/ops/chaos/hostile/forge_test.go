package hostile

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/env"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/ops/chaos/forgery"
	"github.com/keelhaul/keelhaul/internal/storage/wal"
)

// A forgery that the real reader would not take tests nothing.
func TestALogWithoutASecretTakesAForgedFrameForItsOwn(t *testing.T) {
	const segment = 42
	replay := func(secret byte, pieces ...[]byte) error {
		folder := wal.Folder{FS: vfs.NewMem(), Secret: [16]byte{secret}}
		file, err := folder.FS.Create(fmt.Sprintf("wal-%012d.log", segment), vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = file.Write(append(slices.Concat(pieces...), make([]byte, 1<<20)...))
		}
		if err != nil {
			t.Fatal(err)
		}
		return wal.Replay(folder, wal.Position{Segment: segment}, func(wal.Record) bool { return true })
	}
	frame, torn := forgery.Frame(segment), make([]byte, 512)
	if err := replay(0, frame, torn, frame); err == nil || !strings.Contains(err.Error(), fmt.Sprint("from byte ", len(frame), ",")) {
		t.Errorf("the first was not read, or the second was no sign of damage: %v", err)
	}
	if err := replay(1, frame, torn, frame); err != nil {
		t.Errorf("a log with a secret is deceived too: %v", err)
	}
}

func TestAForgedFrameIsAsOnTheWire(t *testing.T) {
	golden, err := os.ReadFile("../../../transport/testdata/frames-v1.txt")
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

func TestForgedTextFitsAnIDAndHasFramesInIt(t *testing.T) {
	r, frames := env.Seeded(1, 0), 0
	for range 100 {
		text := forgeText(r, 128)
		if len(text) > 128 || !utf8.ValidString(text) {
			t.Fatalf("%q is no id", text)
		}
		frames += strings.Count(text, forgery.Shape)
	}
	if frames < 100 {
		t.Errorf("100 ids hold only %d frames", frames)
	}
}
