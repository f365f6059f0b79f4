package memcluster_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

// Pebble's OPTIONS file holds no data, so a wrong bit in it must cost none, even on a shard's only replica.
func TestBugOptionsFileForfeitsDisk(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		c.Found(3, `"shards": 1`, `"replicas": 1`)
		optionsFilePay(t, c, c.Nodes[0], 1, "paid")
		keeper := optionsFileReplicas(c, c.Nodes[0], 1)[0]
		other := c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n != keeper })]
		c.Must(keeper.Stop())

		const store = memcluster.Data + "/store-v2/"
		names, err := keeper.FS.List(store)
		c.Must(err)
		name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "OPTIONS-") })]
		f, err := keeper.FS.OpenReadWrite(store+name, vfs.WriteCategoryUnspecified)
		c.Must(err)
		text, err := io.ReadAll(f)
		c.Must(err)
		_, err = f.WriteAt([]byte{'=' ^ 1}, int64(bytes.IndexByte(text, '=')))
		c.Must(errors.Join(err, f.Sync(), f.Close()))

		for range 2 { // as a supervisor would
			keeper.Start()
			time.Sleep(20 * time.Second)
			_ = keeper.Stop()
		}
		keeper.Start()
		time.Sleep(20 * time.Second)
		plan, err := optionsFileRecover(c, other)
		c.Must(err)
		time.Sleep(time.Minute)
		if paid, ok := optionsFilePaid(c, other, 1); !ok || paid != 1 {
			t.Errorf("with one bit of %s flipped, %d cents are paid (read: %v); the plan was %+v", name, paid, ok, plan.Shards)
		}
	})
}

// optionsFileRecover asks for a plan, and confirms it unless there is nothing to recover.
func optionsFileRecover(c *memcluster.Cluster, n *memcluster.Node) (plan api.Recovery, err error) {
	status, body := optionsFileAsk(c, n, "POST", "/v1/cluster/recover", "", "{}")
	if status == http.StatusOK && json.Unmarshal(body, &plan) == nil && plan.Confirm != "" {
		status, body = optionsFileAsk(c, n, "POST", "/v1/cluster/recover", "", fmt.Sprintf(`{"confirm": %q}`, plan.Confirm))
	}
	if status != http.StatusOK {
		return plan, fmt.Errorf("%s", body)
	}
	return plan, nil
}

// optionsFileReplicas lists the nodes that keep a shipment, by n's table.
func optionsFileReplicas(c *memcluster.Cluster, n *memcluster.Node, shipment int) (nodes []*memcluster.Node) {
	var p api.Placement
	_, body := n.Get(fmt.Sprintf("/v1/actors/shipment/%d/placement", shipment))
	c.Must(json.Unmarshal([]byte(body), &p))
	for _, name := range p.Replicas {
		nodes = append(nodes, c.Nodes[slices.IndexFunc(c.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == name })])
	}
	return nodes
}

// optionsFilePay pays one cent, and insists on an acknowledgement.
func optionsFilePay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, shipment int, id string) {
	t.Helper()
	for range 30 {
		if status, _ := optionsFileAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", shipment), id, `{"cents": 1}`); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// optionsFilePaid reads how many cents have been paid. A refusal gives !ok.
func optionsFilePaid(c *memcluster.Cluster, n *memcluster.Node, shipment int) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := optionsFileAsk(c, n, "GET", fmt.Sprint("/v1/actors/shipment/", shipment), "", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// optionsFileAsk makes one request of a node. It gives status 0 if there is no answer.
func optionsFileAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
	request, _ := http.NewRequest(method, n.URL+path, strings.NewReader(body))
	if strings.HasPrefix(path, "/v1/actors/") {
		request.Header.Set(api.HeaderTimeout, "1000")
	}
	if id != "" {
		request.Header.Set("Idempotency-Key", id)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	answer, _ = io.ReadAll(response.Body)
	return response.StatusCode, answer
}

// The power fails on every replica during a write, and each disk spoils the sector that it is writing.
// No acknowledged turn may lie in that sector.
func TestBugSpoiledSectorTakesAcknowledgedTurn(t *testing.T) {
	memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
		var disks []*spoiledDisk
		for range 3 {
			d := &spoiledDisk{}
			c.Add().Tune = func(e *env.Env) { d.FS, e.FS = e.FS, d }
			disks = append(disks, d)
		}
		c.Found(3, `"shards": 1`)
		for i := range 50 {
			spoiledPay(t, c, c.Nodes[0], 1, fmt.Sprint("early-", i))
		}
		time.Sleep(10*time.Second + 37*time.Millisecond)
		spoiledPay(t, c, c.Nodes[0], 1, "last")
		const acknowledged = 51

		// The power fails while the next turn is being written.
		dark := make(chan struct{})
		for _, d := range disks {
			d.dark.Store(&dark)
		}
		c.HTTP.Timeout = 5 * time.Second
		go spoiledAsk(c, c.Nodes[0], "POST", "/v1/actors/shipment/2/payment", "unanswered", `{"cents": 1}`)
		time.Sleep(10 * time.Millisecond)
		for i, n := range c.Nodes {
			n.PowerOff()
			n.Tune = nil
			disks[i].spoil(t, n.FS)
		}
		close(dark)
		time.Sleep(time.Minute)

		for _, n := range c.Nodes {
			n.Start()
		}
		time.Sleep(time.Minute)
		if paid, ok := spoiledPaid(c, c.Nodes[0], 1); !ok {
			t.Error("with all three nodes up, the shipment cannot be read")
		} else if paid != acknowledged {
			t.Errorf("the cluster is back by itself, with %d cents of the %d that were acknowledged", paid, acknowledged)
		}
	})
}

// spoiledDisk notes where a write to the log begins once dark is set, and never finishes it.
type spoiledDisk struct {
	vfs.FS
	dark    atomic.Pointer[chan struct{}]
	writing atomic.Pointer[spoiledFile]
}

type spoiledFile struct {
	vfs.File
	on     *spoiledDisk
	name   string
	offset int64
}

func (d *spoiledDisk) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.OpenReadWrite(name, category, options...)
	if err != nil || !strings.HasPrefix(d.PathBase(name), "wal-") {
		return f, err
	}
	return &spoiledFile{File: f, on: d, name: name}, nil
}

func (f *spoiledFile) Write(p []byte) (int, error) {
	if dark := f.on.dark.Load(); dark != nil {
		f.on.writing.CompareAndSwap(nil, &spoiledFile{name: f.name, offset: f.offset})
		<-*dark
	}
	f.offset += int64(len(p))
	return f.File.Write(p)
}

// spoil blanks the one sector in which the unfinished write began.
func (d *spoiledDisk) spoil(t *testing.T, files vfs.FS) {
	const sector = 4096
	at := d.writing.Load()
	if at == nil {
		t.Fatal("the story failed: a node was not writing")
	}
	f, err := files.OpenReadWrite(at.name, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = f.WriteAt(make([]byte, sector), at.offset/sector*sector)
		err = errors.Join(err, f.Sync(), f.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
}

// spoiledPay pays one cent, and insists on an acknowledgement.
func spoiledPay(t *testing.T, c *memcluster.Cluster, n *memcluster.Node, shipment int, id string) {
	t.Helper()
	for range 30 {
		if status, _ := spoiledAsk(c, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", shipment), id, `{"cents": 1}`); status == http.StatusOK {
			return
		}
		time.Sleep(200 * time.Millisecond)
	}
	t.Fatalf("the story failed: %s never acknowledged %s", n.Config.Name, id)
}

// spoiledPaid reads how many cents have been paid. A refusal gives !ok.
func spoiledPaid(c *memcluster.Cluster, n *memcluster.Node, shipment int) (cents int64, ok bool) {
	var answer struct{ State freight.Shipment }
	status, body := spoiledAsk(c, n, "GET", fmt.Sprint("/v1/actors/shipment/", shipment), "", "")
	ok = status == http.StatusOK && json.Unmarshal(body, &answer) == nil
	return answer.State.PaidCents, ok
}

// spoiledAsk makes one request of a node. It gives status 0 if there is no answer.
func spoiledAsk(c *memcluster.Cluster, n *memcluster.Node, method, path, id, body string) (status int, answer []byte) {
	request, _ := http.NewRequest(method, n.URL+path, strings.NewReader(body))
	if strings.HasPrefix(path, "/v1/actors/") {
		request.Header.Set(api.HeaderTimeout, "1000")
	}
	if id != "" {
		request.Header.Set("Idempotency-Key", id)
	}
	response, err := c.HTTP.Do(request)
	if err != nil {
		return 0, nil
	}
	defer response.Body.Close()
	answer, _ = io.ReadAll(response.Body)
	return response.StatusCode, answer
}
