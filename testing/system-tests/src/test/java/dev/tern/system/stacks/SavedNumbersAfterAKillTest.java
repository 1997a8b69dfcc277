package dev.tern.system.stacks;

/** The same, with a switch that did not exit when it was told to. */
@RealStacks
class SavedNumbersAfterAKillTest extends SavedNumbersTest {
  @Override
  void restartWith(String host, String savedRules) {
    site.rack().restart(host);
    site.shell(host, savedRules);
  }
}
