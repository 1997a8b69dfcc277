# After an input controller was replaced in mid-upgrade, the feature level never rose

Status: fixed

**Found by** the tester of the operator's tools.

**How it showed** Every controller ran the new release, but the leader logged that it waited for the new member, until it was restarted.

**Cause** It looked members up in the cluster file from its start, and took one that was missing for old. `Deputy` did the same, so that with a new
member as leader every older one stood in for it.

**Fix** Both now use the list that the status uses, which has the log's voters too.

**Test** `LevelRolloutTest.aMemberThatWasAddedSinceTheStartIsAskedToo`. The old code took a fixed list, and so cannot pass it.
