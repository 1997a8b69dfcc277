# A tap called `if9` gets the packets of the guest whose device has the index 9

Status: fixed

**Found by** the tester of the fixes for hypervisors.

**How it showed.** Another tenant's tap got all of that guest's packets, in five tries of five. No release had this.

**Cause.** A [feeder's](replaced-tap-keeps-its-number.md) filter named its device as `if9`, which `tc` reads as an index only if no device has that name.

**Fix.** It is now `if9/`. Linux allows no slash in a device's name. Root could still give one such an alternative name on purpose.

**Cost.** None.

**Test.** `PluggingTest.aDeviceWhoseNameReadsAsAGuestsIndexTakesNoneOfItsPackets`.
