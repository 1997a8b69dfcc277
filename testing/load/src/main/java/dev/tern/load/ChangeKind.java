package dev.tern.load;

import java.util.Locale;

/** The kinds of change that the generator makes. */
public enum ChangeKind {
  POPULATE,
  PORT_CREATE,
  PORT_DELETE,
  PORT_MIGRATE,
  GROUP_EDIT,
  TENANT_CREATE,
  TENANT_DELETE,
  BURST,
  SUBNET_MOVE,
  SURGE,
  GIANT,
  BULLY;

  private final String label = name().toLowerCase(Locale.ROOT).replace('_', '-');

  public String label() {
    return label;
  }
}
