package security_test

import (
	"context"
	"crypto/rand"
	"fmt"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/node"
	"github.com/keelhaul/keelhaul/test/memnet"
)

// smallDisk says truly how much of it is free.
type smallDisk struct {
	vfs.FS
	free *atomic.Int64
}

const smallDiskBytes = 128 << 20

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := uint64(max(d.free.Load(), 0))
	return vfs.DiskUsage{AvailBytes: free, TotalBytes: smallDiskBytes, UsedBytes: smallDiskBytes - free}, nil
}

func bytesBelow(files vfs.FS, path string) (bytes int64) {
	info, err := files.Stat(path)
	if err != nil {
		return 0
	} else if !info.IsDir() {
		return info.Size()
	}
	names, _ := files.List(path)
	for _, name := range names {
		bytes += bytesBelow(files, files.PathJoin(path, name))
	}
	return bytes
}

// A token that may only send to shipments stores large manifests. It must be refused before the node has to stop.
func TestBugOneTokenFillsTheDisk(t *testing.T) {
	// It takes two collections to empty the pools of its large buffers, and later tests measure the heap.
	defer runtime.GC()
	defer runtime.GC()
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		w := &world{T: t, net: memnet.New(1), ctx: ctx}
		defer func() {
			stop()
			w.running.Wait()
			time.Sleep(time.Minute) // for connections to time out
		}()
		w.keys = w.newKeys()
		w.trust()

		const ip = "10.0.0.1"
		e, free := w.env(ip), new(atomic.Int64)
		m := &member{name: "harbour-1", ip: ip, url: "https://" + ip + apiPort, fs: e.FS}
		free.Store(smallDiskBytes)
		e.FS = smallDisk{errorfs.Wrap(m.fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileWrite && free.Load() <= 0 {
				return syscall.ENOSPC
			}
			return nil
		})), free}
		w.nodes = []*member{m}
		w.copyKeys(w.keys, m)
		types, err := actor.Registry(freight.Shipments, freight.Accounts, freight.Bookings)
		w.must(err)
		ended := make(chan error, 1)
		w.running.Go(func() {
			ended <- node.Run(ctx, node.Config{
				Env: e, Types: types, Name: m.name, Data: "/data", Keys: "/keys", Memory: node.MinMemory, Listen: ip + gossipPort, HTTP: ip + apiPort,
			})
		})
		time.Sleep(time.Second)
		w.expect(w.admin, "POST "+m.url+"/v1/cluster/init", `{"nodes": 1, "shards": 4}`, 200)
		carrier := w.token(api.Grant{Name: "carrier", Roles: []api.Role{api.RoleSend}, Types: []string{"shipment"}}, time.Time{})

		for i := range 1000 {
			var goods strings.Builder
			for goods.Len() < 256<<10 {
				goods.WriteString(rand.Text())
			}
			w.request(carrier, fmt.Sprintf("POST %s/v1/actors/shipment/%d/set_manifest", m.url, i), `{"lines": [{"goods": "`+goods.String()+`"}]}`)
			time.Sleep(time.Second)
			free.Store(smallDiskBytes - bytesBelow(m.fs, "/data"))
			select {
			case err := <-ended:
				t.Fatalf("after %d sends with one token the node has stopped: %v", i+1, err)
			default:
			}
		}
	})
}
