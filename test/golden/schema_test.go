package golden

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/keelhaul/keelhaul/internal/journal"
	_ "github.com/keelhaul/keelhaul/internal/node" // for every message that a node knows
)

// Every field that was ever stored or sent keeps its number and its type. A new one needs
// a new version as well: an older replica would skip it, and apply the rest of the entry.
func TestGoldenSchema(t *testing.T) {
	var lines []string
	protoregistry.GlobalTypes.RangeMessages(func(m protoreflect.MessageType) bool {
		for fields, i := m.Descriptor().Fields(), 0; i < fields.Len(); i++ {
			f := fields.Get(i)
			kind := f.Kind().String()
			if f.Message() != nil {
				kind = string(f.Message().Name())
			}
			if f.IsList() {
				kind = "[]" + kind
			}
			lines = append(lines, fmt.Sprintf("%s = %d %s\n", f.FullName(), f.Number(), kind))
		}
		return true
	})
	protoregistry.GlobalTypes.RangeEnums(func(e protoreflect.EnumType) bool {
		for values, i := e.Descriptor().Values(), 0; i < values.Len(); i++ {
			lines = append(lines, fmt.Sprintf("%s = %d\n", values.Get(i).FullName(), values.Get(i).Number()))
		}
		return true
	})
	lines = slices.DeleteFunc(lines, func(line string) bool { return !strings.HasPrefix(line, "keelhaul.") })
	slices.Sort(lines)

	current, written := fmt.Sprintf("testdata/schema-v%d.txt", journal.Version), strings.Join(lines, "")
	Same(t, current, written, string(Keep(t, current, func() []byte { return []byte(written) })))
	for path, kept := range versions(t, "testdata/schema-v*.txt") {
		for line := range strings.Lines(string(kept)) {
			if !slices.Contains(lines, line) && (versionOf(t, path) >= journal.Baseline || !retired(line)) {
				t.Errorf("%s: %q is gone or has changed. %s", path, strings.TrimSpace(line), advice(t, path))
			}
		}
	}
}

// onlySent matches a field of a message that is never stored, and gives the message and the number.
var onlySent = regexp.MustCompile(`^(keelhaul\.(?:directory\.(?:Request|Answer)|(?:membership|router)\.\w+))\.\w+ = (\d+) `)

// retired reports whether a line is such a field, whose number is now reserved. No node below the baseline can send it any more.
func retired(line string) bool {
	found := onlySent.FindStringSubmatch(line)
	if found == nil {
		return false
	}
	number, _ := strconv.Atoi(found[2])
	m, err := protoregistry.GlobalTypes.FindMessageByName(protoreflect.FullName(found[1]))
	return err == nil && m.Descriptor().ReservedRanges().Has(protoreflect.FieldNumber(number))
}

// versionOf reads the cluster version in a golden file's name.
func versionOf(t *testing.T, path string) (version int) {
	_, suffix, _ := strings.Cut(path, "-v")
	_, err := fmt.Sscanf(suffix, "%d", &version)
	must(t, err)
	return version
}
