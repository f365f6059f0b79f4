# Three times too much

**Problem.** Every queue had a limit in bytes, and we thought that was overload control. Then we offered three nodes on
two cores three times the 18,600 events a second that they could take, through the Go client. They answered 160 to 1,100 a
second for most of the run. The hosts shed almost nothing; a million sends got 503; shards were handed about; and ten seconds
after the flood had ended, a light load beside it was still waiting.

The limits admit some 50,000 sends a node, which is seconds of work. Each became a goroutine, and Go runs those in turn, so
every step of every commit waited behind all of them. Turns were taken, answered too late, and sent again.

## Options

| | |
| --- | --- |
| Smaller limits | Right for one size of machine only. Not built. |
| A limit that follows latency, or the rate of answers | A failover looks just like overload, so healthy shards would be shed with the stalled one. Not built. |
| Pace admission by the scheduler itself | Built: `internal/gateway/turnstile.go`. Waiting uses no processor, so it is never taken for load. |

The turnstile lets in a fixed amount each time that a goroutine of its own has been through the run queue.

| Version (single runs on a busy machine) | Events a second under the flood, most seconds |
| --- | --- |
| None | 160 to 1,100 |
| 128 sends a core a round | 1,000 to 7,000 at first, then 9,000 to 17,000 |
| 8, reads too, and the client's change below | 7,000 to 17,000 |
| 32, likewise | 12,000 to 22,000 |

A commit needs many rounds, through locks and the store's commit queue, so the amount has to be far smaller than I guessed.

**The client made it worse.** After a 429 each actor's line woke at its own moment in a lane for its shard, so refused batches
of 500 came back as thousands of tiny requests. A shed line now stays in its host's lane.

**It cost speed at first.** At plain saturation on five cores, three alternate runs gave 41,000 to 53,000 events a second with
it and 49,000 to 64,000 without. Now nothing is held back until 512 sends a core are inside. Three more pairs, on a busier
machine, gave 28,900 to 31,200 with it and 28,300 to 32,500 without.

## What it does not do

- **A refusal is not free.** With clients that neither slow down nor retry, every refused request is still read and
  answered, and goodput was 72 to 101%. In a profile at three times saturation, `net/http` and its system calls took 39% of the CPU outside our handler, and making the
  refusal 3%. What is left to save is in the HTTP server.
- **Some sends still get 503.** The Go client gives a node one second, and on two thirds of a core some that were let in take longer.
- **It watches processors only**, and only at the door. A slow disk is still met by the limits in bytes, and so is work that other
  nodes pass on or replicate.
- **A send behind a refused predecessor** still waits out its time-out, and its batch with it. The host cannot know what a gateway
  turned away. With Zipf keys, where such chains are commonest, 26,000 sends got 425 in 20 s, and goodput stayed above saturation.
