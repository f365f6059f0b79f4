package golden

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/worker"
)

// Every member of what is kept as JSON keeps its name and its kind, even one that no other golden file has: those of
// a split or a promotion, say. A worker's manifest is here because its library may be older than the node.
func TestGoldenMembers(t *testing.T) {
	lines := slices.Concat(
		members("record", reflect.TypeFor[archive.Record]()),
		members("origin", reflect.TypeFor[api.Origin]()),
		members("backup", reflect.TypeFor[backup.Manifest]()),
		members("worker", reflect.TypeFor[worker.Manifest]()),
	)
	slices.Sort(lines)
	current, written := fmt.Sprintf("testdata/members-v%d.txt", journal.Version), strings.Join(lines, "")
	Same(t, current, written, string(Keep(t, current, func() []byte { return []byte(written) })))
	for path, kept := range versions(t, "testdata/members-v*.txt") {
		for line := range strings.Lines(string(kept)) {
			if !slices.Contains(lines, line) {
				t.Errorf("%s: %q is gone or has changed. %s", path, strings.TrimSpace(line), advice(t, path))
			}
		}
	}
}

// members has a line for each leaf of a type that does not contain itself.
func members(path string, of reflect.Type) (lines []string) {
	switch of.Kind() {
	case reflect.Pointer:
		return members(path, of.Elem())
	case reflect.Slice, reflect.Array, reflect.Map:
		return members(path+"[]", of.Elem())
	case reflect.Struct:
		for f := range of.Fields() {
			name, options, _ := strings.Cut(f.Tag.Get("json"), ",")
			if slices.Contains(strings.Split(options, ","), "string") {
				name += ",string"
			}
			if f.Anonymous && name == "" {
				lines = append(lines, members(path, f.Type)...)
			} else if f.IsExported() && name != "-" {
				lines = append(lines, members(path+"."+cmp.Or(name, f.Name), f.Type)...)
			}
		}
	}
	if lines == nil {
		return []string{fmt.Sprintln(path, of.Kind())}
	}
	return lines
}
