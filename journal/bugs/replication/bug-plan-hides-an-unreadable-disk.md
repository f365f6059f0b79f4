# A recovery's plan went without a disk that could not be read, and did not say so

`plan_hides_an_unreadable_disk` and `passing_fault_hides_a_disk_from_every_plan`. They broke P40 and P38.

**Who found it.** One of our testers saw the first. The second was found by reading, and a test then showed it.

**How it showed.** A node could read nothing on the disk that it had set aside. The plan listed it as lost like any other, and restarted its shards from a replica that was behind. All 1,500 shipments lost a payment.
If the fault passed, or the operator mended the folder, every later plan still went without it until the node restarted.

**The cause.** A survey could say only what it had found, and not that it had failed to look. And a node kept its first reading of the disk, unless a confirmed plan needed more.

**The fix.** A survey's answer says that a store may have more replicas than it lists: it does not open, its log ends before it enrolled, or a replica's own rows are damaged.
The plan names those nodes, warns that they may have later turns, and its code depends on that. A request for a new plan has each node read its disks again if the last reading met any damage.
A confirmation does not, since a long reading would then refuse every one.

**Test.** `TestBugPlanHidesAnUnreadableDisk`, `TestBugPassingFaultHidesADiskFromEveryPlan` and `TestConfirmationReadsNoDiskAgain`.

**Cost.** A field each in the survey, its answer and the plan (`unread`). An earlier release ignores them, and so gives no warning. A plan may wait for a new reading of a damaged disk.
So that one can be had at all, no reading begins within twice the time that the last one took. A plan in that time has the last reading, and says what it lacks.
