#!/bin/bash
# Makes the backups and keys of this folder again, with the code of commit 3d76f26.
set -eu
here=$(cd "$(dirname "$0")" && pwd)
old=$(mktemp -d)
trap 'rm -rf "$old"' EXIT
git -C "$here/../../.." archive 3d76f26 | tar -x -C "$old"
mkdir "$old/test/callkeys"
cd "$old/test/callkeys"
cp "$here/../program_test.go" .
sed -e '/^func TestUnnamed/,$d' -e 's,internal/ops/backup,internal/backup,' "$here/../keys_test.go" >keys_test.go
cat >>keys_test.go <<'GO'
var pathsBefore = []string{"cw", "2cw", "mcw", "cwm", "2mcwm", "Mw2", "down"}

func TestRecord(t *testing.T) {
	for lineage, version := range map[string]uint32{"by-scope": 0, "by-cause": 6} {
		t.Run(lineage, func(t *testing.T) {
			memcluster.Run(t, clerks, func(t *testing.T, c *memcluster.Cluster) {
				p := addNodes(c)
				p.down = true
				for _, n := range c.Nodes {
					n.Config.ClusterVersion = version
				}
				c.Found(3, `"shards": 2`)
				for _, n := range c.Nodes {
					c.Must(n.Stop())
					n.Config.ClusterVersion = 0
					n.Start()
					time.Sleep(10 * time.Second)
				}
				play(t, c, pathsBefore)
				time.Sleep(10 * time.Second)
				folder := os.Getenv("TESTDATA") + "/" + lineage
				c.Must(os.RemoveAll(folder))
				store, err := backup.OpenStore(folder + "/backup")
				c.Must(err)
				_, err = backup.Take(t.Context(), &backup.Cluster{URLs: []string{c.Nodes[0].URL}, HTTP: c.HTTP}, store, backup.Options{})
				c.Must(err)
				p.mu.Lock()
				p.down, p.seen = false, map[string]bool{}
				p.mu.Unlock()
				play(t, c, pathsAfter)
				time.Sleep(3 * time.Minute)
				c.Must(os.WriteFile(folder+"/keys.txt", []byte(p.keys()), 0o644))
			})
		})
	}
}
GO
TESTDATA=$here go test -run TestRecord .
