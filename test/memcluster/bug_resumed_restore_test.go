package memcluster_test

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
)

// wipe starts the nodes again on empty disks.
func (b *books) wipe() {
	for _, n := range b.Nodes {
		n.PowerOff()
		n.FS = vfs.NewCrashableMem()
	}
	for _, n := range b.Nodes {
		n.Start()
	}
	time.Sleep(5 * time.Second)
}

func (b *books) found(_ context.Context, request api.Init) error {
	body, _ := json.Marshal(request)
	if status, answer := b.post("/v1/cluster/init", "", string(body)); status != http.StatusOK {
		return api.DecodeError(answer)
	}
	return nil
}

func (b *books) target() backup.Target {
	return backup.Target{Cluster: b.reach(), Shape: api.Init{Nodes: 3}, Found: b.found}
}

// interruptRestore leaves the nodes with a restore that has loaded some rows.
func (b *books) interruptRestore(store backup.Store) {
	b.wipe()
	ctx, interrupt := context.WithCancel(b.t.Context())
	defer interrupt()
	if _, err := backup.Restore(ctx, store, b.target(), atStep("Loading", interrupt)); !errors.Is(err, context.Canceled) {
		b.t.Fatalf("the restore that was interrupted ended with %v", err)
	}
}

// backUpAs takes a backup, and edits its manifest into one that an earlier release could have written.
func (b *books) backUpAs(edit func(*backup.Manifest)) backup.Store {
	dir := b.t.TempDir()
	store, err := backup.OpenStore(dir)
	b.Must(err)
	m, err := backup.Take(b.t.Context(), b.reach(), store, backup.Options{})
	b.Must(err)
	was := m.ID
	if edit(m); m.ID != was {
		b.Must(os.Rename(filepath.Join(dir, was), filepath.Join(dir, m.ID)))
	}
	inner, _ := json.Marshal(m)
	b.Must(store.Put(b.t.Context(), "manifest.json", fmt.Appendf(nil, `{"sha256":"%x","backup":%s}`, sha256.Sum256(inner), inner)))
	return store
}

func TestBugRestoreMixesTwoBackupsOfOneID(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		oneID := func(m *backup.Manifest) { m.ID = "c-1" }
		nightly := b.backUpAs(oneID)
		b.send("shipment/1/payment", "second", `{"cents": 5}`)
		precaution := b.backUpAs(oneID)
		b.interruptRestore(precaution)
		if _, err := backup.Restore(t.Context(), nightly, b.target(), backup.Options{}); !api.HasCode(err, api.CodeConflict) {
			t.Fatalf("the restore of the other backup ended with %v", err)
		}
		_, err := backup.Restore(t.Context(), precaution, b.target(), backup.Options{})
		b.Must(err)
		if _, view := b.Nodes[0].Get("/v1/cluster"); !strings.Contains(view, `"backup":"c-1"`) {
			t.Errorf("the cluster does not name its backup: %s", view)
		}
	})
}

func TestBugRestoreAgainIgnoresTokensAbove(t *testing.T) {
	withAPayment(t, func(t *testing.T, b *books) {
		store := b.backUp()
		b.interruptRestore(store)
		for flag, set := range map[string]func(*backup.Target){
			"--tokens-above": func(to *backup.Target) { to.TokensAbove = api.RecoveriesPerRestore*api.TokensPerRecovery + 5 },
			"--replicas":     func(to *backup.Target) { to.Shape.Replicas = 1 },
			"--shards":       func(to *backup.Target) { to.Shape.Shards = 5 },
		} {
			target := b.target()
			set(&target)
			if _, err := backup.Restore(t.Context(), store, target, backup.Options{}); err == nil || !strings.Contains(err.Error(), flag) {
				t.Fatalf("run again with %s, the restore ended with %v", flag, err)
			}
		}
		_, err := backup.Restore(t.Context(), store, b.target(), backup.Options{})
		b.Must(err)
	})
}
