package memcluster_test

import (
	"encoding/binary"
	"encoding/json"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/keelhaul/keelhaul/actor"
	"github.com/keelhaul/keelhaul/examples/parcelwise/freight"
	"github.com/keelhaul/keelhaul/internal/base/api"
	"github.com/keelhaul/keelhaul/internal/base/env"
	"github.com/keelhaul/keelhaul/internal/base/ident"
	"github.com/keelhaul/keelhaul/internal/replication"
	"github.com/keelhaul/keelhaul/internal/replication/replicationpb"
	"github.com/keelhaul/keelhaul/internal/storage/disk"
	"github.com/keelhaul/keelhaul/test/memcluster"
	"github.com/keelhaul/keelhaul/test/memnet"
)

var recoveryStories = flag.Uint64("recoveries", 2, "stories of a forced recovery to draw")

// Nodes are lost for good while payments come in and shards split and move. The survivors may reboot, and the
// lost ones come back afterwards with their own disks, older ones or none. A recovery may lose only
// what its plan owns up to, must apply nothing twice, and must leave every shard serving.
func TestDrawnRecoveriesLoseOnlyWhatTheirPlansSay(t *testing.T) {
	for seed := range *recoveryStories {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			memcluster.Run(t, []actor.Definition{freight.Shipments, freight.Accounts}, func(t *testing.T, c *memcluster.Cluster) {
				s := &recoveryStory{Cluster: c, t: t, rand: rand.New(rand.NewPCG(seed, 0))}
				s.play()
			})
		})
	}
}

const storyShipments = 24

// A storyStage is when a payment was sent.
type storyStage int32

const (
	stageSettled   storyStage = iota // every replica has it
	stageAtRisk                      // the lost disks may be the only ones that do
	stageRecovered                   // after the last recovery
)

type storyPayment struct {
	shipment     int
	id           string
	stage        storyStage
	acknowledged bool
}

type recoveryStory struct {
	*memcluster.Cluster
	t       *testing.T
	rand    *rand.Rand
	stage   atomic.Int32
	rescued []api.ShardRecovery

	mu       sync.Mutex
	payments []storyPayment
}

func (s *recoveryStory) oneIn(n int) bool { return s.rand.IntN(n) == 0 }

func (s *recoveryStory) within(d time.Duration) time.Duration {
	return time.Duration(s.rand.Int64N(int64(d)))
}

func (s *recoveryStory) play() {
	s.HTTP.Timeout = 30 * time.Second // a node that loses power closes no connection
	founders := 3 + s.rand.IntN(4)
	for range founders + 1 {
		s.Add()
	}
	all := s.Nodes
	for _, n := range all {
		n.Config.Join = nil
		for _, other := range all {
			n.Config.Join = append(n.Config.Join, other.Config.Listen)
		}
	}
	s.Nodes = all[:founders]
	s.Found(founders, fmt.Sprint(`"shards": `, 2+s.rand.IntN(3*founders)), fmt.Sprint(`"replicas": `, 3+2*s.rand.IntN(1+founders/5)))
	s.Nodes = all
	for i := range storyShipments {
		lastCopyPay(s.t, s.Cluster, all[0], i, "settled")
		s.payments = append(s.payments, storyPayment{i, "settled", stageSettled, true})
	}
	time.Sleep(5 * time.Second)
	older := map[*memcluster.Node]vfs.FS{}
	for _, n := range all[:founders] {
		older[n] = n.CopyDisk()
	}
	s.stage.Store(int32(stageAtRisk))
	stop := s.load()
	defer stop()

	order := slices.Clone(all[:founders])
	s.rand.Shuffle(founders, func(i, j int) { order[i], order[j] = order[j], order[i] })
	left := 1 + s.rand.IntN(founders-2)
	survivors, lost := slices.Clone(order[:left]), slices.Clone(order[left:])
	if newcomer := all[founders]; s.stir(survivors[0], lost, newcomer) {
		if s.oneIn(3) {
			survivors = append(survivors, newcomer)
		} else {
			lost = append(lost, newcomer)
		}
	}
	// Nothing can stop most of the old roster from working on, if those only hung.
	hung := 2*len(lost) <= founders && s.oneIn(2)
	s.lose(lost, survivors, hung)
	s.recover(survivors)
	if len(survivors) > 2 && !hung && s.oneIn(2) { // while the copies are being made
		s.lose(survivors[1:2], nil, false)
		lost, survivors = append(lost, survivors[1]), slices.Delete(survivors, 1, 2)
		s.recover(survivors)
	}
	s.stage.Store(int32(stageRecovered))

	time.Sleep(s.within(3 * time.Second))
	for _, n := range lost {
		switch fate := s.rand.IntN(3); {
		case hung:
			s.Net.Thaw(n.IP)
			continue
		case fate == 0:
			s.t.Log("back empty:", n.Config.Name)
			n.FS = vfs.NewCrashableMem()
		case fate == 1 && older[n] != nil:
			s.t.Log("back older:", n.Config.Name)
			n.FS = older[n]
		}
		n.Start()
		time.Sleep(s.within(time.Second))
	}
	time.Sleep(30 * time.Second)
	stop()
	s.check(survivors[0])
}

// load pays through all nodes until it is stopped.
func (s *recoveryStory) load() (stop func()) {
	var stopped atomic.Bool
	var clients sync.WaitGroup
	for client, n := range s.Nodes {
		r := rand.New(rand.NewPCG(s.rand.Uint64(), 0))
		clients.Go(func() {
			for i := 0; !stopped.Load(); i++ {
				p := storyPayment{shipment: r.IntN(storyShipments), id: fmt.Sprint(client, "-", i), stage: storyStage(s.stage.Load())}
				p.acknowledged, _ = s.pay(n, p)
				s.mu.Lock()
				s.payments = append(s.payments, p)
				s.mu.Unlock()
				time.Sleep(time.Duration(r.IntN(600)) * time.Millisecond)
			}
		})
	}
	return func() { stopped.Store(true); clients.Wait() }
}

func (s *recoveryStory) pay(n *memcluster.Node, p storyPayment) (acknowledged, duplicate bool) {
	var ack struct{ Duplicate bool }
	status, body := lastCopyAsk(s.Cluster, n, "POST", fmt.Sprintf("/v1/actors/shipment/%d/payment", p.shipment), p.id, `{"cents": 1}`)
	return status == http.StatusOK && json.Unmarshal(body, &ack) == nil, ack.Duplicate
}

// stir has the loss come at a bad moment.
func (s *recoveryStory) stir(survivor *memcluster.Node, lost []*memcluster.Node, newcomer *memcluster.Node) (joined bool) {
	doomed := lost[0]
	s.Net.SetConditions(memnet.Conditions{Delay: s.within(20 * time.Millisecond)})
	switch s.rand.IntN(4) {
	case 0:
		s.t.Log("slow:", doomed.Config.Name, survivor.Config.Name)
		s.Net.Degrade([]string{doomed.IP}, []string{survivor.IP}, memnet.Conditions{Delay: 300 * time.Millisecond})
	case 1:
		s.t.Log("cut:", survivor.Config.Name)
		for _, n := range lost {
			s.Net.Cut([]string{survivor.IP}, []string{n.IP})
		}
	}
	if joined = !s.oneIn(4); joined {
		s.t.Log("joins:", newcomer.Config.Name)
		newcomer.Start()
		for range 1000 {
			var view api.Cluster
			if _, body := lastCopyAsk(s.Cluster, doomed, "GET", "/v1/cluster", "", ""); json.Unmarshal(body, &view) == nil && view.Shards.Moving > 0 {
				break
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	time.Sleep(s.within(50 * time.Millisecond << s.rand.IntN(9)))
	return joined
}

func (s *recoveryStory) lose(lost, survivors []*memcluster.Node, hung bool) {
	for _, n := range lost {
		s.t.Log("lost:", n.Config.Name, hung)
		if hung {
			s.Net.Freeze(n.IP)
		} else {
			n.PowerOff()
		}
		time.Sleep(s.within(20 * time.Millisecond))
	}
	for _, n := range survivors {
		if s.oneIn(3) {
			s.t.Log("reboots:", n.Config.Name)
			n.PowerOff()
			n.Start()
		}
	}
	s.Net.Heal()
	time.Sleep(15 * time.Second)
}

// recover does as an operator would, until there is nothing more to recover. A survivor may lose power just after.
func (s *recoveryStory) recover(survivors []*memcluster.Node) {
	var err error
	for range 12 {
		var plan api.Recovery
		plan, err = s.recoverAsAsked(survivors[0])
		s.t.Logf("plan: %+v %v", plan, err)
		if err == nil && plan.Confirm == "" {
			s.vouchForWaiting(survivors)
			return
		}
		s.rescued = append(s.rescued, plan.Shards...)
		if n := survivors[s.rand.IntN(len(survivors))]; err == nil && s.oneIn(3) {
			time.Sleep(s.within(10 * time.Millisecond << s.rand.IntN(8)))
			s.t.Log("reboots:", n.Config.Name)
			n.PowerOff()
			n.Start()
			time.Sleep(10 * time.Second)
		}
		s.vouchForWaiting(survivors)
		time.Sleep(5 * time.Second)
	}
	s.t.Fatalf("the recovery does not end: %v", err)
}

var demandToOverwrite = regexp.MustCompile(`shard (\d+) would restart from (\w+),.* pass --overwrite (\w+)`)

// recoverAsAsked passes --overwrite only for a node that a refusal names, and fails unless the two disks show that nothing else would do.
// No survivor was removed, so none may need --members-gone.
func (s *recoveryStory) recoverAsAsked(n *memcluster.Node) (api.Recovery, error) {
	var request api.Recover
	for {
		plan, err := confirmRecovery(s.Cluster, n, request)
		demand := demandToOverwrite.FindStringSubmatch(fmt.Sprint(err))
		if demand == nil || slices.Contains(request.Overwrite, demand[3]) {
			return plan, err
		}
		s.t.Log(err)
		shard, _ := strconv.Atoi(demand[1]) // it is digits
		keeper, other := s.savedLog(demand[2], ident.Shard(shard)), s.savedLog(demand[3], ident.Shard(shard))
		// One that lacks the shard has missed a split.
		if keeper != nil && other != nil && other.first <= keeper.LastIndex &&
			(keeper.first <= other.Commit || keeper.first <= other.LastIndex && keeper.LastTerm == other.LastTerm) {
			s.t.Errorf("the logs %+v and %+v have an entry in common, and yet: %v", keeper, other, err)
		}
		request.Overwrite = append(request.Overwrite, demand[3])
	}
}

type savedLog struct {
	replication.Status
	first uint64 // the earliest entry of which it has the sum
}

// savedLog reads a replica from a copy of its node's disk. It is nil if there is none.
func (s *recoveryStory) savedLog(name string, shard ident.Shard) *savedLog {
	n := s.Nodes[slices.IndexFunc(s.Nodes, func(n *memcluster.Node) bool { return n.Config.Name == name })]
	e := env.System(slog.New(slog.DiscardHandler))
	e.FS, e.Map = n.CopyDisk(), nil
	d, err := disk.Open(e, memcluster.Data, name)
	s.Must(err)
	defer d.Close()
	replicas, err := replication.ListReplicas(d.DB)
	s.Must(err)
	i := slices.IndexFunc(replicas, func(r replication.Status) bool { return r.Shard == shard })
	if i < 0 {
		return nil
	}
	row, closer, err := d.DB.Get(append(binary.BigEndian.AppendUint32([]byte{disk.KindReplica}, uint32(shard)), 't'))
	s.Must(err)
	defer closer.Close()
	var truncated replicationpb.Mark
	s.Must(truncated.UnmarshalVT(row))
	return &savedLog{replicas[i], truncated.Index}
}

// vouchForWaiting ends the wait of a node that has rebooted and cannot ask the lost ones what it promised them.
func (s *recoveryStory) vouchForWaiting(survivors []*memcluster.Node) {
	for _, n := range survivors {
		var view api.Cluster
		if _, body := n.Get("/v1/cluster"); json.Unmarshal([]byte(body), &view) == nil && strings.Contains(view.AwaitsVouch, "vouch") {
			lastCopyAsk(s.Cluster, n, "POST", "/v1/cluster/vouch", "", "{}")
		}
	}
}

// mayLose reports whether a plan has owned up to the loss of a payment.
func (s *recoveryStory) mayLose(p storyPayment) bool {
	at := ident.Actor{Type: "shipment", Key: fmt.Sprint(p.shipment)}.Slice()
	return slices.ContainsFunc(s.rescued, func(r api.ShardRecovery) bool {
		return r.Start <= at && at < r.End && (p.stage == stageAtRisk || p.stage == stageSettled && r.Empty)
	})
}

// check sends every payment again.
func (s *recoveryStory) check(through *memcluster.Node) {
	s.Net.SetConditions(memnet.Conditions{})
	var want [storyShipments]int64
	for _, p := range s.payments {
		want[p.shipment]++
		acknowledged, duplicate := s.pay(through, p)
		for began := time.Now(); !acknowledged; acknowledged, duplicate = s.pay(through, p) {
			if time.Sleep(time.Second); time.Since(began) > time.Minute {
				_, view := through.Get("/v1/cluster")
				s.t.Fatalf("shipment %d does not answer: %s", p.shipment, view)
			}
		}
		if p.acknowledged && !duplicate && !s.mayLose(p) {
			s.t.Errorf("%+v was lost, which no plan said", p)
		}
	}
	for i, want := range want {
		if paid, _ := lastCopyPaid(s.Cluster, through, i); paid != want {
			s.t.Errorf("shipment %d has %d of %d payments", i, paid, want)
		}
	}
	if plan, _ := lastCopyRecover(s.Cluster, through); plan.Confirm != "" {
		s.t.Errorf("there is more to recover: %+v", plan)
	}
}
