package golden

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// Only the files of the current versions may be open to change, and no sealed one has changed or gone.
func TestSealedFilesStayAsTheyAre(t *testing.T) {
	for dir, current := range map[string]int{"testdata": journal.Version, "../../internal/transport/testdata": transport.WireVersion} {
		list, err := os.ReadFile(filepath.Join(dir, "sealed.txt"))
		must(t, err)
		for line := range strings.Lines(string(list)) {
			sum, name, _ := strings.Cut(strings.TrimSpace(line), "  ")
			data, err := os.ReadFile(filepath.Join(dir, name))
			if err != nil || fmt.Sprintf("%x", sha256.Sum256(data)) != sum {
				t.Errorf("%s is sealed, and has changed (%v); a new format needs a new version", name, err)
			}
		}
		paths, _ := filepath.Glob(filepath.Join(dir, "*-v[0-9]*"))
		for _, path := range paths {
			if _, sealed := seal(t, path); !sealed && !strings.Contains(filepath.Base(path), fmt.Sprintf("-v%d.", current)) {
				t.Errorf("%s is of an earlier version, and is not sealed", path)
			}
		}
	}
}
