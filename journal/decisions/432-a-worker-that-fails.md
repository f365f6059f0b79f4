# A worker that fails, and forks

## The problem

A worker's frame holds many actors' steps. One that exits, hangs or leaks must cost the others no answer, and at most 0.5 s. In the prototype one hang cost them 4.7 s.

## The choice

A worker writes each step's number to a shared file, and the node reads that every 25 ms while a frame is out.

- After 100 ms on one step, the frame's other requests go to another worker. The worker needs no signal to stop: it ends any frame by itself after 20 ms, which also keeps a run of slowish steps fair.
- After an exit, only the step that was running is repeated alone. The prototype repeated every step alone.
- Time is counted in looks, so a pause of the node fails nobody.
- A slow step keeps its actor apart for ten times as long as it took, and not for ten minutes. On a starved machine a sound step can look slow.
- An actor that is kept apart still runs its own steps ahead. At first it did not, and one run of three on a hot actor fell from 26,000 a second to 6,100, the rate without chains. I took a false stall for the cause, and did not confirm that.
- A node stops hosting only when it has no worker left. Otherwise new files on every machine, and one exit on each, would stop the cluster.

## The wrong guess

I expected two warm spares to be enough. They are for one failure. In a burst, each new fatal message costs two starts of Python, and the others wait behind them all.
So the library forks workers from a template that has loaded the program. This is an option of the protocol: a worker that cannot fork is run anew.

The longest wait of any other send, in ms. Three nodes, their workers and `keelhaul bench --rate 4000 --distribution uniform` shared four cores of a busy machine. One run each; no answer was wrong.

| Fault | Starts, and looks every 50 ms | Forks, and looks every 25 ms |
| --- | --- | --- |
| None | 25 | 37 |
| One actor hangs, twice | 172 | 155 |
| Six hang at once | 5,669 | 436 |
| Ten exit, 0.3 s apart | 4,784 | 37 |
| 25 exit at once | over 14,000 | 485 |
| Two leak 600 MiB each | 295 | 161 |

A template also keeps the code that the node started with, whatever happens to the files. A program that has started threads is not forked, since a copy would lack them and might find their locks held.
The worker for providers is never a copy, because libraries for the network often cannot be forked.

## What stands in the way

New hangs are found one after another, so each can add 125 ms on its node: six over three nodes gave 436 ms, and more would pass 0.5 s. To find them side by side, a stall would have to spread the waiting requests over many workers.
A library that cannot fork, as TypeScript's, will have the left column. It needs more spares, or threads.
