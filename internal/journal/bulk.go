package journal

import (
	"github.com/keelhaul/keelhaul/internal/base/codec"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
)

// Each failed attempt at a call writes its timer's row again. So at the first, a large request and its sequel's
// body move to a row of their own, and stay there until the call has a result. Readers get the timer whole.
// A call that can be cancelled has a large body there from the start.
const (
	// bulkMark and the timer's name are the name of that row, among the [kindSent] rows. It is a Timer with only those two.
	bulkMark = "\xfb"
	// minBulk bytes are worth the row.
	minBulk = 1 << 10
)

// readTimer returns nil if there is none. So it does if the bulk has gone between
// its two reads, which only a reader of the disk can see: the call has then had its result.
func readTimer(name string, readRow, readBulk func(kind, string, codec.Message) (bool, error)) (*pb.Timer, error) {
	t := new(pb.Timer)
	if found, err := readRow(kindTimer, name, t); !found || err != nil {
		return nil, err
	} else if !t.BulkApart {
		return t, nil
	}
	bulk := new(pb.Timer)
	if found, err := readBulk(kindSent, bulkMark+name, bulk); !found || err != nil {
		return nil, err
	}
	t.Body, t.Request = bulk.Body, bulk.Request
	return t, nil
}

// putTimerRow writes a timer's own row.
func (d *Draft) putTimerRow(name string, timer *pb.Timer) {
	body, request := timer.Body, timer.Request
	if timer.BulkApart {
		timer.Body, timer.Request = nil, nil
	}
	d.put(kindTimer, name, timer)
	timer.Body, timer.Request = body, request
}

// moveBulk decides where the bulk of a timer that is about to be written again will be, and writes or deletes its row.
func (d *Draft) moveBulk(name string, timer *pb.Timer) {
	apart := IsCall(timer) && len(timer.Body)+len(timer.Request) >= minBulk
	if apart && !timer.BulkApart {
		d.putBulk(name, timer)
	} else if timer.BulkApart && !apart {
		d.deleteBulk(name)
	}
	timer.BulkApart = apart
}

func (d *Draft) putBulk(name string, timer *pb.Timer) {
	d.show(d.write(kindSent, nil, []byte(bulkMark+name), codec.Encode(&pb.Timer{Body: timer.Body, Request: timer.Request}), false))
}

func (d *Draft) deleteBulk(name string) { d.put(kindSent, bulkMark+name, nil) }
