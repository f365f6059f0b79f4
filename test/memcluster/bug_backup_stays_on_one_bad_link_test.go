package memcluster_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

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
