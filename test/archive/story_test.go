// Package archive_test tells stories of archived clusters under virtual time, and runs the commands on real
// processes and a real S3 server. Package sim judges the cuts under many more faults.
package archive_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/archive"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/storage/objects"
	"github.com/keelhaul/keelhaul/test/membucket"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/must"
)

// story is a cluster of three nodes, which all reach one bucket.
type story struct {
	*memcluster.Cluster
	t       *testing.T
	bucket  *membucket.Bucket
	archive *archive.Archive
	down    *memcluster.Node // one that stays so
	sent    int
	ids     string // what the ids of its sends begin with, after "id-"
}

// tell founds the cluster, once each node has been shown to prepare.
func tell(t *testing.T, prepare func(*memcluster.Node), plot func(*story)) {
	tellWith(t, prepare, `"replicas": 3`, plot)
}

// tellWith adds a member to the request that founds the cluster.
func tellWith(t *testing.T, prepare func(*memcluster.Node), setting string, plot func(*story)) {
	types := []actor.Definition{freight.Shipments, freight.Accounts}
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		s := &story{Cluster: c, t: t, bucket: new(membucket.Bucket)}
		s.archive = archive.In(s.bucket)
		for range 3 {
			n := c.Add()
			n.Config.OpenStore = func(string) (objects.Store, error) { return s.bucket.Remote(nil), nil }
			if prepare != nil {
				prepare(n)
			}
		}
		c.Found(3, `"shards": 3`, setting)
		plot(s)
	})
}

func (s *story) ask(method, path, id, body string) (status int, answer string) {
	request := must.Get(http.NewRequest(method, s.Nodes[0].URL+path, strings.NewReader(body)))
	if id != "" {
		request.Header.Set(api.HeaderID, id)
	}
	response := must.Get(s.HTTP.Do(request))
	defer response.Body.Close()
	return response.StatusCode, string(must.Get(io.ReadAll(response.Body)))
}

// want makes a request, and checks its status and some words of its answer.
func (s *story) want(status int, words, method, path, id, body string) string {
	s.t.Helper()
	got, answer := s.ask(method, path, id, body)
	if got != status || !strings.Contains(answer, words) {
		s.t.Fatalf("%s %s: want %d and %q, got %d: %s", method, path, status, words, got, answer)
	}
	return answer
}

// start takes more members of the request.
func (s *story) start(more ...string) {
	s.t.Helper()
	body := "{" + strings.Join(append(more, `"place": "/archive"`), ",") + "}"
	s.want(http.StatusOK, "", http.MethodPost, "/v1/archive/start", "", body)
}

func (s *story) send(actor, message, body string) {
	s.t.Helper()
	s.sent++
	s.want(http.StatusOK, "", http.MethodPost, "/v1/actors/"+actor+"/"+message, fmt.Sprint("id-", s.ids, s.sent), body)
}

// charge sends fees to shipments in all shards, for a time.
func (s *story) charge(d time.Duration) {
	s.t.Helper()
	for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		s.send(fmt.Sprint("shipment/", s.sent%20), "customs_fee", `{"account": "a", "cents": 1}`)
	}
}

// cut waits for one that has all that has been acknowledged.
func (s *story) cut() *archive.Record {
	s.t.Helper()
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		r, err := s.archive.Newest(s.t.Context())
		if err == nil && r.MadeCut() && r.Cut.From.After(began) {
			return r
		} else if time.Since(began) > time.Minute {
			s.t.Fatalf("there is no new cut: %+v, %v", r, err)
		}
	}
}

func (s *story) rows(cut *archive.Record) membucket.Rows {
	s.t.Helper()
	var to membucket.Bucket
	_, err := membucket.Extract(s.t.Context(), s.archive, cut, &to)
	s.Must(err)
	return to.Rows()
}

// wantWhole lets the cluster come to rest, and checks that its next cut has the rows and settings of a backup.
func (s *story) wantWhole() *archive.Record {
	s.t.Helper()
	time.Sleep(5 * time.Second)
	cut := s.cut()
	var to membucket.Bucket
	taken, err := backup.Take(s.t.Context(), &backup.Cluster{URLs: []string{s.Nodes[0].URL}, HTTP: s.HTTP}, &to,
		backup.Options{})
	s.Must(err)
	if len(to.Rows()) < s.sent {
		s.t.Fatalf("the backup has only %d rows", len(to.Rows()))
	}
	var rebuilt membucket.Bucket
	m, err := membucket.Extract(s.t.Context(), s.archive, cut, &rebuilt)
	s.Must(err)
	s.Must(rebuilt.Rows().Equal(to.Rows()))
	if m.Format != taken.Format || !reflect.DeepEqual(m.Origin, taken.Origin) {
		s.t.Fatalf("the cut has format %d and %+v, and the backup %d and %+v", m.Format, m.Origin, taken.Format,
			taken.Origin)
	}
	return cut
}

// wantFinding checks what `keelhaul doctor` would say. Without words, it must not say that.
func (s *story) wantFinding(check, words string) {
	s.t.Helper()
	var v api.Vitals
	s.Must(json.Unmarshal([]byte(s.want(http.StatusOK, "", http.MethodGet, "/v1/cluster/vitals", "", "")), &v))
	i := slices.IndexFunc(v.Findings, func(f api.Finding) bool { return f.Check == check })
	if (i < 0) != (words == "") || i >= 0 && !strings.Contains(v.Findings[i].Problem+v.Findings[i].Advice, words) {
		s.t.Fatalf("want %s with %q, and the findings are %+v", check, words, v.Findings)
	}
}

// gauge reads a metric without labels.
func gauge(n *memcluster.Node, name string) (value float64) {
	_, page := n.Get("/metrics")
	_, rest, _ := strings.Cut(page, "\n"+name+" ")
	must.Get(fmt.Sscan(rest, &value))
	return value
}

// sameGenerations counts the shards whose logs are unbroken from one record to another.
func sameGenerations(a, b *archive.Record) (same int) {
	for _, g := range a.Generations {
		if later := b.Generation(g.Shard); later != nil && later.ID == g.ID {
			same++
		}
	}
	return same
}
