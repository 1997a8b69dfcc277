# After `tern up`, a local cluster's interrupted upgrade from 0.6.0 never ends

Status: fixed

**Found by** the story `upgrade_killed`, in three runs of three.

**How it showed.** The second `tern upgrade` waited for the input controllers to take the new tier. The tier of 0.6.0 ran on, and the cluster no longer listed it. No release had this.

**Cause.** The launcher knows a process by its options. `tern up` gave the old tier's nodes this release's command, which has gained `--data`. So they passed for stopped, and nobody retired them.

**Fix.** A lower controller is known by its cluster file and name alone.

**Cost.** None.

**Test.** `ProcessesTest.aLowerControllerIsFoundThoughItsCommandHasGainedADataFolder`, which fails without the fix, and that story.
