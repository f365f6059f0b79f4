package directory

import (
	"crypto/sha256"
	"testing"

	"github.com/keelhaul/keelhaul/internal/base/api"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// Two releases that start together may both have judged themselves against the same record.
func TestSecondSwapOfTheSameRecordIsRefused(t *testing.T) {
	var table placement.Table
	table.Schemas.Record = "old"
	was := sha256.Sum256([]byte(table.Schemas.Record))
	rows, err := swapSchemas(&table, &pb.SchemasSwap{Was: was[:], Record: []byte("first")})
	if err != nil || rows.Schemas == nil || rows.Schemas.Record != "first" {
		t.Fatalf("the first swap gives %+v, %v", rows.Schemas, err)
	}
	table.Schemas.Record = rows.Schemas.Record
	rows, err = swapSchemas(&table, &pb.SchemasSwap{Was: was[:], Record: []byte("second")})
	if !api.HasCode(err, api.CodeConflict) || rows.Schemas != nil {
		t.Errorf("the second gives %+v, %v", rows.Schemas, err)
	}
}
