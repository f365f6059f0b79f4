package directory

import (
	"bytes"
	"context"
	"crypto/sha256"

	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// Schemas is the table's row of schemas, as a register with compare-and-set. Being in the table,
// it is on every node's disk and outlasts a forced recovery. The directory does not look
// inside: only a program can judge its own types, and that is package gate's work.
type Schemas struct{ of *Directory }

// SchemasOf returns the register of a node's cluster.
func SchemasOf(d *Directory) Schemas { return Schemas{d} }

// Swap replaces the record if it is still old, and otherwise fails with [api.CodeConflict].
// After either outcome this node's table is at least as new as the one that the leader compared.
// So to swap a record for itself confirms that it is current.
func (s Schemas) Swap(ctx context.Context, old, next string) error {
	t, err := s.of.enrolled()
	if err != nil {
		return err
	}
	was := sha256.Sum256([]byte(old))
	leader, refusal := s.of.callLeader(ctx, t, &pb.Request{Kind: &pb.Request_SwapSchemas{SwapSchemas: &pb.SchemasSwap{Was: was[:], Record: []byte(next)}}})
	if transient(refusal) {
		return refusal
	} else if err := s.of.pull(ctx, leader); err != nil {
		return asProblem(err)
	}
	return refusal
}

func swapSchemas(t *placement.Table, swap *pb.SchemasSwap) (rows placement.Rows, _ error) {
	if is := sha256.Sum256([]byte(t.Schemas.Record)); !bytes.Equal(is[:], swap.GetWas()) {
		return rows, api.Errorf(api.CodeConflict, "the record of schemas changed meanwhile, and nothing was done")
	}
	if next := string(swap.GetRecord()); next != t.Schemas.Record {
		rows.Schemas = &placement.Schemas{Record: next}
	}
	return rows, nil
}
