# A test on the kernel datapath could end an unrelated process of the host

Status: fixed

**Found by** the last run of `tools/kernel-test` before 0.6.0.

**How it showed.** `ServicesTest.theServicesOutliveTheirOwnDeathAndTheAgents` always failed there. No process is known to have been ended by it.

**Cause.** It read the agent's process id in the hypervisor, which is a QEMU guest there, and then killed that id's Java child on the host.

**Fix.** The test finds, kills and watches the process in the hypervisor's own shell. The other tests that signal a process by its id either do so already, or start that process on the host.

**Cost.** None.

**Test.** That test.
