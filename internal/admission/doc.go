// Package admission is a node's admission control and flow control. docs/overload.md
// tells the whole design; this is the map.
//
// Go runs goroutines in turn, and reads its sockets only when none is left to run. So
// work that has become a goroutine delays every heartbeat and every commit, and can no
// longer be ordered or refused. Hence all work that can wait does so in one [Queue],
// which lets out only as much as the processors finish in a few milliseconds.
//
//   - [scheduler] is the queue's policy, a state machine without clock or locks: who is
//     next, how much a round lets out, and who has waited too long.
//   - [Queue] drives it.
//   - [Budget] bounds the bytes that work holds, and keeps any one holder from taking all.
//   - Package window is the sender's side. Answers say how long their requests waited, and the
//     window keeps that short, so that a busy node seldom has to spend time on refusing.
package admission
