package sweep_test

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/client"
	"github.com/keelhaul/keelhaul/internal/backup"
	"github.com/keelhaul/keelhaul/test/memcluster"
)

type load struct{ Kilos int }

func (m load) Apply(t *actor.Turn[pallet]) error { t.State.Kilos = m.Kilos; return nil }

var palletType = actor.Define("pallet", actor.On[load]("load"))

// TestWrite runs at 3d76f26. It leaves a backup, the three folders of a cluster that was stopped, and the keys of its calls.
func TestWrite(t *testing.T) {
	onSeal = func(string) {}
	memcluster.Run(t, []actor.Definition{crateType, ledgerType, palletType, relicType}, func(t *testing.T, c *memcluster.Cluster) {
		var b teller
		services, err := actor.Services(b.provider())
		c.Must(err)
		for range 3 {
			c.Add().Config.Services = services
		}
		c.Found(3, `"shards": 3`)
		for i := range crates {
			c.Must(client.Send(t.Context(), c.Client, "stock", actor.Key[crate](fmt.Sprint(i)), stock{i}))
		}
		for i := range pallets {
			c.Must(client.Send(t.Context(), c.Client, "load", actor.Key[pallet](fmt.Sprint(i)), load{i + 1}))
		}
		for i := range relics {
			c.Must(client.Send(t.Context(), c.Client, "find", actor.Key[relic](fmt.Sprint(i)), find{"vase", "Delft"}))
		}
		time.Sleep(40 * time.Second) // for what fails to be parked

		dir := t.TempDir()
		store, err := backup.OpenStore(dir)
		c.Must(err)
		_, err = backup.Take(t.Context(), &backup.Cluster{URLs: []string{c.Nodes[0].URL}, HTTP: c.HTTP}, store, backup.Options{})
		c.Must(err)

		out, err := os.Create(os.Getenv("OUT"))
		c.Must(err)
		defer out.Close()
		archive := zip.NewWriter(out)
		defer archive.Close()
		var add func(from vfs.FS, source, name string)
		add = func(from vfs.FS, source, name string) {
			if info, err := from.Stat(source); err == nil && info.IsDir() {
				children, err := from.List(source)
				c.Must(err)
				for _, child := range children {
					add(from, path.Join(source, child), path.Join(name, child))
				}
				return
			}
			file, err := from.Open(source)
			c.Must(err)
			defer file.Close()
			w, err := archive.Create(name)
			c.Must(err)
			_, err = io.Copy(w, file)
			c.Must(err)
		}
		add(vfs.Default, dir, "backup")
		for _, n := range c.Nodes {
			c.Must(n.Stop())
		}
		for _, n := range c.Nodes {
			add(n.FS, memcluster.Data, n.Config.Name)
		}
		w, err := archive.Create("keys.json")
		c.Must(err)
		b.mu.Lock()
		defer b.mu.Unlock()
		c.Must(json.NewEncoder(w).Encode(b.asked))
	})
}
