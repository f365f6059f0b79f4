package node

import (
	"context"
	"encoding/json"
	"fmt"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/cluster/directory"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
	"github.com/keelhaul/keelhaul/internal/gateway/members"
	"github.com/keelhaul/keelhaul/internal/values/gate"
)

// build names the program. A version does not tell two builds apart unless each was made from a commit.
func (c Config) build() string {
	if c.Executable == 0 {
		return c.Version
	}
	return fmt.Sprintf("%s/%08x", c.Version, c.Executable>>32)
}

// schemas joins the node's gate to the directory, which keeps the record, and to the API.
type schemas struct{ life *life }

// Copy, Version, Changed and Swap make it a [gate.Cluster].
func (s schemas) Copy() (record string, swept, ok bool) {
	t := s.life.directory.Table()
	if t == nil {
		return "", false, false
	}
	return t.Schemas.Record, t.Swept(), true
}

func (s schemas) Version() uint32 { return s.life.directory.Table().ClusterVersion }

func (s schemas) Changed() <-chan struct{} { return s.life.directory.Changed() }

func (s schemas) Swap(ctx context.Context, old, next string) error {
	return directory.SchemasOf(s.life.directory).Swap(ctx, old, next)
}

func (s schemas) mayJoin(t *placement.Table) error {
	return s.life.gate.MayJoin(t.Schemas.Record, t.Swept())
}

// Record, Forget, Gated and OutlinesOf serve the API.
func (s schemas) Record(ctx context.Context) (json.RawMessage, error) {
	return documentOf(s.life.gate.Record(ctx))
}

func (s schemas) Forget(ctx context.Context, f api.Forget) (json.RawMessage, error) {
	if t := s.life.directory.Table(); t != nil && t.StandsBy() {
		return nil, directory.RefusedByStandby()
	}
	census := gate.Census(s.life.router.Census)
	if f.Force {
		census = nil
	}
	return documentOf(s.life.gate.Forget(ctx, f.Schema, census))
}

func (s schemas) Gated() (gated, disputed bool) {
	recorded := s.life.router.Speaks(gate.ClientsVersion) && s.life.gate.HasReplies()
	disputed = s.life.gate.DisputesReplies()
	return recorded && !disputed, disputed
}

func (s schemas) OutlinesOf(ctx context.Context, slice ident.Slice) (members.Program, error) {
	return s.life.router.Outlines(ctx, slice)
}

func documentOf(r gate.Record, err error) (json.RawMessage, error) { return r.File(), err }

const unregisteredReason = "its release has new schemas, and it hosts nothing until the directory has recorded them"
