package memcluster_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// reassigned is a network on which one node's address leads to another.
type reassigned struct {
	http.RoundTripper
	from, to *memcluster.Node
}

func (r reassigned) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == r.from.Config.HTTP {
		request = request.Clone(request.Context())
		request.URL.Host = r.to.Config.HTTP
	}
	return r.RoundTripper.RoundTrip(request)
}

// A member's address has passed to a node of another cluster, which has no actors.
// A backup may fail for that while the member hosts a shard, but must take nothing from the stranger.
func TestBugBackupCopiesAStranger(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		members := c.Nodes
		(&books{Cluster: c, t: t}).send("shipment/1/payment", "paid", `{"cents": 5}`)

		stranger := c.Add()
		stranger.Config.Join = nil
		stranger.Start()
		time.Sleep(time.Second)
		response, err := c.HTTP.Post(stranger.URL+"/v1/cluster/init", "application/json", strings.NewReader(`{"nodes": 1, "shards": 1}`))
		c.Must(err)
		if response.Body.Close(); response.StatusCode != http.StatusOK {
			t.Fatalf("the stranger's init got %s", response.Status)
		}
		time.Sleep(5 * time.Second)
		response, err = c.HTTP.Get(members[0].URL + "/v1/cluster")
		c.Must(err)
		response.Body.Close()
		ours := response.Header.Get(api.HeaderCluster)

		backUp := func(lost int) error {
			store, err := backup.OpenStore(t.TempDir())
			c.Must(err)
			way := &backup.Cluster{
				URLs: []string{members[(lost+1)%3].URL},
				HTTP: &http.Client{Transport: reassigned{c.HTTP.Transport, members[lost], stranger}},
			}
			m, err := backup.Take(t.Context(), way, store, backup.Options{})
			if err == nil && (m.Cluster != ours || m.Summary().Rows == 0) {
				t.Errorf("with a stranger at n%d's address, the backup of cluster %s is of %s, and has %d rows", lost+1, ours, m.Cluster, m.Summary().Rows)
			}
			return err
		}
		for lost := range members {
			_ = backUp(lost)
		}
		c.Must(members[0].Stop())
		time.Sleep(20 * time.Second)
		c.Must(backUp(0))
	})
}

// lostPages is a link from one node that carries small answers, and no rows.
type lostPages struct {
	http.RoundTripper
	from *memcluster.Node
}

func (l lostPages) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.String() == l.from.URL+"/v1/backup/rows" {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	return l.RoundTripper.RoundTrip(request)
}

func TestBugBackupStaysOnOneBadLink(t *testing.T) {
	memcluster.Run(t, shipping, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 3`)
		store, err := backup.OpenStore(t.TempDir())
		c.Must(err)
		began := time.Now()
		way := &backup.Cluster{URLs: []string{c.Nodes[0].URL}, HTTP: &http.Client{Transport: lostPages{c.HTTP.Transport, c.Nodes[2]}}}
		if _, err = backup.Take(t.Context(), way, store, backup.Options{}); err != nil || time.Since(began) > 15*time.Second {
			t.Errorf("the backup took %v: %v", time.Since(began), err)
		}
	})
}

// emptyPages is a proxy that answers the first few requests for rows by itself.
type emptyPages struct {
	http.RoundTripper
	left   *atomic.Int32
	strips bool // the name of the cluster from all other answers
}

func (e emptyPages) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == "/v1/backup/rows" && e.left.Add(-1) >= 0 {
		answer := httptest.NewRecorder()
		if !e.strips {
			answer.Header().Set("Content-Type", "application/octet-stream") // as nginx calls whatever it does not know
		}
		return answer.Result(), nil
	}
	response, err := e.RoundTripper.RoundTrip(request)
	if err == nil && e.strips {
		response.Header.Del(api.HeaderCluster)
	}
	return response, err
}

func TestBugBackupTakesAnEmpty200ForTheEnd(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		(&books{Cluster: c, t: t}).send("shipment/1/payment", "paid", `{"cents": 5}`)
		for _, strips := range []bool{false, true} {
			store, err := backup.OpenStore(t.TempDir())
			c.Must(err)
			proxy := emptyPages{c.HTTP.Transport, new(atomic.Int32), strips}
			proxy.left.Store(10)
			m, err := backup.Take(t.Context(), &backup.Cluster{URLs: []string{c.Nodes[0].URL}, HTTP: &http.Client{Transport: proxy}}, store, backup.Options{})
			if c.Must(err); m.Summary().Rows == 0 {
				t.Errorf("stripping %v: the backup has no rows", strips)
			}
		}
	})
}

// staleRoutes has one node say that every shard is with a node that has gone, as one that is cut off may.
type staleRoutes struct {
	http.RoundTripper
	at *memcluster.Node
}

func (s staleRoutes) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := s.RoundTripper.RoundTrip(request)
	if err != nil || request.URL.String() != s.at.URL+"/v1/cluster/routes" {
		return response, err
	}
	defer response.Body.Close()
	var routes api.Routes
	if err := json.NewDecoder(response.Body).Decode(&routes); err != nil {
		return nil, err
	}
	routes.URLs["gone"] = "http://10.0.0.1:81"
	for i := range routes.Shards {
		routes.Shards[i].Host, routes.Shards[i].Replicas = "gone", nil
	}
	body, err := json.Marshal(routes)
	response.Body = io.NopCloser(bytes.NewReader(body))
	return response, err
}

func TestBugBackupTrustsACutOffNodesRoutes(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`)
		(&books{Cluster: c, t: t}).send("shipment/1/payment", "paid", `{"cents": 5}`)
		store, err := backup.OpenStore(t.TempDir())
		c.Must(err)
		way := &backup.Cluster{URLs: []string{c.Nodes[0].URL}, HTTP: &http.Client{Transport: staleRoutes{c.HTTP.Transport, c.Nodes[0]}}}
		m, err := backup.Take(t.Context(), way, store, backup.Options{})
		if err != nil || m.Summary().Rows == 0 {
			t.Errorf("the backup is %v, %v", m, err)
		}
	})
}

// withAPayment plays a story on three nodes that have something to back up.
func withAPayment(t *testing.T, story func(*testing.T, *books)) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 2`)
		b := &books{Cluster: c, t: t}
		b.send("shipment/1/payment", "first", `{"cents": 5}`)
		story(t, b)
	})
}

// atStep has a backup or a restore stand still for f, once it has done the first piece of a step.
func atStep(step string, f func()) backup.Options {
	var once sync.Once
	return backup.Options{Progress: func(p backup.Progress) {
		if p.Step == step {
			once.Do(f)
		}
	}}
}

// A backup that has said "Wrote" must not be replaced by an older one that was still copying.
func TestBugSlowBackupOverwritesANewerOne(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		store, err := backup.OpenStore(t.TempDir())
		b.Must(err)
		var newer *backup.Manifest
		slow := atStep("Copying", func() {
			if newer, err = backup.Take(t.Context(), b.reach(), store, backup.Options{}); err != nil {
				t.Error(err)
			}
		})
		slow.Parallel = 1
		if _, err := backup.Take(t.Context(), b.reach(), store, slow); err == nil {
			t.Error("both backups say that they have the place")
		}
		if there, err := backup.Verify(t.Context(), store, backup.Options{}); err != nil || there.ID != newer.ID {
			t.Errorf("the place should have %s, and has %+v, %v", newer.ID, there, err)
		}
	})
}

// beforeRequest calls f before the first request whose path and body hold those texts.
type beforeRequest struct {
	http.RoundTripper
	path, body string
	f          func()
	done       chan struct{} // unlike a mutex, a channel lets virtual time pass
	once       atomic.Bool
}

func (r *beforeRequest) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, _ := request.GetBody()
	if body, _ := io.ReadAll(reader); request.URL.Path == r.path && strings.Contains(string(body), r.body) {
		if !r.once.Swap(true) {
			r.f()
			close(r.done)
		}
		<-r.done
	}
	return r.RoundTripper.RoundTrip(request)
}

// Two backups take the same epoch. The one that ends first must leave the other its cuts.
func TestBugBackupsAtOnceFailEachOther(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		fast := func() {
			store, _ := backup.OpenStore(t.TempDir())
			// It waits until the followers have their cuts too.
			if _, err := backup.Take(t.Context(), b.reach(), store, atStep("Copying", func() { time.Sleep(time.Second) })); err != nil {
				t.Error(err)
			}
		}
		// The slow one has chosen epoch 1, and has told no shard yet.
		slow := b.reach()
		slow.HTTP = &http.Client{Transport: &beforeRequest{
			RoundTripper: b.HTTP.Transport, path: "/v1/backup/mark", body: `"epoch":1`, f: fast, done: make(chan struct{}),
		}}
		store, err := backup.OpenStore(t.TempDir())
		b.Must(err)
		_, err = backup.Take(t.Context(), slow, store, backup.Options{})
		b.Must(err)
		if _, held := b.post("/v1/backup/hold", "", `{"epoch": 1}`); !strings.Contains(string(held), `"cuts":[]`) {
			t.Errorf("both have ended, and a node still has %s", held)
		}
	})
}
