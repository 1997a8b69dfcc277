package dev.tern.config.field;

/** Where a kind's fields appear. */
public enum Form {
  SAVED,
  PUT,
  PATCH,
  /** In a list that is written. It is replaced whole, so a null would clear nothing. */
  ITEM;

  /** Whether a null clears a field that is not required. */
  public boolean clears() {
    return this == PUT || this == PATCH;
  }
}
