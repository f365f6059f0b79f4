package memtable

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// ways are those by which a row leaves a table.
var ways = map[string]func(t *Table, key []byte){
	"get": func(t *Table, key []byte) { t.Get(key) },
	"scan": func(t *Table, key []byte) {
		_, rows := t.View().TopChanges(KindSpan(key[0]))
		for range rows {
		}
	},
	"flush": func(t *Table, key []byte) {
		for range t.Freeze(func(*Batch) {}).Rows(key[0]) {
		}
	},
}

// Each case runs in a process of its own, since it ends that.
func TestRowThatChangesInMemoryNeverLeavesTheTable(t *testing.T) {
	const variable, key, value = "MEMTABLE_FLIP", "\x21\x01receipt", "900"
	if order := os.Getenv(variable); order != "" {
		var way string
		var at int
		if _, err := fmt.Sscan(order, &way, &at); err != nil {
			t.Fatal(err)
		}
		table, b := New(1<<20), new(Batch)
		b.Add(Set, []byte(key), []byte(value))
		table.Apply(b)
		s := &table.active.rows[partOf([]byte(key)).stripe()]
		row, _ := table.active.latest(s, key[0], []byte(key))
		row[at] ^= 1
		defer func() { _ = recover() }()
		ways[way](table, []byte(key))
		return
	}
	flips := map[string]int{
		"number": 4, "deleted": 8, "size": 12, "key": versionHeader + len(key) - 1, "value": versionHeader + len(key),
	}
	for way := range ways {
		for part, at := range flips {
			if way == "get" && part == "key" || way == "scan" && part == "number" {
				continue // the row is not found, and so does not leave
			}
			child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
			child.Env = append(os.Environ(), fmt.Sprint(variable, "=", way, " ", at))
			if said, err := child.CombinedOutput(); err == nil || !strings.Contains(string(said), changedInMemory) {
				t.Errorf("a %s with a flip in the %s ended with %v: %s", way, part, err, said)
			}
		}
	}
}
