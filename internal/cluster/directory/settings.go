package directory

import (
	"context"

	pb "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	"github.com/keelhaul/keelhaul/internal/cluster/placement"
)

// SetDisksNeverRestored changes [placement.Settings.DisksNeverRestored]. Its errors are [*api.Error].
func (d *Directory) SetDisksNeverRestored(ctx context.Context, never bool) error {
	t, err := d.enrolled()
	if err != nil {
		return err
	}
	return d.order(ctx, t, &pb.Request{Kind: &pb.Request_DisksNeverRestored{DisksNeverRestored: never}})
}

func setDisksNeverRestored(t *placement.Table, never bool) (rows placement.Rows, _ error) {
	if t.DisksNeverRestored != never {
		rows.Settings = new(t.Settings)
		rows.Settings.DisksNeverRestored = never
	}
	return rows, nil
}
