# The released agent ends when a tenant asks for names

Status: fixed

**Found by** a tester who deployed 0.8.0 from its archive.

**How it showed.** A tenant set `dns_domain`, or gave a balancer a health check. The agent of each of its hypervisors ended with `NoClassDefFoundError: org/w3c/dom/Node`, and again at every start.

**Cause.** `tools/release` linked the agent's runtime without `java.xml`, which Jackson loads for its first bean. A checkout has no such runtime, so every test ran the agent on the whole JDK.

**Fix.** The runtime has that module. The keeper's thread still catches no such error: with a class missing, an agent that ends is noticed sooner than one that complains.

**Test.** `tools/release-test` plays the story `services` of `testing/hypervisor` from the unpacked archive: names, resolvers, metadata by http and https, health checks and metrics. It takes 20 s. Without the module it fails at the names.
