# A router took a tenant with floods past 320 switches, and then no port could migrate

Status: fixed

**Found by** a tester of the limits, in 0.8.0.

**How it showed.** A tenant with `broadcast` was on 320 switches. Its new router, whose gateway was another, got a 200. A migration between two of its switches then got a 413.

**Cause.** Only ports were checked, and any port that came to a switch was refused while the tenant was past the limit.

**Fix.** From level 10, routers, floating IPs and subnets are checked too, unless a change of an external network only moves them. A change is refused only if the tenant ends up on more switches than before, so one that a failover has taken past the limit can go on.

**Test.** `FloodsTest.aRouterCannotTakeTheTenantPastItsSpan` and `aTenantThatANewGatewayHasTakenPastItMayDoAllButSpread`.
