package memcluster

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
)

// ReplaceByBackup backs the cluster up, wipes its nodes, and restores it in other shards.
// That makes another cluster, and so it replaces the Client too.
func (c *Cluster) ReplaceByBackup(store backup.Store) {
	c.BackUpAndStop(store)
	c.Restore(store)
}

// BackUpAndStop is its first half.
func (c *Cluster) BackUpAndStop(store backup.Store) {
	_, err := backup.Take(c.t.Context(), c.reach(), store, backup.Options{})
	c.Must(err)
	for _, n := range c.Nodes {
		c.Must(n.Stop())
	}
}

// Restore starts every node on an empty disk, restores a backup there, and releases its calls. None may be running.
func (c *Cluster) Restore(store backup.Store) { c.restore(store, true) }

// RestoreHeld is Restore without the release.
func (c *Cluster) RestoreHeld(store backup.Store) { c.restore(store, false) }

func (c *Cluster) restore(store backup.Store, release bool) {
	for _, n := range c.Nodes {
		n.FS = vfs.NewCrashableMem()
		n.Start()
	}
	time.Sleep(time.Second)
	c.Must(c.TryRestore(store, release))
}

// TryRestore runs the command against the nodes as they are, so it also resumes a restore.
func (c *Cluster) TryRestore(store backup.Store, release bool) error {
	found := func(_ context.Context, request api.Init) error {
		body, _ := json.Marshal(request) // a plain struct
		response, err := c.HTTP.Post(c.Nodes[0].URL+"/v1/cluster/init", "application/json", strings.NewReader(string(body)))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if answer, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusOK {
			return fmt.Errorf("init: %w", api.DecodeError(answer))
		}
		return nil
	}
	_, err := backup.Restore(c.t.Context(), store, backup.Target{Cluster: c.reach(), Shape: api.Init{Nodes: len(c.Nodes), Shards: 5}, Found: found, ReleaseCalls: release}, backup.Options{})
	if err != nil {
		return err
	}
	c.Client.Close()
	c.connect()
	time.Sleep(10 * time.Second)
	return nil
}

func (c *Cluster) reach() *backup.Cluster {
	return &backup.Cluster{URLs: []string{c.Nodes[0].URL}, HTTP: c.HTTP}
}
