package backup

import (
	"errors"

	"github.com/keelhaul/keelhaul/internal/values/gate"
)

// recordVersion is the cluster version from which no node hosts a shard until the cluster has a record of schemas.
const recordVersion = 11

// ErrNoSchemas is for a backup whose command was older than its cluster. A cluster that is restored without the record would admit any release.
var ErrNoSchemas = errors.New("the backup lacks its cluster's record of schemas, since an older command took it. Take backups with the nodes' own command. " +
	"To restore this one, give restore --schemas a file from `keelhaul schema list --json`, or from `schema check --file FILE --update` of the program that the cluster ran")

// supplySchemas gives a manifest that has lost the record the one in a file, which is nil if the operator has named none.
func (m *Manifest) supplySchemas(file []byte) error {
	switch lacks := m.ClusterVersion >= recordVersion && m.Schemas == ""; {
	case !lacks && file == nil:
		return nil
	case !lacks:
		return errors.New("this backup has not lost a record of schemas; restore it without --schemas")
	case file == nil:
		return ErrNoSchemas
	}
	record, err := gate.Parse(string(file))
	if err != nil {
		return err
	} else if len(record.Schemas) == 0 {
		return errors.New("the file of --schemas has no schemas; make it with `keelhaul schema list --json`")
	}
	record.Swept = false // the file may be later than the backup
	for i := range record.Schemas {
		e := &record.Schemas[i]
		e.Called, e.Fields, e.Leaves = "", "", nil // as a cluster of that version keeps it
	}
	m.Schemas = record.String()
	return nil
}
