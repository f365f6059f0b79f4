// Package sweep_test has this release rewrite what the release 3d76f26 has stored.
package sweep_test

import (
	"archive/zip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/rows"
)

// weighedPallet is what this release has made of a pallet.
type (
	weighedPallet struct{ Grams int }
	reload        struct{ Kilos int }
)

func (m reload) Apply(t *actor.Turn[weighedPallet]) error {
	t.State.Grams += 1000 * m.Kilos
	return nil
}

type world struct {
	*memcluster.Cluster
	t        *testing.T
	old      fs.FS
	bank     teller
	services []actor.Provider
	migrated atomic.Int64
	deaths   int // by package fatal
	through  *memcluster.Node
}

// inWorld has three nodes, which are not started, an hour after the old release has stopped.
func inWorld(t *testing.T, relics actor.Definition, story func(*world)) {
	archive, err := zip.OpenReader("testdata/depot.zip")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { archive.Close() })
	w := &world{old: archive}
	w.services = []actor.Provider{w.bank.provider()}
	memcluster.Run(t, w.program(relics), func(t *testing.T, c *memcluster.Cluster) {
		w.Cluster, w.t = c, t
		time.Sleep(time.Hour)
		for range 3 {
			w.add()
		}
		w.through = c.Nodes[0]
		story(w)
	})
}

func (w *world) program(relics actor.Definition) []actor.Definition {
	weigh := func(old pallet) (weighedPallet, error) {
		w.migrated.Add(1)
		return weighedPallet{1000 * old.Kilos}, nil
	}
	return []actor.Definition{crateType, ledgerType, relics, actor.Define("pallet", actor.On[reload]("load"), actor.Migrate(1, weigh))}
}

func (w *world) add() *memcluster.Node {
	services, err := actor.Services(w.services...)
	w.Must(err)
	n := w.Add()
	n.Config.Services, n.Config.TurnTimeout = services, 30*time.Second
	n.Tune = func(e *env.Env) { e.Log = slog.New(slog.DiscardHandler) } // the depot's handlers and bank fail all the time
	return n
}

// upgrade starts the nodes on the old release's folders.
func (w *world) upgrade() {
	for _, n := range w.Nodes {
		w.Must(fs.WalkDir(w.old, n.Config.Name, func(name string, entry fs.DirEntry, err error) error {
			target := path.Join(memcluster.Data, strings.TrimPrefix(name, n.Config.Name))
			if err != nil || entry.IsDir() {
				return n.FS.MkdirAll(target, 0o700)
			}
			data, err := fs.ReadFile(w.old, name)
			w.Must(err)
			file, err := n.FS.Create(target, vfs.WriteCategoryUnspecified)
			w.Must(err)
			defer file.Close()
			_, err = file.Write(data)
			return err
		}))
		n.FS = n.CopyDisk() // which syncs it
		n.Start()
	}
	w.await("the upgrade", func() bool { return w.status("/readyz") == http.StatusOK })
}

func (w *world) newStore() (backup.Store, string) {
	dir := w.t.TempDir()
	store, err := backup.OpenStore(dir)
	w.Must(err)
	return store, dir
}

// restore starts the nodes on the old release's backup.
func (w *world) restore() {
	store, dir := w.newStore()
	old, err := fs.Sub(w.old, "backup")
	w.Must(err)
	w.Must(os.CopyFS(dir, old))
	w.Restore(store)
}

// ask gives status 0 if there is no answer.
func (w *world) ask(n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
	ctx, cancel := context.WithTimeout(w.t.Context(), time.Minute)
	defer cancel()
	request, _ := http.NewRequestWithContext(ctx, method, n.URL+path, strings.NewReader(body))
	if id != "" {
		request.Header.Set("Idempotency-Key", id)
	}
	response, err := w.HTTP.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	answer, _ = io.ReadAll(response.Body)
	return response.StatusCode, answer
}

func (w *world) status(path string) int {
	status, _ := w.ask(w.through, http.MethodGet, path, "", "")
	return status
}

func get[T any](w *world, path string) (value T) {
	w.t.Helper()
	var status int
	var body []byte
	for range 60 {
		if status, body = w.ask(w.through, http.MethodGet, path, "", ""); status == http.StatusOK {
			w.Must(json.Unmarshal(body, &value))
			return value
		}
		w.deaths += w.Supervise(time.Second)
	}
	w.t.Fatalf("%s: %d %s", path, status, body)
	return value
}

func (w *world) await(what string, done func() bool) {
	w.t.Helper()
	for deadline := time.Now().Add(8 * time.Minute); !done(); w.deaths += w.Supervise(time.Second) {
		if time.Now().After(deadline) {
			w.t.Fatalf("waited in vain for %s; the sweep stands at %+v, and has left %+v", what, w.report(), w.leftovers())
		}
	}
}

func (w *world) report() api.SweepReport {
	v := get[api.Vitals](w, "/v1/cluster/vitals")
	return v.Sweep()
}

func (w *world) swept() bool { return !get[api.Cluster](w, "/v1/cluster").Sweeping }

func (w *world) leftovers() (all []api.Leftover) {
	for page := (api.Leftovers{}); ; {
		page = get[api.Leftovers](w, "/v1/values/old?after="+page.Next)
		if all = append(all, page.Values...); page.Next == "" {
			return all
		}
	}
}

// oldValues counts them by a census.
func (w *world) oldValues() (n int) {
	census := get[api.Values](w, "/v1/values")
	if !census.Exact {
		w.t.Fatal("the census is a sample")
	}
	for _, c := range census.Counts {
		if len(c.Ref) == 0 {
			n += int(c.Count)
		}
	}
	return n
}

// awaitAllButTheAnswer waits until only the answer is left that is held up behind parked mail.
func (w *world) awaitAllButTheAnswer(unreadable int64) {
	w.t.Helper()
	w.await("all but one value", func() bool {
		return w.report() == api.SweepReport{SlicesLeft: 1, Waiting: 1, Unreadable: unreadable} && w.oldValues() == 1+int(unreadable)
	})
}

// freeTheAnswer skips the mail that is parked ahead of it.
func (w *world) freeTheAnswer() {
	w.t.Helper()
	for _, m := range get[api.StuckList](w, "/v1/parked").Messages {
		if m.Actor == "crate/6" {
			w.await("the skip", func() bool {
				status, _ := w.ask(w.through, http.MethodPost, "/v1/parked/skip", "", fmt.Sprintf(`{"actor": %q, "id": %q}`, m.Actor, m.ID))
				return status == http.StatusOK || status == http.StatusNotFound
			})
			return
		}
	}
	w.t.Fatal("crate/6 has nothing parked")
}

// stopAndCheckRows looks through each disk for what no request can show.
func (w *world) stopAndCheckRows(wantSwept bool) {
	w.t.Helper()
	time.Sleep(2 * time.Second) // for followers to apply
	for _, n := range w.Nodes {
		w.Must(n.Stop())
	}
	parted := 0
	for _, n := range w.Nodes {
		e := env.System(slog.New(slog.DiscardHandler))
		e.FS, e.Map = n.CopyDisk(), nil
		d, err := disk.Open(e, memcluster.Data, n.Config.Name)
		w.Must(err)
		found := rows.Values(w.t, d.DB)
		w.Must(d.Close())
		if parted += found.Parted; len(found.Orphans) > 0 || found.Whole > 0 || wantSwept && found.Stamped > 0 {
			w.t.Errorf("%s has %+v", n.Config.Name, found)
		}
	}
	if parted == 0 {
		w.t.Error("no disk has a value")
	}
}

// finish lets the time come at which all that was pending can be done, and checks that each thing is done once.
// fees has how many each crate was sent, all for its first line.
func (w *world) finish(fees map[int]int) {
	w.t.Helper()
	w.stopAndCheckRows(true)
	time.Sleep(time.Until(due))
	for _, n := range w.Nodes {
		n.Start()
	}
	time.Sleep(40 * time.Second)
	for i := range crates {
		w.checkCrate(i, fees[i])
	}
	if n := w.migrated.Load(); n > 0 {
		w.t.Errorf("Migrate has run %d times, although no pallet has been used", n)
	}
	for i := range pallets {
		if got := get[stateOf[weighedPallet]](w, fmt.Sprint("/v1/actors/pallet/", i)); got.State.Grams != 1000*(i+1) || got.Position != 1 {
			w.t.Errorf("pallet %d is %+v", i, got)
		}
	}
	var before map[string]debit
	data, err := fs.ReadFile(w.old, "keys.json")
	w.Must(err)
	w.Must(json.Unmarshal(data, &before))
	w.bank.mu.Lock()
	defer w.bank.mu.Unlock()
	if len(before) != crates/5 || !maps.Equal(before, w.bank.asked) {
		w.t.Errorf("the bank was asked under %d keys, and now under %d, or for something else", len(before), len(w.bank.asked))
	}
}

type stateOf[S any] struct {
	Position int
	State    S
}

// shownCrate is a crate, without the wait for its seal.
type shownCrate struct {
	Seal                       string
	Fees, Due, Beats, Paid, In int
	Said                       []string
}

func (w *world) checkCrate(i, fees int) {
	w.t.Helper()
	key := strconv.Itoa(i)
	want := stateOf[shownCrate]{2 + fees, shownCrate{Seal: "seal-" + key, Fees: fees, Due: i + 1, In: i}}
	turns := map[string]string{"ring": fmt.Sprintf(`{"Cents":%d}`, i+1)}
	switch i % 10 {
	case 1:
		want.State.Beats, turns["beat"] = 1, `{"By":1}`
	case 2, 3:
		want.State.Paid, turns["paid"] = i+1, `{"Extra":1}`
	case 4:
		if got := get[stateOf[ledger]](w, "/v1/actors/ledger/"+key); got != (stateOf[ledger]{2, ledger{1, 1, i}}) {
			w.t.Errorf("ledger %d is %+v", i, got)
		}
	case 5:
		want.State.Said, turns["snag"] = []string{"timer"}, `{"Note":"timer"}`
	}
	if i == 6 {
		want.State.Said, turns["tallied"], turns["snag"] = []string{"asked 7 <nil>"}, `{"Note":"asked"}`, `{"Note":"mail"}`
	}
	want.Position += len(turns) - 1
	if got := get[stateOf[shownCrate]](w, "/v1/actors/crate/"+key); fmt.Sprint(got) != fmt.Sprint(want) {
		w.t.Errorf("crate %d is %+v, want %+v", i, got, want)
	}
	for _, turn := range get[api.History](w, "/v1/actors/crate/"+key+"/history").Turns {
		if turn.ID == "" && string(turn.Body) != turns[turn.Message] {
			w.t.Errorf("crate %d has had %q as %s, want %s", i, turn.Message, turn.Body, turns[turn.Message])
		}
	}
	var cents, wantCents []int
	for _, item := range get[api.Items](w, "/v1/actors/crate/"+key+"/collections/lines?limit=1000").Items {
		var l struct{ Cents int }
		w.Must(json.Unmarshal(item.Value, &l))
		cents = append(cents, l.Cents)
	}
	for line := range linesOf(i) {
		wantCents = append(wantCents, i+line)
	}
	if fees > 0 && wantCents == nil {
		wantCents = []int{0}
	}
	if fees > 0 {
		wantCents[0] += 1000 * fees
	}
	if !slices.Equal(cents, wantCents) {
		w.t.Errorf("crate %d has the lines %v, want %v", i, cents, wantCents)
	}
}
