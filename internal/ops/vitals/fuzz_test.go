package vitals

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// FuzzAnswer checks that no answer from a peer stops the node that asked.
func FuzzAnswer(f *testing.F) {
	f.Add([]byte(`null`))
	f.Add([]byte(`{"hosting":[{"shard":1,"token":2}],"load":{"hot":[{"actor":"a/b","turns":1e308}]},"Sends":{"5":{"From":9,"Count":-1}}}`))
	m := &Monitor{Config: Config{Env: env.Env{Now: time.Now}, Table: func() *placement.Table { return nil }, Status: func() api.Cluster {
		return api.Cluster{Standing: api.Standing{Node: "n1"}, Initialized: true, Nodes: []api.Node{{Name: "n1"}}}
	}}}
	f.Fuzz(func(_ *testing.T, data []byte) {
		if a := new(answer); json.Unmarshal(data, a) == nil {
			m.assemble(map[string]*answer{"n1": a})
		}
	})
}
