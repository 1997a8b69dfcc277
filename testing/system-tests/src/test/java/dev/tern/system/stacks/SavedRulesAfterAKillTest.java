package dev.tern.system.stacks;

/** The same, with a switch that did not exit when it was told to. */
@RealStacks
class SavedRulesAfterAKillTest extends SavedRulesTest {
  @Override
  void restartWith(String savedRules) {
    site.rack().restart("hv-1");
    site.shell("hv-1", savedRules);
  }
}
