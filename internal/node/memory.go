package node

import "github.com/keelhaul/keelhaul/internal/base/env"

// Bounds of --memory.
const (
	DefaultMemory = 768 << 20 // suits a machine with 1 GiB
	// KeptMemory is the least that a node keeps within, whatever comes. Below it only the
	// caches shrink, since the other shares must have room for the largest legal request.
	KeptMemory = 256 << 20
	MinMemory  = 64 << 20
)

// How --memory is divided, in 32nds. No share is allocated before it is used, and the
// collector has the use of whatever they leave.
const (
	storeShare       = 7 // the store's cache and write buffers, and the program's code
	idleShare        = 2 // actors that have nothing to do
	tipsShare        = 1 // what each replica remembers of actors' latest turns
	connectionsShare = 6 // clients' connections, and so the watchers
	requestsShare    = 3 // the gateway's bodies and responses
	messagesShare    = 4 // what has come for this node's actors, until it is answered
	workspaceShare   = 3 // what turns and reads work with
	answersShare     = 2 // answers between nodes
	replicationShare = 2 // the logs' tails, and entries on their way
	garbageShare     = 2 // what is allocated while the collector is at work

	whole = 32
	// Both must be zero, or this does not compile.
	_, _      uint = whole - allShares, allShares - whole
	allShares      = storeShare + idleShare + tipsShare + connectionsShare + requestsShare + messagesShare +
		workspaceShare + answersShare + replicationShare + garbageShare
)

const (
	// programMemory is the resident part of the executable. Parcelwise's is 39 MiB, of which S3's libraries are 4.
	programMemory = 40 << 20
	// burst is what work on the largest values has been seen to allocate during one collection.
	burst = 64 << 20
	// connectionCost is a connection's goroutines and buffers, with TLS.
	connectionCost = 48 << 10
	// readCost is how much of --memory it takes to allow one more read of the disk at once.
	readCost = 128 << 20
	// replicaCost is how much it takes to allow one more replica. An idle one needs about 27 KiB, which is in no share.
	replicaCost = 256 << 10
)

// Memory is a node's --memory, in bytes, from which every cache and queue has its limit.
type Memory int64

func (m Memory) share(parts int64) int64 { return int64(max(m, KeptMemory)) / whole * parts }

func (m Memory) cache(parts int64) int64 { return int64(m) / whole * parts }

// Store is the store's share. On a large node the program's code is lost in the
// collector's share, and on a small one the store makes room for it.
func (m Memory) Store() int64 {
	share := m.cache(storeShare)
	return min(share, max(2*share-KeptMemory/whole*storeShare-programMemory, 16<<20))
}

// Heap is what Go's collector is to keep within, if the store is part of its heap. Garbage
// fills any limit, and a burst passes it by what is allocated during a collection. So
// the collector's share, and the code, are kept out of its sight. That share has room for
// two bursts where the node can afford it. A small one has room for one, and the largest turns need the rest.
func (m Memory) Heap() int64 {
	garbage := max(m.cache(garbageShare), min(2*burst, int64(m)/6), burst-max(KeptMemory-int64(m), 0))
	return int64(m) - min(programMemory, int64(m)/4) - garbage
}

// Processors is how many a node of this size should use: one for each burst that it has room for.
//
// Go stops enforcing its memory limit while the collector takes over half of the processor time that
// is in use, and the collector takes a quarter of all processors. So a small heap, which is
// collected all the time, passes its limit if the process has many more processors than it has work for.
func (m Memory) Processors() int { return int(m.share(whole) / burst) }

// reads is how many rows of unknown size may be on their way from the disk. More than
// 32 would take the disk from the log, when a dead node's actors all wake at once.
func (m Memory) reads() int { return int(min(m.share(whole)/readCost, 32)) }

// replicas is how many shards a node may be founded with.
func (m Memory) replicas() int { return int(m.share(whole) / replicaCost) }

// connections is how many the API keeps open. Strangers can fill the lobby, so there are always more than that.
func (m Memory) connections() int {
	return max(int(m.share(connectionsShare)/connectionCost), env.MaxLobby+env.MaxLobby/4)
}

// watchers stay, and so may have only half of the connections, unless that is very few.
func (m Memory) watchers() int { return max(m.connections()/2, 1024) }
