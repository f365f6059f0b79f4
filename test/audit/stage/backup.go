package stage

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/johannesboyne/gofakes3"
	"github.com/johannesboyne/gofakes3/backend/s3mem"

	"github.com/keelhaul/keelhaul/test/audit/record"
)

// backupToFolder backs up four nodes under load, and restores them as five.
func backupToFolder(s *stage) {
	s.found()
	s.startEveryone()
	sleep(15)
	place := s.path("copy")
	resend := s.backUp(place)
	s.destroy(s.machines)
	s.restore(place, "--nodes", "5", "--shards", "20")
	resend()
	s.startEveryone()
	s.deal("restart", "kill-all")
	s.finish()
	s.restoreAgain(place)
}

// restoreAgain makes a third cluster of the same backup, whose tokens must pass
// the second's too. Its sends are not recorded, since it has no part in their history.
func (s *stage) restoreAgain(place string) {
	tokens := func() (tokens []int64) {
		for _, shipment := range shipments {
			tokens = append(tokens, s.want("a payment", "200", "POST "+route(shipment)+"/payment", five, idHeader, "for its token").Token)
		}
		return tokens
	}
	second := tokens()
	each(s.nodes(), killAndWipe)
	each(s.nodes(), (*node).start)
	s.operate(s.nodes()[0], "restore", place, "--nodes", "5", "--tokens-above", strconv.FormatInt(second[0], 10))
	s.awaitWhole("a second restore")
	third := tokens()
	s.expect("restore", "tokens pass those of an earlier restore", true, slices.Min(third) > slices.Max(second), second, third)
}

// backupToS3 does so with collections, open questions and parked messages, and
// restores on fewer nodes: first from a damaged copy, and then with an interruption.
func backupToS3(s *stage) {
	const place = "s3://audit/monday"
	store := serveStore()
	s.found()
	s.startShipments()
	s.startLockers()
	letters := s.park()
	resend := s.backUp(place)
	s.free(letters)
	s.destroy(s.machines[:3])
	each(letters, s.endanger) // the backup has them parked
	s.restoreDamaged(place, store)
	s.restoreInterrupted(place, store)
	s.restore(place, "--nodes", "3", "--shards", "7")
	resend()
	s.startShipments()
	s.startLockers()
	s.deal("restart")
	s.free(letters)
	s.deal("kill-all")
	s.finish()
}

// backUp takes a backup while a node is killed, and lets the cluster work on for a
// while. It returns a function that sends again what was sent since, and a little more.
func (s *stage) backUp(place string, flags ...string) (resend func()) {
	since := max(0, len(s.settledSoFar())-500)
	s.killDuring(s.nodes()[2], 0.07, func() {
		start := record.Now()
		s.operate(s.nodes()[0], append([]string{"backup", place, "--parallel", "1", "--node-rate", "1"}, flags...)...)
		s.record.Add(record.Event{Kind: record.Backup, Start: start})
	})
	s.awaitWhole("backup")
	s.operate(s.nodes()[0], "backup", "verify", place)
	s.deal("restart")
	return func() {
		queue := make(chan message)
		var senders sync.WaitGroup
		for range 32 {
			senders.Go(func() {
				for m := range queue {
					s.insist(m, s.anyNode)
				}
			})
		}
		for _, m := range s.settledSoFar()[since:] {
			queue <- m
		}
		close(queue)
		senders.Wait()
	}
}

// destroy ends the cluster, and starts some nodes with empty disks.
func (s *stage) destroy(heirs []*node) {
	s.finish()
	each(s.nodes(), killAndWipe)
	s.record.Add(record.Event{Kind: record.Finish})
	s.record.Add(record.Event{Kind: record.Rebirth})
	s.setNodes(heirs)
	each(heirs, (*node).start)
}

func (s *stage) restore(place string, flags ...string) {
	start := record.Now()
	s.operate(s.nodes()[0], append([]string{"restore", place, "--release-calls", "--settle-calls"}, flags...)...)
	s.record.Add(record.Event{Kind: record.Restore, Start: start})
	s.awaitWhole("restore")
}

// restoreDamaged shows that a changed, short or missing file founds nothing.
func (s *stage) restoreDamaged(place string, store *store) {
	n, file := s.nodes()[0], store.largest()
	sound := askStore("GET", file, nil)
	changed := slices.Clone(sound)
	changed[len(changed)/2] ^= 1
	for _, damaged := range [][]byte{changed, sound[:len(sound)-1], nil} {
		if damaged == nil {
			askStore("DELETE", file, nil)
		} else {
			askStore("PUT", file, damaged)
		}
		o := s.exits("restore", 1, n, "backup", "verify", place)
		s.expect("restore", "verify names the damaged file", true, strings.Contains(o.stdout+o.stderr, file[strings.LastIndex(file, "/")+1:]), o)
		s.exits("restore", 1, n, "restore", place, "--nodes", "3")
		view := s.status(n).View
		s.expect("restore", "a damaged backup has founded a cluster", false, view != nil && view.Shards.Total > 0)
	}
	askStore("PUT", file, sound)
}

// restoreInterrupted kills the command when it has loaded some files, and then
// restarts every node. Clients knock all the while.
func (s *stage) restoreInterrupted(place string, store *store) {
	s.startReaders()
	s.spray(0.05, func() { s.send(s.anyNode(), s.stray(), 500) })
	ctx, interrupt := context.WithCancel(context.Background())
	defer interrupt()
	store.onSecondReads(6, func() {
		sleep(1)
		interrupt()
	})
	o := s.keelhaul(ctx, s.nodes()[0], "restore", place, "--nodes", "3", "--shards", "7", "--parallel", "1")
	s.expect("complete", "the restore was interrupted", true, ctx.Err() != nil, o)
	sleep(3)
	deck["kill-all"](s.newFault("kill-all", s.anyNode()))
	for _, n := range s.nodes() {
		s.await("restore", n.name+" says why it is closed", 15*time.Second, func() bool { return strings.Contains(s.status(n).Detail, "being restored") })
	}
	sleep(5)
	s.stopping.Store(true)
	s.clients.Wait()
	s.stopping.Store(false)
}

const storeURL = "http://" + recorderIP + ":9001"

// store is an S3 server in memory that notes what is asked of it.
type store struct {
	mu    sync.Mutex
	sizes map[string]int64 // by path
	read  map[string]bool
	left  int // second reads until trip is called
	trip  func()
}

func serveStore() *store {
	st, objects := &store{sizes: map[string]int64{}}, s3mem.New()
	must(objects.CreateBucket("audit"))
	s3 := gofakes3.New(objects).Server()
	serve(strings.TrimPrefix(storeURL, "http://"), func(w http.ResponseWriter, r *http.Request) {
		if trip := st.note(r); trip != nil {
			trip()
		}
		s3.ServeHTTP(w, r)
	})
	return st
}

func (st *store) note(r *http.Request) (trip func()) {
	st.mu.Lock()
	defer st.mu.Unlock()
	switch path := r.URL.Path; {
	case r.Method == "PUT":
		st.sizes[path] = r.ContentLength
	case r.Method == "GET" && st.left > 0 && st.sizes[path] > 0:
		if st.read[path] {
			if st.left--; st.left == 0 {
				return st.trip
			}
		}
		st.read[path] = true
	}
	return nil
}

// onSecondReads calls trip, and holds the request meanwhile, once so many files have
// been read a second time. A restore reads each to verify it, and again to load it.
func (st *store) onSecondReads(count int, trip func()) {
	st.mu.Lock()
	defer st.mu.Unlock()
	st.read, st.left, st.trip = map[string]bool{}, count, trip
}

func (st *store) largest() (file string) {
	st.mu.Lock()
	defer st.mu.Unlock()
	for path, size := range st.sizes {
		if size > st.sizes[file] {
			file = path
		}
	}
	return file
}

// askStore reads, writes or deletes a file in the store, which checks no signatures.
func askStore(method, path string, content []byte) []byte {
	request, err := http.NewRequest(method, storeURL+path, bytes.NewReader(content))
	must(err)
	response, err := http.DefaultClient.Do(request)
	must(err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	must(err)
	if response.StatusCode >= 300 {
		panic(abandon("the store says " + string(answer)))
	}
	return answer
}
