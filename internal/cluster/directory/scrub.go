package directory

import (
	"context"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/membership"
)

// scrubSurvivors refuses a plan until every survivor has read all of its disk. What has damaged the others may have
// reached a part of that which nothing has read yet. The plan would prefer it to the disks that were set aside, and
// promise turns that it cannot give. A survivor that finds damage stops, and then offers its disk as they do.
func (d *Directory) scrubSurvivors(ctx context.Context, living []membership.Member) error {
	nodes := mapped(living, func(m membership.Member) ident.Node { return m.ID })
	for i, o := range d.callAll(ctx, nodes, &pb.Request{Kind: &pb.Request_Scrub{Scrub: true}}) {
		if o.err != nil {
			return cannotPlan(living[i].Name, o.err)
		}
	}
	return nil
}

func (d *Directory) scrub(ctx context.Context) error {
	if d.Disk.Cluster() == 0 { // it is empty
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2) // so that the caller learns what it is waiting for
	defer cancel()
	switch err := d.Disk.Scrub(ctx); {
	case d.Disk.Err() != nil:
		return api.Errorf(api.CodeConflict, "its disk has failed, and it stops; start it again, so that what is sound on it counts, and ask for a new plan")
	case err != nil:
		return api.Errorf(api.CodeUnavailable, "it is still checking its disk for damage; try again, or allow longer with --timeout")
	}
	return nil
}
