package dev.tern.stream;

/** Parts of one group contradict each other, so none of them may be released. */
final class Mismatch extends Exception {
  private static final long serialVersionUID = 1;

  Mismatch(long group, String what) {
    super("group " + group + ": " + what);
  }
}
