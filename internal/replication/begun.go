package replication

import (
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
)

// A Beginner is a [Machine] whose first commands make a state only together.
type Beginner interface {
	// Begun reports whether a replica has them all, given its [Tx.Meta] and the rest of its log.
	Begun(meta []byte, unapplied [][]byte) bool
}

// Begun reports that of a replica or a remnant on this disk.
func (s *Store) Begun(d Descriptor, isRemnant bool) (bool, error) {
	r, err := Salvageable{Descriptor: d, Remnant: isRemnant}.find(s.Disk.DB)
	return err == nil && r.begun(s.Actors), err
}

func (r remnant) begun(actors Machine) bool {
	machine, ok := actors.(Beginner)
	if !ok || r.descriptor().Shard == ident.Directory {
		return true
	}
	var commands [][]byte
	for _, e := range r.Unapplied {
		var c pb.Command
		if c.UnmarshalVTUnsafe(e.Data) == nil && c.GetMachine() != nil {
			commands = append(commands, c.GetMachine())
		}
	}
	return machine.Begun(r.Applied.Meta, commands)
}
