package topics

import (
	"encoding/binary"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/keelhaul/keelhaul/connect/internal/config"
	"github.com/keelhaul/keelhaul/test/must"
)

// staleBroker stands for a cluster whose topic "t" has ten records and its second leader, and whose first leader, with an empty log, answers reads.
func staleBroker(t *testing.T) *config.Kafka {
	listener := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	versions := &kmsg.ApiVersionsResponse{Version: 3}
	responses := []kmsg.Response{
		&kmsg.MetadataResponse{Version: 9,
			Brokers: []kmsg.MetadataResponseBroker{{Host: "127.0.0.1", Port: int32(listener.Addr().(*net.TCPAddr).Port)}},
			Topics:  []kmsg.MetadataResponseTopic{{Topic: new("t"), Partitions: []kmsg.MetadataResponseTopicPartition{{LeaderEpoch: 1}}}}},
		&kmsg.InitProducerIDResponse{Version: 1},
		&kmsg.ProduceResponse{Version: 7, Topics: []kmsg.ProduceResponseTopic{{Topic: "t", Partitions: []kmsg.ProduceResponseTopicPartition{{BaseOffset: 10}}}}},
		&kmsg.ListOffsetsResponse{Version: 4, Topics: []kmsg.ListOffsetsResponseTopic{{Topic: "t", Partitions: []kmsg.ListOffsetsResponseTopicPartition{{}}}}},
	}
	answers := map[int16][]byte{}
	for _, r := range responses {
		versions.ApiKeys = append(versions.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: r.Key(), MaxVersion: r.GetVersion()})
		if r.IsFlexible() {
			answers[r.Key()] = []byte{0} // the header has no tags
		}
		answers[r.Key()] = r.AppendTo(answers[r.Key()])
	}
	answers[versions.Key()] = versions.AppendTo(nil)
	serve := func(conn net.Conn) {
		defer conn.Close()
		for size := uint32(0); binary.Read(conn, binary.BigEndian, &size) == nil; {
			request := make([]byte, size)
			if _, err := io.ReadFull(conn, request); err != nil {
				return
			}
			answer := append(request[4:8:8], answers[int16(binary.BigEndian.Uint16(request))]...)
			_, _ = conn.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(answer))), answer...))
		}
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go serve(conn)
		}
	}()
	return &config.Kafka{Brokers: []string{listener.Addr().String()}}
}

func TestReadTakesNoAnswerOfAReplacedLeader(t *testing.T) {
	brokers, ignore := staleBroker(t), func(*kgo.Record) {}
	for name, err := range map[string]error{"ReadOwn": ReadOwn(t.Context(), brokers, "t", ignore), "ReadAll": ReadAll(t.Context(), brokers, "t", ignore)} {
		if err == nil || !strings.Contains(err.Error(), "an old log") {
			t.Errorf("%s gives %v", name, err)
		}
	}
}
