package dev.tern.chassis.drive;

import dev.tern.chassis.session.Version;
import org.jspecify.annotations.Nullable;

/** Who wrote the version that a switch holds. */
enum VersionAuthor {
  /** The version has not been read. */
  UNKNOWN,
  /** There is none, or it is of a cluster that this one has adopted. */
  NOBODY,
  US,
  OLDER_RELEASE,
  NEWER_RELEASE,
  ANOTHER_CLUSTER;

  static VersionAuthor of(@Nullable Version version, Driver.Writer writer, long adopted) {
    int rules = writer.rulesVersion();
    if (version == null) {
      return NOBODY;
    } else if (version.cluster() != writer.cluster()) {
      return version.cluster() == adopted ? NOBODY : ANOTHER_CLUSTER;
    }
    return version.rules() == rules ? US : version.rules() < rules ? OLDER_RELEASE : NEWER_RELEASE;
  }

  boolean anotherRelease() {
    return this == OLDER_RELEASE || this == NEWER_RELEASE;
  }
}
