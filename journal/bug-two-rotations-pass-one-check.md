# Two rotations pass one check

`two_rotations_pass_one_check`. Open; no fix has been tried. [Its script](../test/bugs/real/two_rotations_pass_one_check/run.py) shows it.

**Who found it.** An independent tester, whose report follows.

Harm: promise. Two runs of `keys rotate` take two steps on the strength of one check. Each node that then gets the file is cut off, until most have it. The file of step 1 is gone, so the step cannot be made up for.

Needs: an operator's command that is run twice at once on one folder. The window is as long as the slowest node takes to answer.

Promise: "`rotate` refuses while any node lacks the last step" (docs/security.md).

Trigger: three nodes with keys. Two rotations start 0.2 s apart, while n3 is paused for 0.6 s. cluster.key is then copied to n1.

Seen, in 3 of 3 runs: both exit 0, with "Step 1 of 3" and "Step 2 of 3". n1 then answers 503 `minority`. Two that started together did so without any pause (1 of 1).

Control (the second after the first; 1 run): it is refused, and n1 serves.

Cause (by reading): cmd/keelhaul/keys.go takes the folder's fingerprint and asks the nodes before `Folder.Rotate` takes the lock. That reads the file again, and steps on from whatever it finds.

Fix to try: pass the checked fingerprint to `Rotate`, and refuse under the lock if the folder has another.
