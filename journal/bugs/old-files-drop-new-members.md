# Two lost disks of five lost a saved change, just after the cluster had grown

Status: fixed

**Found by** the tester of the known bugs.

**How it showed.** The cluster grew from three to five while input-2 was down. Before the new cluster file was copied, input-0 and input-1
lost their disks. The old three went on alone, without the changes that the new two held.

**Cause.** Nothing on those three machines named a new member. They were byte for byte a cluster of three that has lost two disks, and that
must recover by itself. So no rule for recoveries can mend this.

**Fix.** The growth is what changes. `Membership` adds a member to a cluster that is to be larger only while every present member has been heard
since the request, and has said that it knows the present voters. Each old disk then names a new member, and forgetting that takes three disks of five.
If all that run were started with a file that names the new members, an empty disk forgets nothing, and no one is waited for. Replacing and
removing are as before.

The first version left out a member that was being removed, and took one that had just hung for running. The tester of this fix got past both.
A member that failed between that check and the step [could still miss a growth](member-misses-growth-to-four.md).
A removed member's old disk misses every later growth, so copy the cluster file after a replacement, as the manual says.

**Test.** `ReplacementTest.theClusterDoesNotGrowBehindAMembersBack`, which fails without the rule (`tools/mutants 1 growing-together`). Spin
searched five members with old files (23 million states), and loses an entry if the third may have missed the growth.

**Cost.** A cluster with a member down cannot grow until that one is back or replaced, or the others have restarted with the new file.
