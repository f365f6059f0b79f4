package directory

import (
	"context"
	"slices"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// SetDisksNeverRestored changes [placement.Settings.DisksNeverRestored]. Its errors are [*api.Error].
//
// A starting node goes by its own copy of the table, or a later one of a running peer. So the statement is in force once the members
// that run have saved it. Its withdrawal needs every member: one that is away could otherwise clear an old copy, which has it too.
func (d *Directory) SetDisksNeverRestored(ctx context.Context, never bool) error {
	t, err := d.enrolled()
	if err != nil {
		return err
	}
	if err := d.order(ctx, t, &pb.Request{Kind: &pb.Request_DisksNeverRestored{DisksNeverRestored: never}}); err != nil {
		return err
	}
	t = d.Table()
	ctx, cancel := context.WithTimeout(ctx, callTimeout+2*d.Transport.Slack())
	defer cancel()
	for lacking := memberIDs(t.Members); ; {
		lacking = d.yetToSave(ctx, lacking, t.Version)
		if view := d.members.View(); never {
			lacking = slices.DeleteFunc(lacking, func(n ident.Node) bool { return !view.Alive(n) })
		}
		if len(lacking) == 0 {
			return nil
		} else if !pause(ctx, 4*settlePoll, nil, nil) {
			return api.Errorf(api.CodeUnavailable, "the change is recorded, but is not in force until it has been saved by %s: "+
				"start or remove what is down, and run this again; put no folder back until it has succeeded", nameList(t, lacking))
		}
	}
}

// yetToSave has nodes fetch a version of the table, and returns those that have not said that it is on their disks.
func (d *Directory) yetToSave(ctx context.Context, nodes []ident.Node, version uint64) (lacking []ident.Node) {
	for i, o := range d.callAll(ctx, nodes, &pb.Request{Kind: &pb.Request_Nudge{Nudge: version}}) {
		if o.answer.GetVersion() < version {
			lacking = append(lacking, nodes[i])
		}
	}
	return lacking
}

func setDisksNeverRestored(t *placement.Table, never bool) (rows placement.Rows, _ error) {
	if t.DisksNeverRestored != never {
		rows.Settings = new(t.Settings)
		rows.Settings.DisksNeverRestored = never
	}
	return rows, nil
}
