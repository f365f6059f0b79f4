# `keys check` took one node's word for all

`keys_check_asks_one_node_for_all`.

**Who found it.** One of our testers.

**How it showed.** The nodes advertised one load balancer. Only n1 had a revocation, and the check called all three current. `keys rotate` went through all its steps.

**The cause.** The answer had only a fingerprint, and was put down to the node whose URL had been asked.

**The fix.** `/v1/keys` names its node and cluster, and an answer counts for that node alone. The addresses of `--url` are asked too, so that nodes behind a balancer can be checked.
A node of an earlier release is asked for its name separately, and believed only at an address that just one node advertises.

**Test.** `TestKeysCheckTakesNoNodesWordForAnother`.

**Cost.** Behind a balancer, the check needs the nodes' own addresses in `--url`.
