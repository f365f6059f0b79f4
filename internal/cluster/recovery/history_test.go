package recovery

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

var (
	update     = flag.Bool("update", false, "rewrite the transcripts in testdata")
	recoveries = flag.Int("recoveries", 2, "how many the model explores, besides the one that chooses a side; 3 take half a minute")
)

// A world is some nodes, each with what package directory would keep on its disk. Ids count up from 1.
type world struct {
	nodes  []node
	lastID ident.History
}

type node struct {
	table *placement.Table
	Meetings
}

func newWorld(nodes int) world {
	rows := placement.Rows{Settings: &placement.Settings{History: 1}}
	for i := range nodes {
		rows.Members = append(rows.Members, placement.Member{ID: ident.Node(i + 1), Seat: i})
	}
	t := (*placement.Table)(nil).With(1, rows.Stamped(1))
	return world{slices.Repeat([]node{{t, Meetings{Own: HistoryOf(t)}}}, nodes), 1}
}

// hear is one half of a greeting, since the answer may be lost.
func (w world) hear(to, from int) world {
	w.nodes = slices.Clone(w.nodes)
	n, peer := &w.nodes[to], w.nodes[from]
	if GoesOver(ident.Node(to+1), n.table, peer.table) {
		n.table, n.Meetings = peer.table, n.Enter(peer.Own)
	}
	n.Meetings = n.Meet(peer.Meetings)
	return w
}

// recover founds a history on one node, with seats for itself and the others that are named.
func (w world) recover(on int, seats ...int) world {
	w.nodes, w.lastID = slices.Clone(w.nodes), w.lastID+1
	n := &w.nodes[on]
	h, version := n.Successor(w.lastID), placement.NextRestart(n.table.Version)
	rows := placement.Rows{Settings: &placement.Settings{History: h.ID, Descent: placement.Descent{Ancestors: h.Ancestors, Rivals: h.Rivals, FoundedAt: version}}}
	for i := range w.nodes {
		m := placement.Member{ID: ident.Node(i + 1), Seat: i, State: placement.Retired}
		if i == on || slices.Contains(seats, i) {
			m.State = placement.Active
		}
		rows.Members = append(rows.Members, m)
	}
	n.table, n.Meetings = n.table.With(version, rows.Stamped(version)), n.Enter(h)
	return w
}

func (w world) String() string {
	var b strings.Builder
	for i, n := range w.nodes {
		state := "serves"
		if !n.Serves() {
			state = "stopped by"
		}
		for _, h := range n.Met {
			state += fmt.Sprintf(" %d", h.ID)
		}
		fmt.Fprintf(&b, "  n%d: history %d, ancestors %d, rivals %d: %s\n", i+1, n.Own.ID, n.Own.Ancestors, n.Own.Rivals, state)
	}
	return b.String()
}

// A transcript's lines are "nodes N", "recover on N seating N...", "greet N N" and comments. Those that are indented are the outcome.
func TestTranscripts(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	if len(files) == 0 {
		t.Fatal("there are none")
	}
	for _, file := range files {
		want, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		var w world
		var got strings.Builder
		for line := range strings.Lines(string(want)) {
			if strings.HasPrefix(line, " ") {
				continue
			}
			got.WriteString(line)
			var args []int
			for _, word := range strings.Fields(line) {
				if n, err := strconv.Atoi(strings.TrimPrefix(word, "n")); err == nil {
					args = append(args, n-1)
				}
			}
			switch command, _, _ := strings.Cut(line, " "); command {
			case "nodes":
				w = newWorld(args[0] + 1)
			case "recover":
				w = w.recover(args[0], args[1:]...)
			case "greet":
				w = w.hear(args[1], args[0]).hear(args[0], args[1])
			default:
				continue
			}
			got.WriteString(w.String())
		}
		if *update {
			err = os.WriteFile(file, []byte(got.String()), 0o644)
		} else if got.String() != string(want) {
			err = fmt.Errorf("it now reads:\n%s", &got)
		}
		if err != nil {
			t.Errorf("%s: %v", file, err)
		}
	}
}

// Every order of greetings, lost answers and recoveries, with any seats, on three nodes.
func TestEveryOrderOfRecoveriesAndGreetings(t *testing.T) {
	const nodes = 3
	key := func(w world) string {
		text := w.String()
		for _, n := range w.nodes {
			text += fmt.Sprint(n.Met, len(n.table.Members))
			for _, m := range n.table.Members {
				text += fmt.Sprint(" ", m.Seat)
			}
		}
		return fmt.Sprint(w.lastID, text)
	}
	seen, stopped := map[string]bool{}, 0
	for queue := []world{newWorld(nodes)}; len(queue) > 0 && !t.Failed(); queue = queue[1:] {
		w := queue[0]
		visit := func(next world) {
			if k := key(next); !seen[k] {
				seen[k], queue = true, append(queue, next)
			}
		}
		for a := range nodes {
			for b := range nodes {
				if a != b {
					visit(checkGreeting(t, w, a, b))
				}
			}
			for _, seats := range [][]int{{}, {(a + 1) % nodes}, {(a + 2) % nodes}, {0, 1, 2}} {
				if int(w.lastID) <= *recoveries {
					visit(w.recover(a, seats...))
				}
			}
			if !w.nodes[a].Serves() {
				stopped++
				checkOneRecoveryChooses(t, w, a)
			}
		}
	}
	if t.Logf("%d states, with %d stopped nodes", len(seen), stopped); stopped == 0 {
		t.Error("no node ever stopped")
	}
}

func checkGreeting(t *testing.T, w world, to, from int) world {
	heard := w.hear(to, from)
	before, after := w.nodes[to], heard.nodes[to]
	both := heard.hear(from, to)
	switch a, b := both.nodes[to], both.nodes[from]; {
	case a.Own.ID != b.Own.ID && a.Own.Knows(b.Own.ID) && b.Own.Knows(a.Own.ID):
		t.Errorf("two histories have given each other up:\n%v", both)
	case a.Own.ID != b.Own.ID && a.Serves() && b.Serves():
		t.Errorf("n%d and n%d have met, and both serve:\n%v", to+1, from+1, both)
	case before.Own.ID == w.nodes[from].Own.ID && a.Serves() != b.Serves():
		t.Errorf("n%d and n%d are of one history, and only one has stopped:\n%v", to+1, from+1, both)
	case after.table != before.table && (!after.Own.Continues(before.Own.ID) || !after.table.Seated(ident.Node(to+1))):
		t.Errorf("n%d has taken a table that removes it, or lacks its past:\n%v", to+1, heard)
	case !before.Serves() && after.Serves() && after.Own.ID == before.Own.ID:
		t.Errorf("n%d serves again without a recovery:\n%v", to+1, heard)
	}
	return heard
}

// A node that greets all and is then recovered serves, and is the only history to, whoever greets whom afterwards.
func checkOneRecoveryChooses(t *testing.T, w world, chosen int) {
	greetAll := func() {
		for range w.nodes { // a node may go over more than once
			for other := range w.nodes {
				w = w.hear(other, chosen).hear(chosen, other)
			}
		}
	}
	greetAll()
	w = w.recover(chosen)
	greetAll()
	for i, n := range w.nodes {
		if n.Serves() != (i == chosen) {
			t.Errorf("after n%d was chosen:\n%v", chosen+1, w)
		}
	}
}

func TestGoingOverWithoutAnID(t *testing.T) {
	recovered := func(on int, id ident.History) *placement.Table {
		t := *newWorld(3).recover(on, 2).nodes[on].table
		t.History, t.Descent = id, placement.Descent{}
		return &t
	}
	if !GoesOver(3, recovered(0, 0), recovered(0, 7)) {
		t.Error("a node that is upgraded late stays out of its own cluster")
	}
	if GoesOver(3, recovered(1, 0), recovered(0, 7)) {
		t.Error("a node of another recovery goes over")
	}
}
