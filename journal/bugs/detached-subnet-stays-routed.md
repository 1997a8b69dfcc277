# With a full quota of routers, a detached subnet stayed on its router

Status: fixed

**Found by** the tester of the Neutron driver.

**How it showed.** Its guest reached the other subnet and the outside 40 s later.

**Cause.** The quota refused the empty router that stands in, and the subnet's last fallback named that same router.

**Fix.** A further fallback leaves the subnet with no router. A subnet that Tern cannot hold as it is now also follows its router.

**Test.** `test_operator`: `test_a_subnet_leaves_its_router_though_the_quota_allows_no_other`.
