package memcluster

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/codec"
	pb "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	"github.com/keelhaul/keelhaul/internal/ops/backup"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
)

// RestoreAsVersion11 is [Cluster.RestoreHeld] without what cluster version 11 did not record of holds and erasures.
func (c *Cluster) RestoreAsVersion11(store backup.Store) {
	plain := c.HTTP
	c.HTTP = &http.Client{Transport: version11{c, plain.Transport}}
	defer func() { c.HTTP = plain }()
	c.RestoreHeld(store)
}

// version11 takes those facts out of a restore's requests.
type version11 struct {
	cluster *Cluster
	next    http.RoundTripper
}

func (v version11) RoundTrip(r *http.Request) (*http.Response, error) {
	rewrite := map[string]func([]byte) []byte{"/v1/cluster/init": v.init, "/v1/restore/rows": v.rows}[r.URL.Path]
	if rewrite == nil || r.Body == nil {
		return v.next.RoundTrip(r)
	}
	body, err := io.ReadAll(r.Body)
	v.cluster.Must(err)
	address := *r.URL
	query := address.Query()
	query.Del("erasures_marked_from")
	address.RawQuery = query.Encode()
	old, err := http.NewRequestWithContext(r.Context(), r.Method, address.String(), bytes.NewReader(rewrite(body)))
	v.cluster.Must(err)
	old.Header = r.Header
	return v.next.RoundTrip(old)
}

func (v version11) init(body []byte) []byte {
	var request api.Init
	v.cluster.Must(json.Unmarshal(body, &request))
	request.Restore.ClusterVersion, request.Restore.HoldDatesMs = 11, nil
	body, err := json.Marshal(request)
	v.cluster.Must(err)
	return body
}

func (v version11) rows(body []byte) []byte {
	const lastErasureMark, nameMark = 0xf8, 0xfa
	var old api.Rows
	for row, rest, ok := api.Rows(body).Next(); ok; row, rest, ok = rest.Next() {
		switch {
		case row.Key[0] == disk.KindReceipt:
			var receipt pb.Receipt
			v.cluster.Must(receipt.UnmarshalVT(row.Value))
			receipt.Erases = false
			row.Value = codec.Encode(&receipt)
		case row.Key[0] == disk.KindSent && (markOf(row.Key) == lastErasureMark || markOf(row.Key) == nameMark):
			var count pb.Count
			v.cluster.Must(count.UnmarshalVT(row.Value))
			count.Position = 0
			row.Value = codec.Encode(&count)
		}
		old = old.Append(row.Key, row.Value)
	}
	return old
}

// markOf is the first byte of a row's name. That follows its kind, its slice, and an address of up to 127 bytes.
func markOf(key []byte) byte { return key[4+key[3]] }
