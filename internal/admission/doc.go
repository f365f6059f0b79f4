// Package admission is a node's admission control and flow control.
//
// There is one rule: the receiver decides. Only the node that does the work knows whether
// it has time and memory for it, so nobody else guesses.
//
//	client ──window──▶ gateway ──window──▶ host ──window──▶ follower
//
// Every hop has a window, so that a backlog stays with its sender. Mail, timers and a
// replica's missing log stay on a disk until their receiver has room and pulls them. Every
// queue is bounded in bytes, by a share of --memory: memory.go in package node has those.
//
// Go runs goroutines in turn, and reads its sockets only when none is left to run. So
// work that has become a goroutine delays every heartbeat and every commit, and can no
// longer be ordered or refused. Hence all work that can wait does so in one [Queue],
// which lets out only as much as the processors finish in a few milliseconds.
//
// Raft's messages and gossip never wait there. All other work is of three classes:
//
//   - Clients' requests get at least a quarter, shared equally among tokens, and within a
//     token among the nodes by which they came in. One that waits too long is refused.
//   - Promised work, such as mail and timers, gets at least three quarters, shared equally among
//     its kinds. A turn may send several messages, so this work must outrun the clients'.
//   - Background work, such as merges and catching up, gets the idle moments, and a share once it is overdue.
//
// The parts are these:
//
//   - [scheduler] is the queue's policy, a state machine without clock or locks: who is
//     next, how much a round lets out, and who has waited too long.
//   - [Queue] drives it.
//   - [Gates] bounds the runs of the application's code that compute at once.
//   - [Budget] bounds the bytes that work holds, and keeps any one holder from taking all.
//   - Package window is the sender's side. Answers say how long their requests waited, and the
//     window keeps that short, so that a busy node seldom has to spend time on refusing.
package admission
