# Members that may lack saved changes wait

## The problem

Two recoveries ran by themselves, and each could drop saved changes unasked.

- With most disks empty, the members began a new history from the best one. So did [three removed machines](bugs/removed-machines-stop-the-cluster.md), beside the real cluster. Revoked rules then opened again.
- After a reboot, members gave the witnesses 2 s, and then led without them. So did [old copies of all disks](bugs/old-copies-leave-no-evidence.md), and [the founder's old image](bugs/old-founder-leads-alone.md).

## The options

| For | Option | Outcome |
| --- | --- | --- |
| Lost disks | Hear the witnesses first, and wait for whoever gave the latest receipt | Built, and deleted. It did nothing where no receipt was in reach, and still dropped changes unasked |
| | Wait for `trust-disk` | Chosen. One member's word is enough, since the others take over its era. A member whose note knows of lost entries asks too |
| A reboot | Ask for an operator's word each time | It proves nothing, and stops a cluster on an ordinary fault |
| | Wait for every witness | One dead machine would stop the cluster |
| | Wait for one witness, or a leader, and then hear all once more | Chosen. With no lower controller, nothing could be installed anyway |

## What a review of the prototype found

- **A restart ended the wait for a witness.** The gate had opened, so the member kept a note, which vouched for the disk at the next start. It now keeps none until it has heard a witness or a leader.
- **A sole member still began a history by itself,** if its log had been cut at damage, or if a reboot took the note that had refused its old folder. It now saves a doubt, which only `trust-disk` ends.
- **A sole member logged nothing while it waited,** since it leads, and only members without a leader logged their refusal. Any refusal is now logged after 4 s.
- **`tern up` would have waited three minutes, and then stopped the members** that the operator had to vouch for. It now ends at once with the step, and leaves them running.

## The cost

The loss of most disks needs an operator. So does the loss of one, if another founder never got the log, which the prototype met in 25 of 1,000 seeds of the simulation.
So does damage to two of three logs, though their notes may show that the third has everything. A report does not carry the note, and using it was not tried.
After all input controllers reboot, the API waits for one lower controller, which may be empty.

## The checks

`FailingClosedTest` has real members. In `tools/model-check`, `three-most-lost` loses nothing without the operator's word, and `three-old-copies` nothing that has a receipt, though any hearing may time out. Each loses an entry without its safeguard.
