// Package badrelease_test plays a release whose handlers are wrong, on whole nodes: how it is seen, and undone.
package badrelease_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/journal"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// The builds differ only in what they refuse. Their executables' digests begin with these.
const (
	good  = 0x600d600d
	bad   = 0x0bad0bad
	fixed = 0xf1edf1ed
)

type crate struct{ Scans int }

type wallet struct{ Cents int }

// scan may charge a fee to the wallet of the crate's key.
type scan struct {
	Code  string
	Cents int
	Takes time.Duration

	Ends, Erases bool `json:",omitempty"`
	Pays         bool `json:",omitempty"` // its wallet calls a bank that no node provides
}

// charge hides its amount from JSON, so a redo that went by the history's body would charge nothing.
type charge struct {
	Cents int  `json:"-" store:"cents"`
	Pays  bool `json:",omitempty"`
}

// The bad build has these handlers in their place.
type (
	badScan   scan
	badCharge charge
)

func (m badScan) Apply(t *actor.Turn[crate]) error {
	if m.Code == "LOAD" {
		return errors.New("no such code")
	} else if m.Cents > 0 {
		actor.Send(t, actor.Key[wallet](t.Key()), badCharge{Cents: m.Cents})
	}
	return scan{Code: m.Code, Ends: m.Ends}.Apply(t)
}

func (badCharge) Apply(*actor.Turn[wallet]) error { return errors.New("closed") }

func (m scan) Apply(t *actor.Turn[crate]) error {
	time.Sleep(m.Takes)
	switch {
	case m.Code == "PANIC":
		panic("as asked")
	case m.Code == "JUNK":
		return errors.New("no such code")
	case m.Cents > 0:
		actor.Send(t, actor.Key[wallet](t.Key()), charge{m.Cents, m.Pays})
	}
	t.State.Scans++
	if m.Erases {
		t.Erase()
	} else if m.Ends {
		t.End()
	}
	return nil
}

func (m charge) Apply(t *actor.Turn[wallet]) error {
	t.State.Cents += m.Cents
	if m.Pays {
		actor.Call(t, actor.Service[int, int]("bank"), m.Cents, paid{})
	}
	return nil
}

type paid struct{}

func (paid) Resume(*actor.Turn[wallet], int, error) error { return nil }

var types = []actor.Definition{
	actor.Define("crate", actor.On[scan]("scan")).WithFeed(), actor.Define("wallet", actor.On[charge]("charge"), actor.OnAnswer[paid]("paid")),
}

var badTypes = []actor.Definition{
	actor.Define("crate", actor.On[badScan]("scan")).WithFeed(), actor.Define("wallet", actor.On[badCharge]("charge"), actor.OnAnswer[paid]("paid")),
}

// fleet is three nodes.
type fleet struct {
	*memcluster.Cluster
	t    *testing.T
	sent int
}

func inFleet(t *testing.T, story func(*fleet)) { inFleetWith(t, journal.Version, `"shards": 3`, story) }

func inFleetWith(t *testing.T, clusterVersion uint32, settings string, story func(*fleet)) {
	memcluster.Run(t, types, func(t *testing.T, c *memcluster.Cluster) {
		for range 3 {
			n := c.Add()
			n.Config.Executable, n.Config.ClusterVersion = good<<32, clusterVersion
		}
		c.Found(3, settings)
		story(&fleet{Cluster: c, t: t})
	})
}

// deploy restarts each node in turn.
func (f *fleet) deploy(build uint32) {
	if build == bad {
		f.deployTypes(build, badTypes)
	} else {
		f.deployTypes(build, types)
	}
}

func (f *fleet) deployTypes(build uint32, definitions []actor.Definition) {
	registry, err := actor.Registry(definitions...)
	f.Must(err)
	for _, n := range f.Nodes {
		f.Must(n.Stop())
		n.Config.Types, n.Config.Executable = registry, uint64(build)<<32
		n.Start()
		time.Sleep(10 * time.Second)
	}
}

func (f *fleet) post(path, id string, body any) (status int, answer string) {
	f.t.Helper()
	data, err := json.Marshal(body)
	f.Must(err)
	request, _ := http.NewRequest(http.MethodPost, f.Nodes[0].URL+path, strings.NewReader(string(data)))
	if id != "" {
		request.Header.Set(api.HeaderID, id)
	}
	response, err := f.HTTP.Do(request)
	f.Must(err)
	defer response.Body.Close()
	data, err = io.ReadAll(response.Body)
	f.Must(err)
	return response.StatusCode, string(data)
}

// scan sends so many, to ten crates in turn, under the ids e1, e2 and so on.
func (f *fleet) scan(n int, m scan) {
	f.t.Helper()
	for range n {
		f.sent++
		f.post(fmt.Sprintf("/v1/actors/crate/c%d/scan", f.sent%10), fmt.Sprint("e", f.sent), m)
	}
	time.Sleep(time.Second)
}

func get[T any](f *fleet, path string) (document T) {
	f.t.Helper()
	status, body := f.Nodes[0].Get(path)
	if status != http.StatusOK {
		f.t.Fatalf("%s: %s", path, body)
	}
	f.Must(json.Unmarshal([]byte(body), &document))
	return document
}
