package node

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	dir "github.com/keelhaul/keelhaul/internal/cluster/directory/directorypb"
	route "github.com/keelhaul/keelhaul/internal/gateway/router/routerpb"
	journal "github.com/keelhaul/keelhaul/internal/journal/journalpb"
	rep "github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/internal/transport"
)

// The packages below fuzz their decoders alone, which is fast. These two fuzz a
// whole running node, and so find what decodes well and does harm further on.
//
// Raft trusts its peers and its disk, so a well-formed lie may get a wrong
// answer or take the node out. It must never crash, hang or leak it.

func wire(m interface{ MarshalVT() ([]byte, error) }) []byte {
	data, _ := m.MarshalVT()
	return data
}

// FuzzPeer gives every handler of the transport what a peer might send.
func FuzzPeer(f *testing.F) {
	add := func(k transport.Kind, first, second []byte) { f.Add(uint8(k), first, second) }
	desc := &rep.Descriptor{Shard: 1, End: 100, Generation: 2, NextReplica: 3, Replicas: []*rep.Replica{{Id: 1, Node: self}, {Id: 2, Node: peer}}}
	for _, command := range []*rep.Command{
		{Kind: &rep.Command_Machine{Machine: wire(&journal.Entry{Fence: &journal.Fence{}})}},
		{Kind: &rep.Command_Split{Split: &rep.Split{Generation: 1, At: 9, Right: 99}}},
		{Kind: &rep.Command_Check{Check: &rep.Check{From: []byte("j")}}},
	} {
		add(transport.KindRaft,
			wire(&rep.Message{Shard: 1, Type: int32(raftpb.MsgHeartbeat), From: 2, To: 1, Term: 5, Floor: 2}),
			wire(&rep.Message{Shard: 1, Type: int32(raftpb.MsgApp), From: 2, To: 1, Term: 5, LogTerm: 2, Index: 3, Commit: 4,
				Entries: []*rep.Entry{{Term: 5, Index: 4, Data: wire(command)}}}))
	}
	add(transport.KindRaft, wire(&rep.Message{Shard: 1, From: 2, To: 1, Missing: true}),
		wire(&rep.Message{Type: int32(raftpb.MsgPreVote), From: 2, To: 1, Term: 5}))
	add(transport.KindChecksum, wire(&rep.Checksum{Shard: 1, Index: 9, Sum: 1}), nil)
	add(transport.KindSnapshot, wire(&rep.Offer{Desc: desc, Applied: &rep.Mark{Index: 50, Term: 3}}), wire(&rep.Chunk{Last: true}))
	add(transport.KindStats, nil, nil)
	for _, r := range []*route.Request{
		{Work: &route.Request_Send{Send: &route.Send{Message: "payment", Id: "a", After: "b", Body: []byte(`{"cents":1}`)}}},
		{Work: &route.Request_Delivery{Delivery: &route.Delivery{From: "a/b", Mail: []*journal.Mail{{Number: 1, Message: "payment", Body: []byte(`{}`)}}}}},
		{Work: &route.Request_History{History: &route.History{From: 1, Limit: 5}}},
	} {
		r.Type, r.Key, r.TimeoutMs = "shipment", "1", 100
		add(transport.KindActor, wire(r), wire(r))
		add(transport.KindDetour, wire(&route.Detour{To: self, Request: wire(r), TimeoutMs: 100}), nil)
	}
	for _, r := range []*dir.Request{
		{Kind: &dir.Request_Pull{}},
		{Kind: &dir.Request_Nudge{Nudge: 9}},
		{Kind: &dir.Request_Reserve{Reserve: 1}},
		{Kind: &dir.Request_Admit{Admit: &dir.Member{Id: peer, Name: "n2"}}},
		{Kind: &dir.Request_Report{Report: &dir.Report{Shard: 1, Generation: 2}}},
		{Kind: &dir.Request_SetState{SetState: &dir.StateChange{Name: "n1", State: 1}}},
		{Kind: &dir.Request_Amend{Amend: &dir.Update{}}},
	} {
		add(transport.KindDirectory, wire(r), wire(&dir.Request{Kind: &dir.Request_Survey{}}))
	}

	f.Fuzz(func(t *testing.T, kind uint8, first, second []byte) {
		runLone(t, false, func(n *lone) {
			n.found()
			tr, id := n.connect()
			defer tr.Close()
			// Identities are random, so inputs have a stand-in for the node's.
			mend := func(b []byte) []byte {
				return bytes.ReplaceAll(b, binary.LittleEndian.AppendUint64(nil, self), binary.LittleEndian.AppendUint64(nil, uint64(id)))
			}
			k, payloads := transport.Kind(kind), [][]byte{mend(first), mend(second)}
			for _, payload := range payloads {
				tr.Post(id, k, payload)
				tr.Go(id, k, payload, time.Now().Add(time.Second), func([]byte, error) {})
			}
			if conn, err := tr.Stream(n.t.Context(), id, k); err == nil {
				defer conn.Close()
				for _, payload := range payloads { // framed as a snapshot's are
					head := binary.BigEndian.AppendUint32(nil, uint32(len(payload)))
					head = binary.BigEndian.AppendUint32(head, crc32.Checksum(payload, crc32.MakeTable(crc32.Castagnoli)))
					_, _ = conn.Write(append(head, payload...))
				}
			}
			n.exercise()
		})
	})
}

// The identities that inputs use.
const self, peer = 0x5e1f5e1f5e1f5e01, 2

// FuzzRow changes one row of a stopped node's disk, under good checksums.
func FuzzRow(f *testing.F) {
	for row := range uint16(48) {
		f.Add(row, uint8(1), []byte{0}, row%2 == 0)
	}
	f.Fuzz(func(t *testing.T, row uint16, at uint8, patch []byte, cut bool) {
		runLone(t, false, func(n *lone) {
			n.found()
			n.exercise()

			n.config.Env.Metrics = prometheus.NewRegistry()
			d, err := disk.Open(n.config.Env, n.config.Data, n.config.Name)
			n.must(err)
			it, err := d.DB.NewIter(disk.Span{})
			n.must(err)
			for it.First(); row > 0; row-- {
				_ = it.Next() || it.First()
			}
			old, err := it.Value()
			n.must(err)
			value := slices.Concat(old[:min(int(at), len(old))], patch)
			if !cut {
				value = append(value, old[min(len(value), len(old)):]...)
			}
			b := d.DB.NewBatch()
			b.Set(it.Key(), value)
			n.must(d.Sync(b))
			n.must(b.Close())
			n.must(it.Close())
			n.must(d.Close())

			n.config.Env.Metrics = prometheus.NewRegistry()
			n.start()
			n.exercise()
		})
	})
}

func (n *lone) must(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// connect makes a transport that the node takes for a peer's.
func (n *lone) connect() (*transport.Transport, ident.Node) {
	response, err := n.client.Get("http://10.0.0.1:80/v1/cluster")
	n.must(err)
	defer response.Body.Close()
	var status api.Cluster
	n.must(json.NewDecoder(response.Body).Decode(&status))
	cluster, err := strconv.ParseUint(status.ID, 16, 64)
	n.must(err)
	id, err := strconv.ParseUint(status.Nodes[0].ID, 16, 64)
	n.must(err)

	e := n.config.Env
	e.Net, e.Metrics = n.net.Host("10.0.0.2"), prometheus.NewRegistry()
	tr, err := transport.New(transport.Config{
		Env: e, Listen: "10.0.0.2:7401", Self: peer,
		Cluster: func() ident.Cluster { return ident.Cluster(cluster) },
		Resolve: func(ident.Node) (string, bool) { return "10.0.0.1:7401", true },
	})
	n.must(err)
	tr.Start()
	return tr, ident.Node(id)
}

// exercise has the node use each kind of row, whatever it answers, and stops it.
func (n *lone) exercise() {
	time.Sleep(time.Second)
	for _, r := range []struct{ method, path, body string }{
		{"POST", "actors/shipment/1/customs_fee", `{"account": "acme", "cents": 1}`},
		{"POST", "actors/shipment/2/set_deadline", `{"name": "due", "due_ms": ` + fmt.Sprint(time.Now().UnixMilli()+500) + `}`},
		{"GET", "actors/shipment/1", ""},
		{"GET", "actors/shipment/1/history", ""},
		{"GET", "cluster", ""},
	} {
		request, _ := http.NewRequest(r.method, "http://10.0.0.1:80/v1/"+r.path, strings.NewReader(r.body))
		request.Header.Set(api.HeaderID, "id")
		if response, err := n.client.Do(request); err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
	}
	n.stop()
	select {
	case <-n.exit:
	case <-time.After(time.Minute):
		n.t.Fatal("the node does not stop")
	}
}
