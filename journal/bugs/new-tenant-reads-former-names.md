# A tenant that is made again in one change reads the former one's names

Status: fixed

**Found by** the tester of the core.

**How it showed.** One change deleted a tenant with `cascade`, and put one of the same name. The new tenant's feed gave the kind and name of each former resource.

**Cause.** A change was matched by the tenant's key, but its steps by the tenant's name.

**Fix.** A tenant is told only of what the change made after the last deletion of its name.

**Test.** `TenantAccessTest.aTenantThatIsMadeAgainInOneChangeHearsNothingOfTheFormer`.
