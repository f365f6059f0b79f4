# A rotation took an old node's silence for "nothing was given up"

`rotation_through_an_old_node_asks_for_no_gone`.

**Who found it.** An independent tester, on real processes.

**How it showed.** During a rollout, `keys rotate` asked a node of the earlier release, and took all three steps without `--gone`. Two given-up nodes then booted, and acknowledged a send that the cluster never had. Also, the refusal seemed to ask for the folders of live nodes that had taken the old names.

**The cause.** The list of given-up disks is left out both when it is empty and by an earlier release.

**The fix.** If the node does not speak version 12, the command reads the table's version from the metrics. Its high bits count the recoveries that restarted the directory. Unless it sees that there was none, it refuses. The refusal for `--gone` names the present nodes that are not meant.

**Tests.** `TestRotationTakesAnEarlierReleasesSilenceOnlyWithoutARecovery` and `TestRotationWaitsForTheFoldersThatARecoveryGaveUp`.

**Cost.** After such a recovery, a checked rotation needs one upgraded node. Through an old node it needs `/metrics`.
