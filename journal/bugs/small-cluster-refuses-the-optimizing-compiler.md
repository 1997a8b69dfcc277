# A small cluster did not start with `--jvm=-XX:TieredStopAtLevel=4`

Status: fixed

**Found by** the independent check in the middle of 0.8.0. It was never released.

**Cause.** `few-switches.options` asked for one compiler thread, and the JVM needs two for both compilers.

**Fix.** It asks for two. The second is started only when there is work for it.

**Test.** `JvmProfilesTest.anOptionCanBringBackTheOptimizingCompiler`.
