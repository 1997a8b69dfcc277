package dev.tern.check;

/** A part of a run, on the wall clock. The changes that fall due in it are also timed apart. */
public record Phase(String name, long fromUs, long toUs) {
  static final String GIANT = "giant-during-";
  static final String OTHERS = "others-during-";

  void record(Timings timings, String whose, long dueUs, long tookUs) {
    if (fromUs <= dueUs && dueUs <= toUs) {
      timings.record(whose + name, tookUs);
    }
  }
}
