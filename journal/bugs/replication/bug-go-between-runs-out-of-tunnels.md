# A go-between ran out of tunnels

`go_between_runs_out_of_tunnels`.

**Who found it.** One of our testers.

**How it showed.** Two sites of ten nodes lost their link, and one node joined them. Five nodes stayed behind, and one that was rebooted did not become ready. No log said why.

**The cause.** A node carried 256 tunnels, and a pair of nodes keeps three or four.

**The fix.** A tunnel has a quarter of the buffers, so 1,024 fit in the same 8 MiB, and a node with much memory carries more. One that is full logs it.

**Test.** `TestBugGoBetweenRunsOutOfTunnels`.

**Cost.** A go-between copies 4 KiB at a time, and no longer 16. We did not measure that.

**What is left.** There is still a limit, of some 250 pairs to a go-between, or fewer under a low limit on open files. Pairs beyond it wait for the link, as all did before there were tunnels.
