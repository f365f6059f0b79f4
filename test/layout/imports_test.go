package layout

import (
	"go/parser"
	"go/token"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/test/must"
)

const module = "github.com/keelhaul/keelhaul"

// layers is the design, top to bottom. A package may import those in later
// rows, and its own subpackages. Tests may import anything.
var layers = [][]string{
	{"connect", "tools"},
	{"examples", "cmd"},
	{"test", "bench"},
	{"internal/ops/bench", "internal/ops/bulk", "internal/ops/starter"},
	{"."},
	{"internal/node/commands", "internal/node/process"},
	{"internal/node", "internal/node/program", "internal/ops/dev", "internal/ops/backup", "client", "actortest"},
	{"actor"},
	{"internal/worker"},
	{"internal/gateway"},
	{"internal/gateway/router", "internal/ops/vitals"},
	{"internal/host", "internal/archive"},
	{"internal/journal", "internal/host/guard"},
	{"internal/cluster/directory", "internal/cluster/witness"},
	{"internal/replication", "internal/cluster/recovery"},
	{"internal/storage"},
	{"internal/cluster/membership"},
	{"internal/cluster/placement"},
	{"internal/transport"},
	{"internal/gateway/express", "internal/worker/goworker", "internal/node/crashreport", "internal/transport/sealed", "internal/ops/tracing", "internal/ops/outcomes"},
	{"internal/transport/keys", "internal/admission", "internal/host/invoke"},
	{"internal/values/gate"},
	{"internal/gateway/members"},
	{"internal/values/clientjson", "internal/migrate/frozen", "internal/migrate/version12"},
	{"internal/values"},
	{"internal/base/api", "internal/base/app", "internal/base/env"},
	{"internal/base/files", "internal/base/ident", "internal/admission/window", "internal/base/codec", "internal/values/delta", "internal/base/wake", "internal/base/setting"},
	{"internal/base/limits"},
}

// layerOf finds the entry of layers that covers a folder, and its row.
func layerOf(dir string) (entry string, row int) {
	for entry = dir; ; entry = path.Dir(entry) {
		row = slices.IndexFunc(layers, func(entries []string) bool { return slices.Contains(entries, entry) })
		if row >= 0 || path.Dir(entry) == "." {
			return entry, row
		}
	}
}

// mayKnowPebble keeps the store behind package disk. Package files, and the rigs that
// give a node a faulty disk, may use Pebble's file systems and nothing else of it.
func mayKnowPebble(entry, imported string) bool {
	return entry == "internal/storage" || (entry == "internal/base/files" || entry == "test") && strings.Contains(imported, "/vfs")
}

func TestImportsPointDown(t *testing.T) {
	eachGoFile(t, func(file string, text []byte) {
		if strings.HasSuffix(file, "_test.go") {
			return
		}
		from, fromRow := layerOf(path.Dir(file))
		if fromRow < 0 {
			t.Errorf("%s is in no layer; add its package to this test's list", file)
			return
		}
		source := must.Get(parser.ParseFile(token.NewFileSet(), file, text, parser.ImportsOnly))
		for _, spec := range source.Imports {
			imported := strings.Trim(spec.Path.Value, `"`)
			if strings.HasPrefix(imported, "github.com/cockroachdb/pebble") && !mayKnowPebble(from, imported) {
				t.Errorf("%s imports %s; use the types of internal/storage/disk", file, imported)
			}
			rest, ours := strings.CutPrefix(imported, module)
			if !ours {
				continue
			}
			switch to, toRow := layerOf(path.Clean("." + rest)); {
			case to == from:
			case to == "examples" && (from == "cmd" || from == "test" || from == "bench"): // for Parcelwise's message types
			case toRow <= fromRow:
				t.Errorf("%s imports %s, which is not below it", file, to)
			case from == "examples" && strings.HasPrefix(to, "internal/"):
				t.Errorf("%s imports %s, which a user's program could not", file, to)
			}
		}
	})
}
