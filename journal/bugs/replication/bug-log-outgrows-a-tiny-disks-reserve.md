# On a tiny disk the log outgrew the reserve

**Who found it.** A test, the simulator's seeds with small disks: `log_outgrows_a_tiny_disks_reserve`.

**How it showed.** On full disks of 16 to 18 MiB, compactions were put off again and again, and a node exited.

**The cause.** The write buffer follows the disk's size so that the reserve holds sixteen of them, but it was never less than 1 MiB. Below 64 MiB the proportion was lost.

**The fix.** Where the disk's size decides, the least is 128 KiB, which holds it down to 8 MiB.

**Test.** `TestReserveOfATinyDiskHoldsItsLog`.

**Cost.** More and smaller files on such disks. None on any other.
