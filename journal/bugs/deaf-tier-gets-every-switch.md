# A new tier that could install nothing passed every wave

Status: fixed

**Found by** a tester of the edges of the core.

**How it showed.** In the first wave the new logical controllers lost the input controllers. With no change saved, all waves passed, and the next change was pending on 12 of 12 switches. Under load, or with the lines to the switches cut, the rollout stood in wave 2 and two switches got nothing.

**Cause.** A tier counted as working while its chassis nodes had links to its logical ones. In a quiet cluster a tier that hears nothing is as current as any. And a switch was in trouble only if neither tier reached it.

**Fix.** A wave passes only once the new tier has installed a group that was saved after the wave had settled. If none comes, the member on duty saves an empty patch of a switch. The rollout stops if the new tier is behind and gets no further for 5 s, or cannot reach one of its switches that the old tier reaches.

A second tester cut the lines to all switches before the new tier started. Each wave then waited for nobody, and all switches got the untried rules when the lines came back. So a wave now also needs a switch that answers and has the new rules.

**Test.** `PilotTest.aNewTierThatHearsNoGroupPassesNoWaveOfAQuietCluster` and the three after it, `noWavePassesWhileNoSwitchAnswers`, and `RolloutSimulationTest`.
