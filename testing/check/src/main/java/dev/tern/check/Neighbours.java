package dev.tern.check;

/** How near a change came to the bullies, in a run that has some. */
public enum Neighbours {
  BEFORE("before the bullies"),
  APART("on other switches"),
  /** It wrote a switch on which a bully has had rules. */
  SHARING("on the same switches"),
  BULLIES("the bullies' own");

  private final String label;

  Neighbours(String label) {
    this.label = label;
  }

  public String label() {
    return label;
  }
}
