package disk

import (
	"time"

	"github.com/keelhaul/keelhaul/internal/base/wake"
)

const (
	// quotingVersion is the first cluster version whose programs all read [quotingFormat].
	quotingVersion = 14
	// nameAgain is how long a disk that has no room for a name goes on in the earlier format.
	nameAgain = time.Minute
)

// UseVersion says which version the cluster has reached. Until then a node may go back to an earlier
// program, so the disk writes only what that reads. It does not wait for the disk.
func (d *Disk) UseVersion(clusterVersion uint32) {
	if clusterVersion >= quotingVersion {
		wake.Up(d.mayQuote)
	}
}

// beginQuoting first has the folder name the format, durably, so that earlier programs refuse it.
func (d *Disk) beginQuoting() {
	select {
	case <-d.mayQuote:
	case <-d.stop:
		return
	}
	for d.folder.newest < quotingFormat && d.Err() == nil {
		if err := d.folder.nameFormat(quotingFormat); !outOfRoom(err) {
			d.Fail(err)
			break
		}
		select {
		case <-time.After(nameAgain):
		case <-d.stop:
			return
		}
	}
	d.DB.entries.quotable.Store(d.Err() == nil)
}
