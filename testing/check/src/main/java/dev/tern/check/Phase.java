package dev.tern.check;

/** A part of a run, on the wall clock. The changes that fall due in it are also timed apart. */
public record Phase(String name, long fromUs, long toUs) {
  boolean has(long timeUs) {
    return fromUs <= timeUs && timeUs <= toUs;
  }

  static String label(String name) {
    return "during-" + name;
  }
}
