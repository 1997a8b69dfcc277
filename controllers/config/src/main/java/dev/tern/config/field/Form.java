package dev.tern.config.field;

/** Where a kind's fields appear. A write may give null for any that is not required. */
public enum Form {
  SAVED,
  PUT,
  PATCH
}
