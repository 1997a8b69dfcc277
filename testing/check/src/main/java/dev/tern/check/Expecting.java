package dev.tern.check;

/** Is told what each tenant's part in each group should do to one switch. */
interface Expecting {
  /** Any thread may call this, in any order. */
  void expect(Effect effect, long digestChange, long usesChange, int sizeChange);

  /** The switch carries the tenant just before the group or after it. Any thread may call this. */
  default void carries(Effect effect) {}
}
