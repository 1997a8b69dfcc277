package dev.tern.consensus.disk;

import java.io.IOException;

/** Stored bytes are not what was written. */
public final class DamagedException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedException(Object file, String problem) {
    super(file + " is damaged: " + problem);
  }
}
